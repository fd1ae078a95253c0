package evaluate_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	written "github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// part returns the samples of each series that lie in a span.
func part(all []written.Series, from, to int64) []written.Series {
	all = slices.Clone(all)
	for i := range all {
		lo, _ := written.Find(all[i].Samples, from)
		hi, _ := written.Find(all[i].Samples, to+1)
		all[i].Samples = all[i].Samples[lo:hi]
	}
	return slices.DeleteFunc(all, func(s written.Series) bool { return len(s.Samples) == 0 })
}

// churn returns series that start, end, and pause for longer than a memo looks back.
func churn(r *rand.Rand) (all []written.Series) {
	for pod := range 21 {
		kind := pod % 7
		s := randomSeries(r, labels.FromStrings("__name__", "x", "host", "a", "kind", fmt.Sprint(kind), "pod", fmt.Sprint(pod)), kind)
		gap := pane.Span{From: start + r.Int64N(5*hour)}
		gap.To = gap.From + []int64{0, 10 * minute, hour, 6 * hour}[r.IntN(4)]
		s.Samples = slices.DeleteFunc(s.Samples, func(s written.Sample) bool { return gap.Has(s.T) })
		all = append(all, s)
	}
	return all
}

// breakTies changes an answer of topk to the series in got that have the very same values, of which PromQL may choose any.
func breakTies(want, got, inputs answers) {
	for i := range want {
		for series, w := range want[i] {
			for other := range got[i] {
				_, settled := got[i][series]
				_, taken := want[i][other]
				if input, ok := inputs[i][other]; ok && !settled && !taken && input.F == w.F {
					delete(want[i], series)
					want[i][other] = input
					break
				}
			}
		}
	}
}

