package replicas

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

var (
	errDown = errors.New("down")
	stale   = math.Float64frombits(value.StaleNaN)
)

// bench is a filter before a store in memory, with a controller that grants every lease.
type bench struct {
	tb    testing.TB
	raw   *rawclient.Memory
	reads atomic.Int64
	*Filter

	// write replaces the store's own, if it is set.
	write func([]rawclient.Series) error
	// storeDown fails every write.
	storeDown atomic.Bool
	// late is a failed write that reaches the store only once the filter waits for it.
	late []rawclient.Series
	// outside guards the rest. A filter's work in the background goes on after a restart, beside the next one's.
	outside sync.Mutex
	// held and saved outlast a restart, as the controller and the disk do.
	held  []controlapi.Group
	notes map[controlapi.Group]controlapi.Note
	saved Leaders
	// cutOff is when the agent was cut off from the controller, if it is.
	cutOff time.Time
}

func newBench(tb testing.TB) *bench {
	b := &bench{tb: tb, raw: rawclient.NewMemory(), notes: map[controlapi.Group]controlapi.Note{}}
	b.restart()
	return b
}

func (b *bench) restart() {
	settle := func(ctx context.Context) error {
		if b.late == nil {
			return nil
		}
		_, err := b.raw.Write(ctx, b.late, nil)
		b.late = nil
		return err
	}
	require.NoError(b.tb, settle(b.tb.Context())) // An agent finishes its log as it starts.
	b.Filter = New(Env{
		Labels: Labels{Replica: []string{"__replica__", "prometheus_replica"}}, SourceLabels: plan.DefaultSourceLabels(),
		Raw: storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
			b.reads.Add(1)
			return b.raw.Querier(from, to)
		}),
		Write: func(ctx context.Context, series []rawclient.Series) ([]rawclient.Refusal, error) {
			if err := settle(ctx); err != nil {
				return nil, err
			}
			if b.storeDown.Load() {
				return nil, errDown
			}
			if b.write != nil {
				if err := b.write(series); err != nil {
					return nil, err
				}
			}
			return b.raw.Write(ctx, series, nil)
		},
		Settle: settle, Lease: b.grant, Saved: b.onDisk(), Save: b.putOnDisk,
		Marked: time.Now, Clock: time.Now, Dropped: prometheus.NewCounter(prometheus.CounterOpts{Name: "dropped"}), Log: slog.New(slog.DiscardHandler),
	})
}

// grant is the controller. Its reply shares no memory with it.
func (b *bench) grant(_ context.Context, r controlapi.LeaseRequest) (controlapi.LeaseReply, error) {
	b.outside.Lock()
	defer b.outside.Unlock()
	if !b.cutOff.IsZero() {
		return controlapi.LeaseReply{}, errDown
	}
	for g, body := range r.Notes {
		if slices.Contains(b.held, g) {
			b.notes[g] = controlapi.Note{Body: body}
		}
	}
	b.held = slices.DeleteFunc(slices.Sorted(slices.Values(append(b.held, r.Take...))), func(g controlapi.Group) bool { return slices.Contains(r.Drop, g) })
	return controlapi.LeaseReply{Held: slices.Clone(b.held), Notes: maps.Clone(b.notes), Noted: true}, nil
}

// cutOffAt cuts the agent off from the controller. The zero time ends that.
func (b *bench) cutOffAt(at time.Time) {
	b.outside.Lock()
	defer b.outside.Unlock()
	b.cutOff = at
}

func (b *bench) onDisk() Leaders {
	b.outside.Lock()
	defer b.outside.Unlock()
	return b.saved
}

func (b *bench) putOnDisk(l Leaders) error {
	b.outside.Lock()
	defer b.outside.Unlock()
	b.saved = l
	return nil
}

// epoch is the time at which the clock of a synctest bubble starts.
const epoch = 946_684_800_000

var seriesC = labels.FromStrings("__name__", "c_total", "host", "h")

func from(replica string, run ...rawclient.Sample) rawclient.Series {
	return rawclient.Series{Labels: labels.NewBuilder(seriesC).Set("__replica__", replica).Labels(), Samples: run}
}

// at is samples of a counter that gains 1 a second, at some seconds. A negative one is a staleness marker.
func at(seconds ...int64) (run []rawclient.Sample) {
	for _, s := range seconds {
		if s < 0 {
			run = append(run, rawclient.Sample{T: epoch - s*1000, F: stale})
		} else {
			run = append(run, rawclient.Sample{T: epoch + s*1000, F: float64(s)})
		}
	}
	return run
}

