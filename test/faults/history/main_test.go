//go:build linux

package history

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/cluster"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

var (
	seed     = flag.Uint64("seed", 1, "Seed of the data, the queries, the order of faults and their victims.")
	only     = flag.String("faults", "", "Make only the faults whose names match this regular expression.")
	clusters = flag.Int("clusters", 14, "Clusters that share out the faults, and run side by side.")
	released = flag.Bool("released", false, "Check the last release, and not the present source. Build it first, with go run ./test/peers/build terrace.")
	keep     = flag.String("keep", "", "Folder for the logs, records and answers. The default is kept only on failure.")
)

func TestMain(m *testing.M) {
	if os.Getenv("TERRACE_TEST_LONG") == "" || rig.Isolated() {
		cluster.Main(m)
		return
	}
	// The namespace has no way out, so the modules are fetched first.
	packages := map[string]string{"../../..": "./cmd/..."}
	if os.Getenv("TERRACE_TEST_CORTEX") == "1" {
		packages["../../cortex"] = "tool"
	}
	for module, pattern := range packages {
		if out, err := exec.Command("go", "-C", module, "list", "-deps", pattern).CombinedOutput(); err != nil {
			fmt.Printf("cannot fetch the modules: %v: %s", err, out)
			os.Exit(1)
		}
	}
	if err := rig.Isolate(); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

// episode is one fault, from its start until it is mended.
type episode struct {
	fault
	rollout bool
}

func (e episode) String() string {
	if e.rollout {
		return e.name + " in a rollout"
	}
	return e.name
}

func TestEmbeddedStore(t *testing.T) {
	t.Parallel()
	checkHistories(t, embedded)
}

// checkHistories makes each fault twice, once during a rollout.
func checkHistories(t *testing.T, kind storeKind) {
	if !rig.Isolated() {
		t.Skip("set TERRACE_TEST_LONG=1")
	}
	chosen, err := regexp.Compile(*only)
	require.NoError(t, err)
	var episodes []episode
	general := slices.DeleteFunc(faults(), func(f fault) bool { return kind.general != nil && !kind.general.MatchString(f.name) })
	for _, f := range append(general, kind.faults...) {
		for _, e := range []episode{{f, false}, {f, true}} {
			if chosen.MatchString(e.String()) {
				episodes = append(episodes, e)
			}
		}
	}
	if len(episodes) == 0 {
		t.Skip("no fault matches -faults")
	}
	random := rand.New(rand.NewPCG(*seed, 0))
	random.Shuffle(len(episodes), func(i, j int) { episodes[i], episodes[j] = episodes[j], episodes[i] })

	var (
		total    trial.Totals
		rollouts atomic.Int64
		running  sync.WaitGroup
	)
	n := min(*clusters, len(episodes))
	if kind.general != nil {
		n = min(n, (2**clusters+2)/3) // for fewer faults
	}
	for i := range n {
		var share []episode
		for j := i; j < len(episodes); j += n {
			share = append(share, episodes[j])
		}
		clusterSeed := random.Uint64()
		// The clusters mostly wait, so they are not held to the limit on parallel tests.
		running.Go(func() {
			t.Run(fmt.Sprint(i), func(t *testing.T) {
				w := newWorld(t, clusterSeed, kind, share)
				defer func() { rollouts.Add(int64(w.rollouts)) }()
				w.Live(&total, func() {
					for _, e := range share {
						w.play(e)
					}
				})
			})
		})
	}
	running.Wait()
	t.Logf("seed %d\n%s\nfaults that met a staged generation: %d", *seed, &total, rollouts.Load())
}
