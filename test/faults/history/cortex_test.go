//go:build linux

package history

import (
	"io"
	"log"
	"os"
	"testing"

	"github.com/pellucid-freight/terrace/internal/rawstore/cortextest"
)

func TestCortex(t *testing.T) {
	if os.Getenv("TERRACE_TEST_CORTEX") != "1" {
		t.Skip("set TERRACE_TEST_CORTEX=1 to build and test against Cortex")
	}
	t.Parallel()
	log.SetOutput(io.Discard) // The balancer in front of the replicas logs each request that finds them down.
	// replicasKilled ends some of the three replicas with SIGKILL. Two are a quorum.
	replicasKilled := func(w *world, n int) harm {
		victims := w.random.Perm(cortextest.Replicas)[:n]
		return harm{begin: func() { w.store.cortex.Kill(victims...) }, mend: func() { w.store.cortex.Restart(victims...) }}
	}
	checkHistories(t, storeKind{
		start: func(w *world) store {
			c := cortextest.Start(w.t)
			return store{flags: []string{"--raw-url", c.Config.URL, "--raw-write-url", c.Config.WriteURL}, query: c.Config.URL, cortex: c}
		},
		faults: []fault{
			{name: "kill a Cortex replica", prepare: func(w *world) harm { return replicasKilled(w, 1) }},
			{name: "kill two Cortex replicas", prepare: func(w *world) harm { return outage(w, replicasKilled(w, 2)) }},
			{name: "kill all Cortex replicas", prepare: func(w *world) harm { return outage(w, replicasKilled(w, 3)) }},
		},
	})
}