func (b *bench) send(replica string, seconds ...int64) {
	b.tb.Helper()
	refusals, err := b.Write(b.tb.Context(), []rawclient.Series{from(replica, at(seconds...)...)})
	assert.NoError(b.tb, err)
	assert.Empty(b.tb, refusals)
}

// run does the filter's work in the background until the test ends.
func (b *bench) run() { go b.Run(b.tb.Context()) }

func (b *bench) sleepUntil(second int64) { time.Sleep(time.Until(time.UnixMilli(epoch + second*1000))) }

func (b *bench) stored() []rawclient.Sample { return b.read(seriesC) }

func (b *bench) read(series labels.Labels) (run []rawclient.Sample) {
	require.NoError(b.tb, rawclient.ReadEach(b.tb.Context(), b.raw, []rawclient.Series{{Labels: series}}, pane.Span{To: rawclient.EndOfTime}, 1,
		func(_ int, it chunkenc.Iterator) error {
			for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
				run = append(run, rawclient.SampleAt(it, kind))
			}
			return nil
		}))
	return run
}

func (b *bench) requireStored(seconds ...int64) {
	b.tb.Helper()
	require.Equal(b.tb, fmt.Sprint(at(seconds...)), fmt.Sprint(b.stored()))
}

func TestStories(t *testing.T) {
	for name, story := range map[string]func(*testing.T, *bench){
		"the chosen replica dies, and comes back with its backlog": func(_ *testing.T, b *bench) {
			b.send("a", 0, 15, 30)
			b.send("b", 7, 22, 37)
			b.send("b", 52)
			b.send("b", 67)
			b.send("a", 45, 60, 75)
			b.send("b", 82)
			b.requireStored(0, 15, 30, 52, 67, 82)
		},
		"a steady pair reads the store once": func(t *testing.T, b *bench) {
			b.send("a", 0, 15)
			for s := int64(30); s < 900; s += 15 {
				b.send("a", s)
				b.send("b", s-23, s-8)
			}
			require.Len(t, b.stored(), 60)
			require.EqualValues(t, 1, b.reads.Load())
		},
		"replicas that scrape at the same moments and see different values": func(t *testing.T, b *bench) {
			b.send("a", 0)
			b.restart()
			refusals, err := b.Write(t.Context(), []rawclient.Series{from("b", rawclient.Sample{T: epoch, F: 99})})
			require.NoError(t, err)
			require.Empty(t, refusals)
			b.requireStored(0)
		},
		"one replica contradicts itself, beside a series that has none": func(t *testing.T, b *bench) {
			b.send("a", 0)
			plain := rawclient.Series{Labels: labels.FromStrings("__name__", "plain"), Samples: at(0)}
			refusals, err := b.Write(t.Context(), []rawclient.Series{plain, from("a", rawclient.Sample{T: epoch, F: 99})})
			require.NoError(t, err)
			require.Equal(t, []rawclient.Refusal{{Series: 1, Times: []int64{epoch}, Cause: rawclient.Conflict}}, refusals)
		},
		"one request has both replicas": func(t *testing.T, b *bench) {
			_, err := b.Write(t.Context(), []rawclient.Series{from("a", at(0, 15)...), from("b", at(7, 22, 37)...)})
			require.NoError(t, err)
			b.requireStored(0, 15, 37)
		},
		"and the leader's samples come last in it": func(t *testing.T, b *bench) {
			b.send("a", 0, 15)
			began := time.Now()
			_, err := b.Write(t.Context(), []rawclient.Series{from("b", at(37)...), from("a", at(30)...)})
			require.NoError(t, err)
			b.requireStored(0, 15, 30)
			require.Zero(t, time.Since(began))
		},
		"a sender without a partner loses nothing, in any order": func(_ *testing.T, b *bench) {
			b.send("a", 3600, 3660)
			b.send("a", 0, 60)
			b.send("a", 30)
			b.send("a", 1, 3601, 3661)
			b.requireStored(0, 1, 30, 60, 3600, 3601, 3660, 3661)
		},
		"a backlog fills a gap of the chosen replica": func(_ *testing.T, b *bench) {
			b.send("a", 0, 15, 59, 74)
			b.send("b", 14, 29, 44, 58, 73)
			b.requireStored(0, 15, 29, 44, 59, 74)
		},
		"a later sample does not stand in if that leaves a gap": func(_ *testing.T, b *bench) {
			b.send("a", 0, 15, 55, 70)
			b.send("b", 11, 26, 43, 58)
			b.requireStored(0, 15, 43, 55, 70)
		},
		"the chosen replica alone loses the target": func(_ *testing.T, b *bench) {
			b.send("a", 0, 15, -30)
			b.send("b", 7, 22, 37, 52)
			b.requireStored(0, 15, -30, 37, 52)
		},
		"the other replica alone loses the target": func(_ *testing.T, b *bench) {
			b.run()
			b.sleepUntil(22)
			b.send("a", 0, 15)
			b.send("b", 7, -22)
			b.sleepUntil(30)
			b.send("a", 30)
			b.sleepUntil(120)
			b.requireStored(0, 15, 30)
		},
		"the target goes away, and so does the chosen replica before it has seen that": func(_ *testing.T, b *bench) {
			b.run()
			b.sleepUntil(22)
			b.send("a", 0, 15)
			b.send("b", 7, -22)
			b.sleepUntil(60)
			b.requireStored(0, 15, -22)
		},
		"a replica that has restarted does not begin a series, since it cannot end the one before": func(_ *testing.T, b *bench) {
			other := func(replica string, seconds ...int64) {
				s := from(replica, at(seconds...)...)
				s.Labels = labels.NewBuilder(s.Labels).Set("__name__", "up").Labels()
				_, err := b.Write(b.tb.Context(), []rawclient.Series{s})
				assert.NoError(b.tb, err)
			}
			other("a", 0, 15, 30, 45)
			other("b", 2)
			var both sync.WaitGroup
			both.Go(func() { b.send("b", 47) })
			time.Sleep(17 * time.Second)
			b.send("a", 60)
			both.Wait()
			b.requireStored(60)
		},
		"a replica that was held up scrapes at once, and then on time": func(_ *testing.T, b *bench) {
			b.send("a", 0, 15, 30, 45, 60, 75, 90, 105, 120)
			b.send("b", 7, 22, 37, 52)
			b.send("b", 95, 97)
			b.send("b", 112)
			b.requireStored(0, 15, 30, 45, 60, 75, 90, 105, 120)
		},
		"a backlog comes after its group has been idle": func(_ *testing.T, b *bench) {
			b.run()
			b.send("a", 0, 15, 30, 45, -60)
			time.Sleep(idleAfter + 3*renewEvery)
			b.send("b", 7, 22, 37, 52)
			b.requireStored(0, 15, 30, 45, -60)
		},
		"one request of the leader hangs while its others go on": func(_ *testing.T, b *bench) {
			b.send("a", 0, 5, 10)
			var both sync.WaitGroup
			both.Go(func() { b.send("b", 17) })
			for second := int64(15); second < 50; second += 5 {
				s := from("a", at(second)...)
				s.Labels = labels.NewBuilder(s.Labels).Set("queue", "other").Labels()
				_, err := b.Write(b.tb.Context(), []rawclient.Series{s})
				assert.NoError(b.tb, err)
				time.Sleep(5 * time.Second)
			}
			b.send("a", 15, 20)
			both.Wait()
			b.requireStored(0, 5, 10, 15, 20)
		},
		"a lone replica loses nothing to a restart": func(t *testing.T, b *bench) {
			b.send("a", 0, 15, 30, 45)
			for i, s := range []rawclient.Sample{{T: epoch + 48_000, F: 48}, {T: epoch + 51_000, F: 1}, {T: epoch + 54_000, F: stale}} {
				b.restart()
				_, err := b.Write(t.Context(), []rawclient.Series{from("a", s)})
				require.NoError(t, err)
				require.Len(t, b.stored(), 5+i)
			}
		},
		"an exporter stamps its points, which both replicas send": func(_ *testing.T, b *bench) {
			for _, second := range []int64{0, 60, 120} {
				b.send("a", second)
				b.send("b", second)
			}
			b.send("b", 150)
			b.send("b", 210)
			b.requireStored(0, 60, 120, 150, 210)
		},
		"another agent has had the group, and left no note": func(_ *testing.T, b *bench) {
			b.send("a", 0, 15, 30)
			b.held = nil
			clear(b.notes)
			b.restart()
			b.send("b", 37) // The sample at 30 may be its own by now.
			b.send("a", 45)
			b.requireStored(0, 15, 30, 37)
		},
		"a term is on disk before its samples are stored": func(t *testing.T, b *bench) {
			b.send("a", 0, 15)
			b.env.Save = func(Leaders) error { return errDown }
			_, err := b.Write(t.Context(), []rawclient.Series{from("b", at(37)...)})
			require.ErrorIs(t, err, errDown)
			b.requireStored(0, 15)
		},
		"a sender that gives up on each request still takes over": func(t *testing.T, b *bench) {
			b.send("a", 0, 15)
			for range patience/time.Second + 1 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				_, _ = b.Write(ctx, []rawclient.Series{from("b", at(37)...)})
				cancel()
			}
			b.requireStored(0, 15, 37)
		},
		"a large sender waits for a dead leader once": func(t *testing.T, b *bench) {
			b.sleepUntil(37)
			send := func(replica string, seconds ...int64) {
				for host := range 100 {
					s := from(replica, at(seconds...)...)
					s.Labels = labels.NewBuilder(s.Labels).Set("host", fmt.Sprint(host)).Labels()
					_, err := b.Write(t.Context(), []rawclient.Series{s})
					require.NoError(t, err)
				}
			}
			send("a", 0, 15)
			began := time.Now()
			send("b", 37)
			require.Less(t, time.Since(began), patience+time.Second)
		},
		"the target goes away": func(_ *testing.T, b *bench) {
			b.send("a", 0, 15, -30)
			b.send("b", 7, 22, -37)
			b.requireStored(0, 15, -30)
		},
		"the first samples would show a reset": func(t *testing.T, b *bench) {
			b.send("a", 10)
			_, err := b.Write(t.Context(), []rawclient.Series{from("b", rawclient.Sample{T: epoch + 13_000, F: 9})})
			require.NoError(t, err)
			b.requireStored(10)
		},
		"the agent restarts, and a replica repeats what was dropped": func(_ *testing.T, b *bench) {
			b.send("a", 0, 15, 30)
			b.send("b", 7, 22, 37)
			b.restart()
			b.send("b", 37)
			b.send("a", 45)
			b.send("b", 52)
			b.requireStored(0, 15, 30, 45)
		},
		"a write is lost, and its replica dies": func(t *testing.T, b *bench) {
			b.send("a", 0, 15)
			b.write = func([]rawclient.Series) error { return errDown }
			_, err := b.Write(t.Context(), []rawclient.Series{from("a", at(30, 45)...)})
			require.ErrorIs(t, err, errDown)
			b.write = nil
			b.send("b", 22, 37, 52)
			b.requireStored(0, 15, 37, 52)
		},
		"nothing is dropped for a sample that is still on its way": func(_ *testing.T, b *bench) {
			b.send("a", 0, 15)
			var both sync.WaitGroup
			b.write = func([]rawclient.Series) error {
				b.write = nil
				both.Go(func() { b.send("b", 22, 37, 52) })
				synctest.Wait()
				return errDown
			}
			_, _ = b.Write(b.tb.Context(), []rawclient.Series{from("a", at(30, 45)...)})
			both.Wait()
			b.requireStored(0, 15, 37, 52)
		},
		"idle series and groups are forgotten": func(t *testing.T, b *bench) {
			b.run()
			b.send("a", 0)
			require.Equal(t, 1, b.Tracked())
			time.Sleep(idleAfter + 2*renewEvery)
			require.Zero(t, b.Tracked())
			require.True(t, b.lease.isEmpty())
		},
	} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { story(t, newBench(t)) }) })
	}
}

