package pairs

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// These are more histories that look alike, as in alike_test.go. Each test is a limit that docs/formats/replicas.md states.

const hour, day = 60 * minute, 24 * 60 * minute

// page returns the series that a target has at a time, with their values.
type page func(t int64) map[string]float64

// scraper is a server that scrapes one target.
type scraper struct {
	name            string
	phase, interval int64
	// downIn has the times at which it does not run. It forgets its series in each, so it ends none of them.
	downIn []pane.Span
	// loses, unless it is nil, says which samples never arrive.
	loses func(metric string, t int64) bool
}

// play returns what the server stores of a target until some time.
func (s scraper) play(target page, until int64) (sent []Sent) {
	var before map[string]float64
	for t := s.phase; t < until; t += s.interval {
		if slices.ContainsFunc(s.downIn, func(down pane.Span) bool { return down.From <= t && t-s.interval < down.To }) {
			before = nil
		}
		if slices.ContainsFunc(s.downIn, func(down pane.Span) bool { return down.Has(t) }) {
			continue
		}
		send := func(metric string, v float64) {
			if s.loses == nil || !s.loses(metric, t) {
				sent = append(sent, Sent{Labels: labels.FromStrings("__name__", "x", "m", metric), Replica: s.name, Sample: series.Sample{T: t, F: v}, At: t})
			}
		}
		now := target(t)
		for metric, v := range now {
			send(metric, v)
		}
		for metric := range before {
			if _, still := now[metric]; !still {
				send(metric, math.Float64frombits(value.StaleNaN))
			}
		}
		before = now
	}
	return sent
}

func traceOf(sent ...[]Sent) Trace {
	all := slices.Concat(sent...)
	slices.SortStableFunc(all, func(a, b Sent) int { return cmp.Compare(a.At, b.At) })
	return Trace{Sent: all}
}

// requireAlike checks that two traces store the same samples, beats and grades.
func requireAlike(t *testing.T, one, other Trace) {
	t.Helper()
	require.NotEmpty(t, one.Sent)
	contents := func(tr Trace) shown {
		all := shown{}
		for _, s := range newStore(tr.stored()).byName[""] {
			for _, sample := range s.Samples {
				all[s.Labels.String()] = append(all[s.Labels.String()], bits{sample.T, math.Float64bits(sample.F)})
			}
		}
		return all
	}
	require.Equal(t, contents(one), contents(other))
}

func steady(int64) map[string]float64 { return map[string]float64{"steady": 1} }

// healthyAnswer returns what a lone server with no fault answers about a target.
func healthyAnswer(t *testing.T, s scraper, target page, expr string, at int64) float64 {
	t.Helper()
	s.downIn, s.loses = nil, nil
	answer, err := traceOf(s.play(target, at+1)).Alone(s.name)(t.Context(), expr, at, at)
	require.NoError(t, err)
	require.Len(t, answer, 1)
	return answer[0].Floats[0].F
}

// Terrace shows both rounds, and leaves the follower's out once either replica has made a second.
func TestTheFirstRoundsOfADailyPairLookLikeOneSenderWithANewName(t *testing.T) {
	const count = "count_over_time(x[1d])"
	daily := scraper{name: "a", interval: day}
	pair := traceOf(daily.play(steady, day), scraper{name: "b", phase: 12 * hour, interval: day}.play(steady, day))

	twiceDaily := scraper{name: "a", interval: 12 * hour, downIn: []pane.Span{{From: 1, To: day}}}
	renamed := scraper{name: "b", interval: 12 * hour, downIn: []pane.Span{{To: 1}}}
	requireAlike(t, pair, traceOf(twiceDaily.play(steady, day), renamed.play(steady, day)))
	require.InDelta(t, 1, healthyAnswer(t, daily, steady, count, day-1), 0)
	require.InDelta(t, 2, healthyAnswer(t, twiceDaily, steady, count, day-1), 0)
}

// Neither replica's whole target suits both histories, so Terrace shows both series after a delay.
//
// Prometheus's scrape_samples_post_metric_relabeling does not tell them apart, since write_relabel_configs can drop and rename series after it.
func TestTwoLateQueuesLookLikeReplicasThatNameOneSeriesDifferently(t *testing.T) {
	const begins = 20 * minute
	gains := func(names ...string) page {
		return func(t int64) map[string]float64 {
			has := steady(t)
			for _, name := range names {
				if t >= begins {
					has[name] = 1
				}
			}
			return has
		}
	}
	a, b := scraper{name: "a", interval: 15 * second}, scraper{name: "b", phase: 7 * second, interval: 15 * second}
	lateA, lateB, both := a, b, gains("one", "other")
	lateA.loses = func(metric string, _ int64) bool { return metric == "other" }
	lateB.loses = func(metric string, _ int64) bool { return metric == "one" }
	requireAlike(t, traceOf(lateA.play(both, hour), lateB.play(both, hour)), traceOf(a.play(gains("one"), hour), b.play(gains("other"), hour)))
	require.InDelta(t, 3, healthyAnswer(t, a, both, "count(x)", begins+minute), 0)
	require.InDelta(t, 2, healthyAnswer(t, a, gains("one"), "count(x)", begins+minute), 0)
}

