package pairs

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// These tests are of pairs whose rounds are further apart than an election looks back.

// slowGroup is one scrape of a target. Its series is named by its place.
type slowGroup struct {
	interval int64
	phases   [2]int64
}

func drawSlowGroups(r *rand.Rand, n int) (groups []slowGroup) {
	for range n {
		interval := oneOf(r, 62*minute, 90*minute, 2*hour, 3*hour, 6*hour, 12*hour, day, 7*day)
		group := slowGroup{interval, [2]int64{r.Int64N(interval), r.Int64N(interval)}}
		if r.IntN(5) == 0 {
			group.phases[1] = group.phases[0]
		}
		groups = append(groups, group)
	}
	return groups
}

// stampError is how late a sample may be stamped, in milliseconds.
const stampError = 10

// playSlow returns what a pair sends until some time.
func playSlow(r *rand.Rand, groups []slowGroup, down [2][]pane.Span, until int64) Trace {
	var sent []Sent
	for g, group := range groups {
		for n, name := range pairNames {
			s := scraper{name: name, phase: group.phases[n], interval: group.interval, downIn: down[n]}
			for _, one := range s.play(func(int64) map[string]float64 { return map[string]float64{strconv.Itoa(g): 1} }, until) {
				one.T += r.Int64N(stampError)
				one.At = one.T + r.Int64N(5*second)
				sent = append(sent, one)
			}
		}
	}
	return traceOf(sent)
}

// shownTimes returns the times that a read shows of each group.
func shownTimes(t *testing.T, st *store, groups int, until int64) [][]int64 {
	t.Helper()
	times := make([][]int64, groups)
	for g := range times {
		for _, all := range read(t, st, pane.Span{To: until}, "x", equal("m", strconv.Itoa(g))) {
			for _, b := range slices.DeleteFunc(all, bits.isMarker) {
				times[g] = append(times[g], b.t)
			}
		}
	}
	return times
}

func gapsOf(times []int64) (gaps []int64) {
	for i := 1; i < len(times); i++ {
		gaps = append(gaps, times[i]-times[i-1])
	}
	return gaps
}

func requireEachRoundOnce(t *testing.T, times []int64, interval, until int64, story string) {
	t.Helper()
	require.GreaterOrEqual(t, slices.Min(gapsOf(times)), interval/2-stampError, story)
	require.Less(t, slices.Max(gapsOf(slices.Concat([]int64{0}, times, []int64{until}))), 2*interval+stampError, story)
}

func TestADailyPairCountsOnce(t *testing.T) {
	a, b := scraper{name: "a", interval: day}, scraper{name: "b", phase: 5 * hour, interval: day}
	pair := traceOf(a.play(steady, 6*day), b.play(steady, 6*day))
	require.Equal(t, read(t, newStore(traceOf(a.play(steady, 6*day)).stored()), pane.Span{To: 6 * day}, "x"),
		read(t, newStore(pair.stored()), pane.Span{To: 6 * day}, "x"))
}

func TestASlowPairShowsEachRoundOnceThroughOutages(t *testing.T) {
	t.Parallel()
	for seed := range runs(100, 5000) {
		r := rand.New(rand.NewPCG(*first+seed, 5))
		groups := drawSlowGroups(r, 1)
		interval := groups[0].interval
		var down [2][]pane.Span
		for i := range r.Int64N(4) {
			from := (3+6*i)*interval + r.Int64N(interval)
			n := r.IntN(2)
			down[n] = append(down[n], pane.Span{From: from, To: from + r.Int64N(3*interval)})
		}
		until := 24 * interval
		times := shownTimes(t, newStore(playSlow(r, groups, down, until).stored()), 1, until)[0]
		story := fmt.Sprintf("seed %d: %v, down in %v, shows %v", *first+seed, groups, down, times)
		requireEachRoundOnce(t, times, interval, until, story)
	}
}

func TestAHealthyPairWithSeveralSlowGroupsCountsEachOnce(t *testing.T) {
	t.Parallel()
	for seed := range runs(20, 1000) {
		r := rand.New(rand.NewPCG(*first+seed, 6))
		groups := drawSlowGroups(r, 2+r.IntN(3))
		var slowest int64
		for g := range groups {
			for groups[g].interval > day {
				groups[g] = drawSlowGroups(r, 1)[0]
			}
			slowest = max(slowest, groups[g].interval)
		}
		until := 6 * slowest
		for g, times := range shownTimes(t, newStore(playSlow(r, groups, [2][]pane.Span{}, until).stored()), len(groups), until) {
			story := fmt.Sprintf("seed %d: group %d of %v shows %v", *first+seed, g, groups, times)
			requireEachRoundOnce(t, times, groups[g].interval, until, story)
			settled, _ := slices.BinarySearch(times, 2*slowest) // The lead may pass while the groups first show their intervals.
			for _, gap := range gapsOf(times[settled:]) {
				require.InDelta(t, groups[g].interval, gap, stampError, story)
			}
		}
	}
}