// Two or three replicas scrape one counter. They die and return, send in bursts, fall behind and repeat themselves, while
// the agent restarts and its writes fail with either outcome. Their clocks differ by up to a third of an interval.
func TestRandomPairsKeepThePromises(t *testing.T) {
	seeds := []uint64{539, 5240, 15339, 15882, 16228, 16644} // These once lost a sample, or showed a false reset.
	seeds = append(seeds, 942, 9841)                         // These once left a gap.
	for seed := range 500 + *moreSeeds {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { synctest.Test(t, func(t *testing.T) { randomPair(t, seed) }) })
	}
}

func randomPair(t *testing.T, seed uint64) {
	rng, b := rand.New(rand.NewPCG(seed, 0)), newBench(t)
	interval := []int64{1000, 15_000, 60_000}[rng.IntN(3)]
	queues, sender := make([][]rawclient.Sample, 2+rng.IntN(2)), map[rawclient.Sample]int{}
	var all []rawclient.Sample
	for r := range queues {
		offset, skew, up := rng.Int64N(interval), rng.Int64N(interval/3), true
		for i := range int64(100) {
			// A replica's first two scrapes in a row show its interval. Outages are whole, as when a process is down.
			if i > 3 && rng.IntN(25) == 0 {
				up = !up
			}
			if up {
				s := rawclient.Sample{T: epoch + i*interval + offset + skew, F: float64(i*interval+offset) + float64(r)/10}
				queues[r], all, sender[s] = append(queues[r], s), append(all, s), r
			}
		}
	}
	for sent := make([]int, len(queues)); slices.ContainsFunc(queues, func(q []rawclient.Sample) bool { return len(q) > 0 }); {
		r := rng.IntN(len(queues))
		n := min(len(queues[r]), max(1+rng.IntN(5), 2-sent[r]))
		if n == 0 {
			continue
		}
		switch b.write = nil; rng.IntN(20) {
		case 0:
			b.restart()
		case 1:
			b.write = func([]rawclient.Series) error { return errDown }
		case 2:
			b.write = func(series []rawclient.Series) error { b.late = series; return errDown }
		}
		refusals, err := b.Write(t.Context(), []rawclient.Series{from(fmt.Sprint(r), queues[r][:n]...)})
		require.Empty(t, refusals)
		if err == nil && rng.IntN(10) > 0 { // Otherwise the answer is lost.
			queues[r], sent[r] = queues[r][n:], sent[r]+n
		}
	}

	stored := b.stored()
	for _, s := range all {
		require.True(t, slices.ContainsFunc(stored, func(o rawclient.Sample) bool {
			return o == s || sender[o] != sender[s] && max(o.T-s.T, s.T-o.T) <= interval
		}), "seed %d: nothing stands for %v", seed, s)
	}
	slices.SortFunc(all, func(a, b rawclient.Sample) int { return cmp.Compare(a.T, b.T) })
	crowded := 0
	for i := 1; i < len(stored); i++ {
		before, s := stored[i-1], stored[i]
		require.False(t, samples.IsStale(s))
		require.GreaterOrEqual(t, s.F, before.F, "seed %d: a false reset at %v", seed, s)
		if s.T-before.T < interval*9/10 {
			crowded++
		}
		// A gap of over two intervals is allowed only if no replica scraped in the middle of it.
		require.False(t, s.T-before.T > 2*interval && slices.ContainsFunc(all, func(o rawclient.Sample) bool {
			return o.T > before.T+interval && o.T <= before.T+2*interval
		}), "seed %d: a gap from %v to %v", seed, before, s)
	}
	require.LessOrEqual(t, crowded, 5, "seed %d: samples of two replicas lie side by side", seed)
}