// Terrace hands the target to the follower, whose rounds are whole in both histories.
func TestASeriesThatTheLeaderDropsWithNoMarkerLooksLikeALateQueue(t *testing.T) {
	const from = 20 * minute
	lasts := func(int64) map[string]float64 { return map[string]float64{"steady": 1, "other": 1} }
	dropped := func(t int64) map[string]float64 {
		if t < from {
			return lasts(t)
		}
		return steady(t)
	}
	a, b := scraper{name: "a", interval: 15 * second}, scraper{name: "b", phase: 7 * second, interval: 15 * second}
	late, unmarked := a, a
	late.loses = func(metric string, t int64) bool { return metric == "other" && t >= from }
	unmarked.loses = func(metric string, t int64) bool { return metric == "other" && t == from } // That is its marker.
	requireAlike(t, traceOf(late.play(lasts, hour), b.play(lasts, hour)), traceOf(unmarked.play(dropped, hour), b.play(lasts, hour)))
	require.InDelta(t, 2, healthyAnswer(t, a, lasts, "count(x)", 30*minute), 0)
	require.InDelta(t, 1, healthyAnswer(t, a, dropped, "count(x)", 30*minute), 0)
}

// The leader misses a round, and the follower's has a new series and nothing of an old one, whose queue is late.
// That queue may hold its marker or its sample. Only the leader's view suits both histories, so the new series begins a round later.
func TestAShortRoundThatStandsInBeginsNoSeries(t *testing.T) {
	const interval, missed = minute, 30 * minute
	a := scraper{name: "a", interval: interval, downIn: []pane.Span{{From: missed, To: missed}}}
	b := scraper{name: "b", phase: 10 * second, interval: interval}
	b.loses = func(metric string, t int64) bool { return metric == "old" && t >= 20*minute }
	endsAt := func(end int64) page {
		return func(t int64) map[string]float64 {
			has := steady(t)
			if t < end {
				has["old"] = 1
			}
			if t >= missed {
				has["new"] = 1
			}
			return has
		}
	}
	replaced, overlaps := endsAt(missed), endsAt(missed+interval/2)
	stored := func(target page) Trace { return traceOf(a.play(target, hour), b.play(target, hour)) }
	requireAlike(t, stored(replaced), stored(overlaps))
	require.InDelta(t, 2, healthyAnswer(t, b, replaced, "count(x)", missed+b.phase), 0)
	require.InDelta(t, 3, healthyAnswer(t, b, overlaps, "count(x)", missed+b.phase), 0)

	for expr, want := range map[string]float64{"count(x)": 2, `timestamp(x{m="steady"})`: float64((missed + b.phase) / second)} {
		answer, err := stored(replaced).Merged()(t.Context(), expr, missed+b.phase, missed+b.phase)
		require.NoError(t, err)
		require.InDelta(t, want, answer[0].Floats[0].F, 0, expr)
	}
}

// Terrace shows the fall to a plain read, and hides it from a function of counters.
func TestAGaugeThatFallsLooksLikeACounterThatLags(t *testing.T) {
	const death = 20 * minute
	counter := func(t int64) map[string]float64 { return map[string]float64{"v": float64(t / second)} }
	lagging := func(t int64) map[string]float64 { return counter(t - minute) }
	gauge := func(t int64) map[string]float64 {
		if t < death {
			return counter(t)
		}
		return lagging(t)
	}
	a := scraper{name: "a", interval: 15 * second, downIn: []pane.Span{{From: death, To: hour}}}
	b := scraper{name: "b", interval: 15 * second, downIn: []pane.Span{{To: death - 1}}}
	stored := traceOf(a.play(gauge, hour), b.play(gauge, hour))
	requireAlike(t, traceOf(a.play(counter, hour), b.play(lagging, hour)), stored)
	for expr, target := range map[string]page{"idelta(x[1m])": gauge, "resets(x[1m])": counter} {
		answer, err := stored.Merged()(t.Context(), expr, death, death)
		require.NoError(t, err)
		require.InDelta(t, healthyAnswer(t, a, target, expr, death), answer[0].Floats[0].F, 0, expr)
	}
}