func TestLongWindowsEqualThePrometheusEngineWhileSamplesArrive(t *testing.T) {
	type query struct {
		summary plan.Summary
		promQL  string
		rounded bool
	}
	var queries []query
	for _, f := range []string{"rate", "increase", "delta", "resets", "count_over_time", "present_over_time",
		"first_over_time", "last_over_time", "min_over_time", "max_over_time", "sum_over_time", "avg_over_time"} {
		for _, window := range []string{"[3h]", "[70m] offset 90s"} {
			input := f + `(x{kind!="6"}` + window + ")"
			queries = append(queries, query{plan.Summary{Kind: plan.Series, Input: input}, input, false})
			if f == "sum_over_time" || f == "avg_over_time" {
				queries = append(queries, query{*eachSummed(input), input, true})
			}
		}
	}
	const counters = `rate(x{kind=~"[01]"}[2h])`
	byKind := plan.Grouping{Labels: []string{"kind"}}
	queries = append(queries,
		query{plan.Summary{Kind: plan.Series, Input: `rate(x[2h]) * 2 > 0.1`}, `rate(x[2h]) * 2 > 0.1`, false},
		query{plan.Summary{Kind: plan.Sum, Input: counters, Grouping: byKind}, "sum by (kind) (" + counters + ")", true},
		query{plan.Summary{Kind: plan.Sum, Input: counters}, "sum(" + counters + ")", true},
		query{plan.Summary{Kind: plan.Count, Input: counters}, "count(" + counters + ")", false},
		query{plan.Summary{Kind: plan.Max, Input: counters, Grouping: byKind}, "max by (kind) (" + counters + ")", false},
		query{plan.Summary{Kind: plan.TopK, K: 2, Input: counters}, "topk(2, " + counters + ")", false},
	)
	for seed := range longtest.Size(1, *oracleSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var summaries []*plan.Summary
			for _, q := range queries {
				summaries = append(summaries, &q.summary)
			}
			r, e := rand.New(rand.NewPCG(seed, 2)), prepare(t, summaries...)
			e.SetSheetBytes(int64(seed%2) * evaluate.SheetBytes)
			all, now := churn(r), int64(start+3*hour+30*minute)
			store := openStore(t, part(all, 0, now)...)
			// A stand-in reads the same samples through a plain querier, and is told of changes.
			standIn, editions := prepare(t, summaries...), new(samples.Editions)
			plain := spy{store, func(*storage.SelectHints) error { return nil }}
			add := func(batch ...written.Series) {
				require.NoError(t, store.Add(batch))
				editions.Touch(pane.OfAll(written.Hull(batch)))
			}
			var remembered int
			for range 50 {
				next := now + r.Int64N(100_000)
				add(part(all, now+1, next)...)
				now = next
				odd := written.Series{Labels: all[r.IntN(len(all))].Labels, Samples: []written.Sample{{T: now - r.Int64N(4*minute), F: 3}}}
				switch r.IntN(40) {
				case 0:
					odd.Samples[0].T -= r.Int64N(3 * hour)
					fallthrough
				case 1, 2, 3:
					add(odd)
				case 4:
					odd.Samples[0].F = math.Inf(1)
					add(odd)
				case 5:
					require.NoError(t, store.Trim(now-2*hour))
					editions.Touch(pane.OfAll(pane.Span{To: now - 2*hour}))
				case 6, 7, 8, 9:
					require.NoError(t, store.Sync(nil))
				}
				span := pane.Span{From: now - 20_000 - r.Int64N(2)*r.Int64N(2)*r.Int64N(2)*r.Int64N(200_000), To: now}
				var wants []pull.Want
				for _, s := range summaries {
					wants = append(wants, pull.Want{Key: s.Key, Span: span})
				}
				stoodIn := standIn.Panes(t.Context(), evaluate.Followed{Queryable: plain, Edition: editions.Current()}, hostA, wants)
				cut := r.IntN(len(wants))
				for i, result := range append(e.Panes(t.Context(), store, hostA, wants[:cut]), e.Panes(t.Context(), store, hostA, wants[cut:])...) {
					if r.IntN(3) > 0 {
						continue // the oracle is slow
					}
					want := askPrometheus(t, store, queries[i].promQL, summaries[i].Grid.Times(span))
					for who, got := range map[string]*table.Table{"agent": read(t, summaries[i], result), "stand-in": read(t, summaries[i], stoodIn[i])} {
						if summaries[i].Kind == plan.TopK {
							breakTies(want, answersOf(got), askPrometheus(t, store, summaries[i].Input, got.Times))
						}
						compare(t, queries[i].promQL+" on the "+who, want, got, queries[i].rounded)
					}
				}
				if min(e.Bytes(), standIn.Bytes()) > 30<<10 {
					remembered++
				}
			}
			require.Greater(t, remembered, 10)
		})
	}
}

func TestAMemoGivesWayToEveryChange(t *testing.T) {
	const now = 4 * hour
	one := func(pod string, at int64, v float64) func(*samples.Store) error {
		return func(store *samples.Store) error {
			return store.Add([]written.Series{{Labels: labels.FromStrings("__name__", "x", "host", "a", "pod", pod), Samples: []written.Sample{{T: start + at, F: v}}}})
		}
	}
	for name, change := range map[string]func(*samples.Store) error{
		"late sample":      one("active", 2*hour+1, 1),
		"replaced value":   one("ended", 2*hour, 1e6),
		"late series":      one("new", 2*hour, 1),
		"ended comes back": one("ended", now, 1),
		"infinity":         one("active", now-1, math.Inf(1)),
		"new series":       one("new", now, 1),
		"trim":             func(store *samples.Store) error { return store.Trim(start + 2*hour) },
		"too many to tell": func(store *samples.Store) error {
			err := one("active", 2*hour+1, 1)(store)
			for i := int64(0); i < 1000 && err == nil; i++ {
				q, _ := store.Querier(0, 0)
				err = q.Close()
				if err == nil {
					err = one("active", now+1+i, 1)(store)
				}
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := openStore(t, steady(0, now, "x", "host", "a", "pod", "active"), steady(0, 2*hour, "x", "host", "a", "pod", "ended"))
			require.NoError(t, store.Sync(nil))
			summaries := []*plan.Summary{{Kind: plan.Series, Input: "increase(x[3h])"}, {Kind: plan.Series, Input: "count_over_time(x[3h])"}}
			e := prepare(t, summaries...)
			for call := range 8 {
				if call == 5 {
					require.NoError(t, change(store))
				}
				for i, result := range e.Panes(t.Context(), store, hostA, []pull.Want{want(summaries[0], now, now), want(summaries[1], now, now)}) {
					s := summaries[i]
					compare(t, s.Input, askPrometheus(t, store, s.Input, []int64{start + now}), read(t, s, result), false)
				}
			}
		})
	}
}

