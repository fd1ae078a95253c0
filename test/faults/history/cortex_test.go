//go:build linux

package history

import (
	"io"
	"log"
	"os"
	"testing"

	"github.com/pellucid-freight/terrace/test/peers/cortextest"
)

func needCortex(t *testing.T) {
	if os.Getenv("TERRACE_TEST_CORTEX") != "1" {
		t.Skip("set TERRACE_TEST_CORTEX=1 to build and test against Cortex")
	}
	log.SetOutput(io.Discard) // The balancer in front of the replicas logs each request that finds them down.
}

// replicasKilled ends some of a ring's three replicas with SIGKILL. Two are a quorum.
func replicasKilled(ring *cortextest.Cluster, victims []int) harm {
	return harm{begin: func() { ring.Kill(victims...) }, mend: func() { ring.Restart(victims...) }, mayLose: len(victims) > 1}
}

func TestCortex(t *testing.T) {
	needCortex(t)
	t.Parallel()
	kill := func(w *world, n int) harm {
		return replicasKilled(w.Rings[0], w.Random.Perm(cortextest.Replicas)[:n])
	}
	checkHistories(t, storeKind{
		start: (*world).BootCortex,
		faults: append(rollbackFaults("cut the power of Cortex", allRingsLosePower), []fault{
			{name: "kill a Cortex replica", prepare: func(w *world) harm { return kill(w, 1) }},
			{name: "kill two Cortex replicas", prepare: func(w *world) harm { return outage(w, kill(w, 2)) }},
			{name: "kill all Cortex replicas", prepare: func(w *world) harm { return outage(w, kill(w, 3)) }},
		}...),
	})
}
