//go:build linux

package history

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

var (
	seed     = flag.Uint64("seed", 1, "Seed of the data, the queries, the order of faults and their victims.")
	only     = flag.String("faults", "", "Make only the faults whose names match this regular expression.")
	clusters = flag.Int("clusters", 14, "Clusters that run side by side, of all kinds together. Each takes about a core, and up to 6 GiB.")
	until    = flag.Duration("until", 0, "Begin no fault later than this after the start. Each is made once before any is made twice.")
	keep     = flag.String("keep", "", "Folder for the logs, records and answers. The default is kept only on failure.")
)

// faultsPerCluster is when a cluster is judged, and makes way for a new one. Its caches grow with each rollout.
const faultsPerCluster = 9

// places has an item for each cluster that is running.
var places = sync.OnceValue(func() chan struct{} { return make(chan struct{}, *clusters) })

func TestMain(m *testing.M) {
	if rig.Isolated() {
		// This is for the programs that the test starts, such as each cluster's MinIO.
		os.Setenv("GOMAXPROCS", strconv.Itoa(min(6, runtime.GOMAXPROCS(0))))
	}
	cluster.MainInNamespaces(m)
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

func TestFolder(t *testing.T) {
	t.Parallel()
	checkHistories(t, onFolder)
}

func TestBucket(t *testing.T) {
	t.Parallel()
	checkHistories(t, onBucket)
}

// Every tier's nodes fail while summaries are split over the engines.
func TestPartitionedSummaries(t *testing.T) {
	t.Parallel()
	kind := storeKind{general: regexp.MustCompile(`engine|aggregator|merger|agent|backlog`), start: func(w *world) {
		w.Partitioned = true
		onFolder.start(w)
	}}
	checkHistories(t, kind)
}

// checkHistories makes each fault twice, once during a rollout.
func checkHistories(t *testing.T, kind storeKind) {
	longtest.Skip(t)
	chosen, err := regexp.Compile(*only)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(*seed, 0))
	general := slices.DeleteFunc(faults(), func(f fault) bool { return kind.general != nil && !kind.general.MatchString(f.name) })
	todo := newAgenda(append(general, kind.faults...), chosen, random)
	if len(todo.episodes) == 0 {
		t.Skip("no fault matches -faults")
	}

	var (
		total    trial.Totals
		rollouts atomic.Int64
		running  sync.WaitGroup
	)
	n, anyAltered := min(*clusters, len(todo.episodes)), slices.ContainsFunc(todo.episodes, func(e episode) bool { return e.altered })
	binaries := map[bool]string{false: cluster.Binary(t, "terrace")}
	if anyAltered {
		binaries[true] = alteredBinary(t)
	}
	for i := range n {
		// Every other cluster runs the binary as it is shipped.
		seeds, altered := rand.New(rand.NewPCG(random.Uint64(), 0)), anyAltered && i%2 == 0
		live := func(turn int) (more bool) {
			places() <- struct{}{}
			defer func() { <-places() }()
			// The first place stays, so that a small machine gets through the faults too.
			if i > 0 && turn > 0 && shortOfMemory(t) {
				t.Logf("%s memory is short, so one cluster fewer runs", time.Now().Format(time.TimeOnly))
				return false
			}
			first, ok := todo.next(altered, true)
			if !ok {
				return false
			}
			t.Run(fmt.Sprintf("%d.%d", i, turn), func(t *testing.T) {
				w := newWorld(t, seeds.Uint64(), kind, binaries[altered])
				defer func() { rollouts.Add(int64(w.rollouts)) }()
				w.Live(&total, func() {
					w.play(first)
					for played := 1; played < faultsPerCluster && !shortOfMemory(t); played++ {
						if e, ok := todo.next(altered, len(w.destroyed) == 0); ok {
							w.play(e)
						}
					}
				})
			})
			return true
		}
		// The clusters mostly wait, so they are not held to the limit on parallel tests.
		running.Go(func() {
			for turn := 0; live(turn); {
				turn++
			}
		})
	}
	running.Wait()
	t.Logf("seed %d\n%s\nfaults that met a staged generation: %d\nleft out: %q", *seed, &total, rollouts.Load(), todo.episodes)
}

// shortOfMemory reports whether the machine is near to running out, which would fail queries with no fault to excuse it.
func shortOfMemory(t *testing.T) bool {
	proc, err := procfs.NewDefaultFS()
	require.NoError(t, err)
	info, err := proc.Meminfo()
	require.NoError(t, err)
	return *info.MemAvailable < *info.MemTotal/12
}

// agenda has the episodes that no cluster has begun. They last from 15 seconds to 6 minutes, so a cluster takes one whenever it is free.
type agenda struct {
	mu       sync.Mutex
	began    time.Time
	episodes []episode
}

// newAgenda has each fault once, with or without a rollout, and then each in the other way.
func newAgenda(all []fault, chosen *regexp.Regexp, random *rand.Rand) *agenda {
	var rounds [2][]episode
	for _, f := range all {
		first := random.IntN(2)
		for i := range rounds {
			if e := (episode{f, i == first}); chosen.MatchString(e.String()) {
				rounds[i] = append(rounds[i], e)
			}
		}
	}
	for _, round := range rounds {
		random.Shuffle(len(round), func(i, j int) { round[i], round[j] = round[j], round[i] })
	}
	return &agenda{began: time.Now(), episodes: slices.Concat(rounds[:]...)}
}

// next takes the first episode that a cluster can play.
func (a *agenda) next(altered, hasEveryAgent bool) (e episode, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	i := slices.IndexFunc(a.episodes, func(e episode) bool { return (altered || !e.altered) && (hasEveryAgent || !e.needsEveryAgent) })
	if i < 0 || *until > 0 && time.Since(a.began) > *until {
		return e, false
	}
	e, a.episodes = a.episodes[i], slices.Delete(slices.Clone(a.episodes), i, i+1)
	return e, true
}