func TestAMemoIsOfOneStoreAndItsSources(t *testing.T) {
	s := &plan.Summary{Kind: plan.Sum, Input: "count_over_time(x[3h])"}
	e := prepare(t, s)
	first := openStore(t, steady(0, minute, "x", "host", "a"), steady(0, 2*minute, "x", "host", "b"))
	count := func(store *samples.Store, sources ...plan.Source) (n float64) {
		for range 6 {
			n = read(t, s, e.Panes(t.Context(), store, sources, []pull.Want{want(s, hour, hour)})[0]).Values[0][0]
		}
		return n
	}
	require.Equal(t, []float64{5, 9, 14, 13}, []float64{
		count(first, "host=a"), count(first, "host=b"), count(first, "host=a", "host=b"), count(openStore(t, steady(0, 3*minute, "x", "host", "a")), "host=a"),
	})
}

func TestMemosKeepToTheirCap(t *testing.T) {
	s := &plan.Summary{Kind: plan.Count, Input: "rate(x[2h])"}
	e, store := prepare(t, s), openStore(t, pods(200, 3*hour)...)
	kept := func(from int64) int64 {
		for at := from; at < from+3*minute; at += minute {
			require.InDelta(t, 200, read(t, s, e.Panes(t.Context(), store, hostA, []pull.Want{want(s, at, at)})[0]).Values[0][0], 0)
		}
		return e.Bytes()
	}
	whole := kept(2 * hour)
	require.Greater(t, whole, int64(200*30))
	require.Less(t, kept(2*hour+30*minute), whole*5/4, "the next memo takes the place of the first")
	e.SetMemoBytes(whole / 2)
	require.Zero(t, e.Bytes())
	require.Less(t, kept(2*hour), whole/2)
}

func TestARoundServesOtherCallsUntilASampleChanges(t *testing.T) {
	level, peak := &plan.Summary{Kind: plan.Sum, Input: "x"}, &plan.Summary{Kind: plan.Max, Input: "max_over_time(x[1h])"}
	e, store := prepare(t, level, peak), openStore(t, steady(0, minute, "x", "host", "a"))
	ask := func(s *plan.Summary, at int64) float64 {
		tab := read(t, s, e.Panes(t.Context(), store, hostA, []pull.Want{want(s, at, at)})[0])
		require.Equal(t, []int64{start + at}, tab.Times)
		return tab.Values[0][0]
	}
	add := func(at int64) { require.NoError(t, store.Add([]written.Series{steady(at, at, "x", "host", "a")})) }
	for range 2 {
		ask(level, minute)
		ask(peak, minute)
	}
	require.InDelta(t, 1060, ask(level, 75_000), 0)
	add(78_000)
	require.InDelta(t, 1060, ask(peak, 75_000), 0)
	require.InDelta(t, 1078, ask(peak, 80_000), 0, "the round had this pane, from before the sample")
	add(80_000)
	require.InDelta(t, 1080, ask(level, 80_000), 0)
	add(80_001)
	require.NoError(t, store.Close())
	require.InDelta(t, 1080, ask(peak, 80_000), 0, "only the round can answer")
}