// BenchmarkPair sends 2,000 series from each of two replicas to a store that does nothing.
func BenchmarkPair(b *testing.B) {
	f := newBench(b)
	f.env.Write = func(context.Context, []rawclient.Series) ([]rawclient.Refusal, error) { return nil, nil }
	var requests [2][]rawclient.Series
	for r := range requests {
		for i := range 2000 {
			ls := labels.FromStrings("__name__", "requests_total", "instance", fmt.Sprint("web-", i/100), "job", "web", "prometheus_replica", fmt.Sprint(r), "route", fmt.Sprint(i%100))
			requests[r] = append(requests[r], rawclient.Series{Labels: ls, Samples: []rawclient.Sample{{T: epoch + int64(r)*7000}}})
		}
	}
	for b.Loop() {
		for _, request := range requests {
			for _, s := range request {
				s.Samples[0].T += 15_000
			}
			_, err := f.Write(b.Context(), request)
			require.NoError(b, err)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*4000), "ns/sample")
}

// With certificates, the embedded store refuses a selector that finds a series with no source, unless the agent has claimed those.
func TestEachSourceIsReadWithASelectorOfItsOwn(t *testing.T) {
	b := newBench(t)
	b.env.SourceLabels = plan.SourceLabels{"pod"}
	_, err := b.raw.Write(t.Context(), []rawclient.Series{{Labels: seriesC, Samples: at(0)}}, nil)
	require.NoError(t, err)
	b.env.Raw = storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
		q, err := b.raw.Querier(from, to)
		return &storage.MockQuerier{SelectMockFunction: func(_ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
			if set := q.Select(t.Context(), false, nil, matchers...); set.Next() {
				return storage.ErrSeriesSet(fmt.Errorf("%v is not claimed", set.At().Labels()))
			}
			return storage.EmptySeriesSet()
		}}, err
	})
	var request []rawclient.Series
	for _, pod := range []string{"one", "two"} {
		request = append(request, from("a", at(15)...))
		request[len(request)-1].Labels = labels.NewBuilder(request[len(request)-1].Labels).Set("pod", pod).Labels()
	}
	_, err = b.Write(t.Context(), request)
	require.NoError(t, err)
}
