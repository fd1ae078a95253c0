//go:build linux

package soak

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

var (
	duration     = flag.Duration("duration", 0, "How long the faults and the load last. Without it there is no soak.")
	seed         = flag.Uint64("seed", 1, "Seed of the data, the queries, the churn, the plans and the faults.")
	rolloutEvery = flag.Duration("rollout-every", 3*time.Minute, "Mean time between rollouts.")
	keep         = flag.String("keep", "", "Folder for the disks, logs and readings. The default is kept only on failure.")
)

const (
	agents, aggregators, engines = 8, 5, 4
	hostsPerAgent                = 2
)

// budgets are small enough for the caches to fill in the first third of an hour.
var budgets = []string{"--engine-memory=1GiB", "--aggregator-memory=256MiB"}

func TestMain(m *testing.M) { cluster.Main(m) }

// soak is one cluster and its clients. Its activities run side by side, so they report with t.Error and never stop the test.
type soak struct {
	*cluster.Cluster
	*trial.Trial
	nodes rig.Nodes
	// began is when the faults began.
	began    time.Time
	replicas []*replica

	mu      sync.Mutex
	hosts   []*host
	results []*check.Result
	events  map[string]int
	// activeSince is when the rollout of the active generation began, and previousSince that of the one before.
	activeSince, previousSince time.Time
}

func TestSoak(t *testing.T) {
	if *duration == 0 {
		t.Skip("give -duration")
	}
	s := &soak{Trial: trial.New(t, fleet.Model{Seed: *seed, Series: 600, Services: 20, Late: 0.1, Even: true}, *keep), events: map[string]int{}}
	t.Logf("seed %d; disks, logs and readings are in %s", *seed, s.Dir)
	// The raw store is ended only in the first third, and must be cutting blocks by then.
	binary, err := rig.BuildWithSteppedClock(t.Context(), t.TempDir(), rig.CutEvery(*duration/20))
	require.NoError(t, err)
	s.Cluster = cluster.Start(t, rig.Config{Binary: binary, Dir: s.Dir, Agents: agents, Aggregators: aggregators, Engines: engines, Args: budgets})
	s.nodes = s.Nodes()
	s.Balance(s.nodes.Of("engine"))
	s.startHosts()
	stopPairs := s.startPairs()
	require.NoError(t, s.rollOut(s.random("first plan")))
	s.Wait()
	require.NoError(t, s.backUp())

	// The checker would take every core for a minute at a time, and queries that read a day from raw would then time out.
	cores := runtime.GOMAXPROCS(max(2, runtime.GOMAXPROCS(0)/2))
	defer debug.SetGCPercent(debug.SetGCPercent(300))
	s.began = time.Now()
	s.note("began", "for %v", *duration)
	troubled, calm := context.WithTimeout(t.Context(), *duration)
	defer calm()
	watched, stop := context.WithCancel(t.Context())
	var (
		troubles, watchers sync.WaitGroup
		readings           []reading
	)
	watchers.Go(func() { s.query(watched) })
	watchers.Go(func() { s.Watch(watched) })
	troubles.Go(func() { readings = s.read(troubled) })
	troubles.Go(func() { s.repeat(troubled, "churn", 90*time.Second, s.replaceHost) })
	troubles.Go(func() { s.repeat(troubled, "late data", time.Minute, s.sendLate) })
	troubles.Go(func() { s.repeat(troubled, "rollouts", *rolloutEvery, s.rollOut) })
	troubles.Go(func() { s.repeat(troubled, "faults", 15*time.Second, s.faults()) })
	troubles.Go(func() { s.repeat(troubled, "replicas", 3*time.Minute, s.stopReplica) })
	troubles.Go(func() { s.repeat(troubled, "pairs", 3*time.Second, s.askAboutPairs) })
	troubles.Go(func() { s.restartRaw(troubled) })
	troubles.Wait()
	verdicts := judge(readings, *duration)
	t.Logf("levels:\n%s", table(verdicts))
	for _, v := range verdicts {
		if !v.level() {
			t.Errorf("%s of %s did not level off: %s", v.measure.name, v.node, v)
		}
	}

	if _, err := s.Terrace("wait", "--timeout", "2m"); err != nil {
		t.Error(err)
	}
	s.Calm()
	time.Sleep(5 * time.Second)
	stop()
	s.StopHosts()
	stopPairs()
	runtime.GOMAXPROCS(cores)
	audit, err := s.Audit(s.RawQuery)
	t.Log(audit)
	if err != nil {
		t.Error(err)
	}
	for _, r := range s.replicas {
		assert.NoError(t, s.auditReplica(r))
	}
	watchers.Wait()
	s.requireNoCrash()
	s.report()
}

// random returns the stream of one activity, so that timing cannot change what another draws.
func (s *soak) random(activity string) *rand.Rand {
	var key [32]byte
	copy(key[:], fmt.Sprint(*seed, activity))
	return rand.New(rand.NewChaCha8(key))
}

// repeat takes a step again and again, after pauses of a half to one and a half times the mean. A step that has begun is finished.
func (s *soak) repeat(ctx context.Context, activity string, mean time.Duration, step func(*rand.Rand) error) {
	for random := s.random(activity); await.Sleep(ctx, between(random, mean/2, mean*3/2)); {
		if err := step(random); err != nil {
			s.T.Errorf("%s: %v", activity, err)
		}
	}
}

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return (least + time.Duration(random.Int64N(int64(most-least)))).Round(time.Second)
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// note logs an event, and counts it.
func (s *soak) note(event, format string, args ...any) {
	s.T.Helper()
	s.T.Logf("%s %s: %s", time.Now().Format(time.TimeOnly), event, fmt.Sprintf(format, args...))
	s.count(event)
}

func (s *soak) count(event string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.events[event]++
}

func (s *soak) report() {
	report := check.Summarize(s.results)
	var right, late []*check.Result
	for _, r := range s.results {
		if r.Verdict == check.Right && r.Source == "" && r.MaxLag == "" {
			right = append(right, r)
			if r.Sent > s.began.Add(*duration*2/3).UnixMicro() {
				late = append(late, r)
			}
		}
	}
	plain := check.Summarize(right)
	s.T.Logf("seed %d, %v\nevents: %v\nanswers: %v; %d from summaries of %d generations, %d of them from leaders; %d points compared\n"+
		"right answers with default parameters: %d, %d from summaries; %v; in the last third %v\nstatuses read: %d",
		*seed, *duration, s.events, report.Verdicts, report.FromSummaries, len(report.Generations), report.Panels[leaders.Name].FromSummaries,
		report.Points.Exact+report.Points.Interval, len(right), plain.FromSummaries, plain.Latency, check.Summarize(late).Latency,
		s.Statuses())
	require.Positive(s.T, s.events["pairs answered from summary"])
	require.Positive(s.T, report.Panels[leaders.Name].FromSummaries)
}