func TestARoundEvaluatesNoOldPanesThatNobodyWants(t *testing.T) {
	fine, coarse := &plan.Summary{Kind: plan.Sum, Input: "x"}, &plan.Summary{Kind: plan.Max, Input: "x", Grid: pane.Grid{2 * minute}}
	e, store := prepare(t, fine, coarse), openStore(t, steady(0, 10*minute, "x", "host", "a"))
	// evaluated asks for the panes of a summary from one time to another, and returns how many of the fine one the round has then.
	evaluated := func(s *plan.Summary, from, to int64) int {
		w := want(s, from, to)
		w.Span = s.Grid.Snap(w.Span)
		require.Nil(t, e.Panes(t.Context(), store, hostA, []pull.Want{w})[0].Err)
		return e.PanesInRounds(0)
	}
	for _, at := range []int64{2 * minute, 4 * minute} {
		evaluated(fine, at, at)
		evaluated(coarse, at, at)
	}
	require.Equal(t, 1, evaluated(coarse, 6*minute, 6*minute), "the span of a coarse pane is not that of the round")
	evaluated(fine, 6*minute, 6*minute)
	require.Equal(t, 1, evaluated(coarse, 4*minute, 6*minute), "nor are the older panes that a late host is asked for")
}

func TestASeriesOfTooManyHistogramsIsRefused(t *testing.T) {
	series := steady(0, hour, "x", "host", "a")
	for i := range series.Samples {
		series.Samples[i].H = &histogram.FloatHistogram{PositiveSpans: []histogram.Span{{Length: 10_000}}, PositiveBuckets: make([]float64, 10_000)}
	}
	long, short := &plan.Summary{Kind: plan.Sum, Input: "rate(x[1h])"}, &plan.Summary{Kind: plan.Sum, Input: "rate(x[5m])"}
	e, store := prepare(t, long, short), openStore(t, series)
	require.NoError(t, store.Sync(nil))
	require.Equal(t, wire.OverBudget, codeOf(e.Panes(t.Context(), store, hostA, []pull.Want{want(long, hour, hour)})[0]))
	require.Empty(t, codeOf(e.Panes(t.Context(), store, hostA, []pull.Want{want(short, hour, hour)})[0]))
}

// countingLongReads returns a store of four hours, and counts the reads of it that span over 17 minutes.
func countingLongReads(t *testing.T, long *int) spy {
	return spy{memoryOf(t, pods(3, 4*hour)...), func(hints *storage.SelectHints) error {
		if hints.End-hints.Start > 17*minute {
			*long++
		}
		return nil
	}}
}

func TestAStandInReadsALongWindowOnceForManyPanes(t *testing.T) {
	s := &plan.Summary{Kind: plan.Sum, Input: "rate(x[3h])"}
	e, editions, long := prepare(t, s), new(samples.Editions), 0
	raw := countingLongReads(t, &long)
	for at := int64(3 * hour); at < 3*hour+10*minute; at += 15_000 {
		editions.Touch(pane.OfAll(pane.Span{From: start + at, To: start + at}))
		result := e.Panes(t.Context(), evaluate.Followed{Queryable: raw, Edition: editions.Current()}, hostA, []pull.Want{want(s, at, at)})[0]
		require.InDelta(t, 3, read(t, s, result).Values[0][0], 1e-9)
	}
	require.Equal(t, 2, long)
	e.Forget(start + 4*hour)
	require.Zero(t, e.Bytes())
}

func TestAMemoReturnsSoonAfterABacklog(t *testing.T) {
	s := &plan.Summary{Kind: plan.Sum, Input: "rate(x[3h])"}
	e, editions, long := prepare(t, s), new(samples.Editions), 0
	raw := countingLongReads(t, &long)
	at := int64(3 * hour)
	longReads := func(calls int, late int64) int {
		for long = 0; calls > 0; calls, at = calls-1, at+15_000 {
			editions.Touch(pane.OfAll(pane.Span{From: start + at - late, To: start + at - late}))
			result := e.Panes(t.Context(), evaluate.Followed{Queryable: raw, Edition: editions.Current()}, hostA, []pull.Want{want(s, at, at)})[0]
			require.InDelta(t, 3, read(t, s, result).Values[0][0], 1e-9)
		}
		return long
	}
	require.Equal(t, 80, longReads(80, hour))
	require.Equal(t, 2, longReads(20, 0))
}