// Until the leader's round is overdue, showing the follower's would count a round twice in the one history, and hiding it leaves
// a gap of nearly two intervals in the other. Terrace shows it once the leader's is overdue.
func TestALeaderThatHasStoppedLooksLikeOneWhoseRoundIsNotYetDue(t *testing.T) {
	const interval, last = 5 * minute, 30 * minute
	alive, b := scraper{name: "a", interval: interval}, scraper{name: "b", phase: interval - 10*second, interval: interval}
	dead := alive
	dead.downIn = []pane.Span{{From: last + 1, To: hour}}
	until := func(t int64, a scraper) Trace { return traceOf(a.play(steady, t), b.play(steady, t)) }
	requireAlike(t, until(last+interval, alive), until(last+interval, dead))

	var gaps []int64
	for _, all := range read(t, newStore(until(hour, dead).stored()), pane.Span{To: hour}, "x") {
		for i := 1; i < len(all); i++ {
			gaps = append(gaps, all[i].t-all[i-1].t)
		}
	}
	require.LessOrEqual(t, slices.Max(gaps), interval*3/2)
}

// A series pauses just as the lead passes. One server always has two samples in a window of four intervals, but no choice among the pair's
// samples has that without showing a round twice. Terrace shows the round once.
func TestNoMergeKeepsARateAcrossAPauseAtAChangeOfPhase(t *testing.T) {
	const window = 4 * minute
	pausing := func(t int64) map[string]float64 {
		if t > 880*second && t < 1005*second {
			return nil
		}
		return steady(t)
	}
	a := scraper{name: "a", phase: 48 * second, interval: minute, downIn: []pane.Span{{From: 830 * second, To: hour}}}
	b := scraper{name: "b", phase: 10 * second, interval: minute, downIn: []pane.Span{{To: 840 * second}}}
	var stored []int64
	for _, s := range traceOf(a.play(pausing, 1200*second), b.play(pausing, 1200*second)).Sent {
		if !s.Stale() && s.T > 600*second {
			stored = append(stored, s.T)
		}
	}
	hasRates := func(times []int64) bool {
		for at := 900 * second; at < 1200*second; at += second {
			if len(slices.DeleteFunc(slices.Clone(times), func(t int64) bool { return t <= at-window || t > at })) < 2 {
				return false
			}
		}
		return true
	}
	for at := 900 * second; at < 1200*second; at += Step {
		require.GreaterOrEqual(t, healthyAnswer(t, b, pausing, "count_over_time(x[4m])", at), 2.0)
	}
	require.True(t, hasRates(stored))
	for choice := range 1 << len(stored) {
		var times []int64
		countsOnce := true
		for i, at := range stored {
			if choice>>i&1 == 1 {
				countsOnce = countsOnce && (len(times) == 0 || at-times[len(times)-1] >= minute/2)
				times = append(times, at)
			}
		}
		require.False(t, countsOnce && hasRates(times), times)
	}
}

// Here the replicas overlap, so the lead could pass at any of several moments. But a target has one leader, and its series pause in turn.
// Each series has some choice among the rounds that keeps its rate, and no choice keeps all.
func TestNoMomentOfAnOverlapKeepsTheRateOfEverySeries(t *testing.T) {
	const (
		window, phase            = 4 * minute, 22 * second
		born, death, end, paused = 10 * minute, 16 * minute, 26 * minute, 7
	)
	// The series with a number is absent from two rounds of either replica.
	isPaused := func(n, t int64) bool { return t >= born+(n-1)*minute && t < born+(n+1)*minute }
	hasRates := func(n int64, rounds []int64) bool {
		times := slices.DeleteFunc(slices.Clone(rounds), func(t int64) bool { return isPaused(n, t) })
		for i := 2; i < len(times); i++ {
			if times[i]-times[i-2] > window { // Then some window has only the sample between those.
				return false
			}
		}
		return true
	}
	roundsOf := func(phase, from, to int64) (times []int64) {
		for at := from + phase; at < to; at += minute {
			times = append(times, at)
		}
		return times
	}
	overlap := slices.Sorted(slices.Values(slices.Concat(roundsOf(0, born, death), roundsOf(phase, born, death))))

	canKeep := map[int64]bool{}
	for choice := range 1 << len(overlap) {
		shown := roundsOf(0, 0, born)
		for i, at := range overlap {
			if choice>>i&1 == 1 {
				shown = append(shown, at)
			}
		}
		shown = append(shown, roundsOf(phase, death, end)...)
		if slices.Min(gapsOf(shown)) < minute/2 {
			continue // It shows a round twice.
		}
		keepsAll := true
		for n := range int64(paused) {
			canKeep[n] = canKeep[n] || hasRates(n, shown)
			keepsAll = keepsAll && hasRates(n, shown)
		}
		require.False(t, keepsAll, shown)
	}
	for n := range int64(paused) {
		require.True(t, canKeep[n], n)
		require.True(t, hasRates(n, roundsOf(0, 0, end)) && hasRates(n, roundsOf(phase, 0, end)), "a healthy server has every rate of series %d", n)
	}
}
