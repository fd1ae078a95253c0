package controller

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// tellingRaw tells of direct writes as the embedded store does, or as Cortex does.
type tellingRaw struct {
	rawclient.Store
	kind  string
	reads atomic.Int64
	// large makes it take half a minute to list a label's values over more than an hour.
	large atomic.Bool

	mu       sync.Mutex
	requests uint64
	marked   map[plan.Position][]rawclient.Series
}

func (*tellingRaw) Rings() int    { return 1 }
func (r *tellingRaw) Syncs() bool { return r.kind == "embedded" }

func (r *tellingRaw) Querier(from, to int64) (storage.Querier, error) {
	r.reads.Add(1)
	q, err := r.Store.Querier(from, to)
	if r.large.Load() && time.Since(time.UnixMilli(from)) > time.Hour {
		q = slowIndex{q}
	}
	return q, err
}

type slowIndex struct{ storage.Querier }

func (q slowIndex) LabelValues(ctx context.Context, name string, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	defer await.Sleep(ctx, 30*time.Second)
	return q.Querier.LabelValues(ctx, name, hints, matchers...)
}

func (r *tellingRaw) Bypasses(_ context.Context, after plan.Position) (rawclient.Bypasses, plan.Position, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	found, last := rawclient.Bypasses{}, after
	for at, series := range r.marked {
		if writer := rawclient.BypassMarkers(series, at)[0].Labels.Get("__terrace_writer"); at > after {
			found[writer], last = found[writer].Union(pane.Set(rawclient.Hull(series))), max(last, at)
		}
	}
	return found, last, nil
}

func (r *tellingRaw) Intrusions(context.Context, int) (map[string]rawclient.Intrusions, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.kind == "blind" {
		return nil, nil
	}
	return map[string]rawclient.Intrusions{"cortex": {Started: 1, Requests: r.requests}}, nil
}

// largeFleet has more sources than the audit comes to in an hour. Its one agent has no samples, and answers unless it is down.
type largeFleet struct {
	*cluster
	raw  *tellingRaw
	down atomic.Bool
}

func newLargeFleet(t *testing.T, kind string) *largeFleet {
	c := plannedCluster(t)
	f := &largeFleet{cluster: c, raw: &tellingRaw{Store: c.raw, kind: kind, marked: map[plan.Position][]rawclient.Series{}}}
	c.seen = f.raw
	c.restart(c.store, Options{})
	pull.AgentCount.Handle(endpoint{c.net, "a"}, func(context.Context, pull.CountRequest) (pull.CountReply, error) {
		if f.down.Load() {
			return pull.CountReply{}, wire.Errorf(wire.Unavailable, "down")
		}
		return pull.CountReply{Whole: true}, nil
	})
	var sources []plan.Source
	for i := range 8000 {
		sources = append(sources, plan.Source(fmt.Sprint("host=", i)))
	}
	for some := range slices.Chunk(sources, 1000) {
		ask(c, controlapi.Enrol, claiming("a", some...))
	}
	time.Sleep(time.Minute)
	return f
}

// bypass writes one sample of each of some hosts straight to the store, and returns its time.
func (f *largeFleet) bypass(age time.Duration, hosts ...string) (at int64) {
	for _, host := range hosts {
		time.Sleep(time.Millisecond)
		at = f.put(f.raw, age, "host", host)
		f.raw.mu.Lock()
		f.raw.requests++
		f.raw.marked[position()] = []rawclient.Series{{Labels: labels.FromStrings("host", host), Samples: []rawclient.Sample{{T: at}}}}
		f.raw.mu.Unlock()
	}
	return at
}

func TestOneDirectWriteIsFoundInALargeFleetWithinFiveMinutes(t *testing.T) {
	for name, c := range map[string]struct {
		kind string
		age  time.Duration
	}{"embedded": {"embedded", 0}, "embedded, a day late": {"embedded", 23 * time.Hour}, "Cortex": {"cortex", 0}, "Cortex, minutes late": {"cortex", 9 * time.Minute}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newLargeFleet(t, c.kind)
				reads := f.raw.reads.Load()
				time.Sleep(time.Minute)
				require.Less(t, f.raw.reads.Load()-reads, int64(300), "only the audit counts while nobody bypasses the agents")

				at := f.bypass(c.age, "0", "5000", "999") // the first, one between and the last
				time.Sleep(290 * time.Second)
				require.Equal(t, []plan.Source{"host=0", "host=5000", "host=999"}, f.state().OnceDirect())
				require.True(t, f.directChanges(0).Has(at))
			})
		})
	}
}

func TestOldSamplesOfANewSourceAreFoundInALargeStoreWithinFiveMinutes(t *testing.T) {
	for _, kind := range []string{"embedded", "cortex"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newLargeFleet(t, kind)
				f.raw.large.Store(true)
				time.Sleep(3 * time.Minute) // The sweep of all times has run, and rests for an hour.
				// The second comes just too late for the sweep that the first starts.
				first := f.bypass(23*time.Hour, "first")
				time.Sleep(25 * time.Second)
				second := f.bypass(40*time.Hour, "second")
				time.Sleep(5 * time.Minute)
				require.Equal(t, []plan.Source{"host=first", "host=second"}, f.state().Direct())
				require.True(t, f.directChanges(0).Has(first))
				require.True(t, f.directChanges(0).Has(second))
			})
		})
	}
}

func TestADirectWriteIsNotForgottenWhileItsAgentOrTheLeaderIsAway(t *testing.T) {
	for _, kind := range []string{"embedded", "cortex"} {
		for _, away := range []string{"agent", "leader"} {
			t.Run(kind+"/"+away, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					f := newLargeFleet(t, kind)
					if f.down.Store(away == "agent"); away == "leader" {
						f.stop(replicas...)
					}
					at := f.bypass(0, "7", "77")
					time.Sleep(6 * time.Minute)
					if f.down.Store(false); away == "leader" {
						f.restart(f.store, Options{})
					}
					time.Sleep(6 * time.Minute)
					require.Equal(t, []plan.Source{"host=7", "host=77"}, f.state().OnceDirect())
					require.True(t, f.directChanges(0).Has(at))
				})
			})
		}
	}
}

func TestAStoreThatCannotTellIsCountedEveryHalfHour(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newLargeFleet(t, "blind")
		for range 31 {
			f.bypass(0, "1", "4444", "999")
			time.Sleep(time.Minute)
		}
		require.Equal(t, []plan.Source{"host=1", "host=4444", "host=999"}, f.state().OnceDirect())
	})
}

func TestOldAgentsAreNotTakenForAnotherSender(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newLargeFleet(t, "cortex") // Its agent has stated no machine.
		request := func(wait time.Duration) {
			f.raw.mu.Lock()
			f.raw.requests++
			f.raw.mu.Unlock()
			time.Sleep(wait)
		}
		request(time.Minute)
		require.False(t, f.hasProblem("direct_writes"))

		request(0) // the last before the agent's upgrade
		upgraded := claiming("a")
		upgraded.Member, upgraded.Machine = "a", &plan.Machine{}
		ask(f.cluster, controlapi.Enrol, upgraded)
		time.Sleep(6 * time.Minute)
		require.False(t, f.hasProblem("direct_writes"))

		request(5 * time.Minute) // No count is read during a pass.
		require.True(t, f.hasProblem("direct_writes"))
	})
}

func TestASenderShowsBesideOldAgentsOnceItsSamplesAreFound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newLargeFleet(t, "cortex")
		f.bypass(0, "stray")
		time.Sleep(time.Minute)
		require.True(t, f.hasProblem("direct_writes"))
	})
}
