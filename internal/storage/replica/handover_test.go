package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

var usualIntervals = []int64{10_000, 15_000, 30_000, 60_000}

// timesShown returns the times of a metric's samples, in milliseconds.
func (s *testStore) timesShown(metric string, span pane.Span) (times []float64) {
	for word := range strings.FieldsSeq(s.shows(metric, span)) {
		value, at, _ := strings.Cut(word, "@")
		require.NotEqual(s, "stale", value)
		second, err := strconv.ParseFloat(at, 64)
		require.NoError(s, err)
		times = append(times, 1000*second)
	}
	return times
}

// The first replica starts late and takes the lead. It then stops, for a while or for good.
func TestEachSeriesHasEachRoundOnceAtAChangeOfLeader(t *testing.T) {
	const end = 50 * minute
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, s := rand.New(rand.NewPCG(seed, 7)), newTestStore(t)
			start, stop := 2*minute+r.Int64N(5*minute), 20*minute+r.Int64N(5*minute)
			back := stop + []int64{3 * minute, 7 * minute, end}[r.IntN(3)]
			intervals := make([]int64, 1+r.IntN(3))
			for g := range intervals {
				interval := usualIntervals[r.IntN(len(usualIntervals))]
				intervals[g] = interval
				first := rounds(start+r.Int64N(interval), end, interval, 1)
				name := fmt.Sprintf(`up{instance="i",path="%d",__replica__=`, g)
				s.write(name+`"a"}`, slices.Concat(first.between(start, stop), first.between(back, 2*end))...)
				s.write(name+`"b"}`, rounds(r.Int64N(interval), end, interval, 1)...)
			}
			for g, interval := range intervals {
				times := s.timesShown(fmt.Sprintf(`up{path="%d"}`, g), pane.Span{From: 0, To: end - 5*minute})
				require.InDelta(t, (end-5*minute)/interval, len(times), 2)
				for i := 1; i < len(times); i++ {
					require.InDelta(t, interval, times[i]-times[i-1], float64(interval)/2+1, "at %v, of %v", times[i], intervals)
				}
			}
		})
	}
}

// vmagent stamps its markers with the moment of a reload, and not with that of a scrape.
func TestAFollowersReloadChangesNothing(t *testing.T) {
	const end = 30 * minute
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, s := rand.New(rand.NewPCG(seed, 8)), newTestStore(t)
			interval, followers := usualIntervals[r.IntN(len(usualIntervals))], usualIntervals[r.IntN(len(usualIntervals))]
			reload := 20*minute + r.Int64N(minute)
			s.write(`x{instance="i",__replica__="a"}`, rounds(r.Int64N(interval), end, interval, 1)...)
			s.write(`x{instance="i",__replica__="b"}`, append(rounds(r.Int64N(followers), reload, followers, 1), marker(reload))...)
			if seed%2 == 0 {
				s.write(`x{instance="i",__replica__="b"}`, rounds(reload+1+r.Int64N(followers), end, followers, 1)...)
			}
			span := pane.Span{From: 15 * minute, To: 25 * minute}
			require.Equal(t, s.shows(`x{__replica__="a"}`, span), s.shows("x", span))
		})
	}
}

func TestATargetThatIsBackFromAnOutageHasEachRoundOnce(t *testing.T) {
	const interval, end = 15_000, 30 * minute
	for seed := range uint64(50) {
		r, s := rand.New(rand.NewPCG(seed, 9)), newTestStore(t)
		down := 20*minute + r.Int64N(minute)
		for _, name := range []string{"a", "b"} {
			up := rounds(r.Int64N(interval), end, interval, 1)
			failed := up.between(down, down+50_000)
			sent := slices.Concat(up.between(0, down-1), samples{marker(failed[0].T)}, up.between(down+50_001, end))
			for i := range failed {
				failed[i].F = 0
			}
			s.write(fmt.Sprintf(`up{instance="i",__replica__=%q}`, name), up...)
			s.write(fmt.Sprintf(`x{instance="i",__replica__=%q}`, name), sent...)
		}
		times := s.timesShown("x", pane.Span{From: down + 50_001, To: end})
		for i := 1; i < len(times); i++ {
			require.InDelta(t, interval, times[i]-times[i-1], interval/2+1, "seed %d", seed)
		}
	}
}

func TestANewHeirsFirstScrapeReplacesOneThatCameInPart(t *testing.T) {
	s := newTestStore(t)
	for metric, last := range map[string]int64{"sent": 900, "lost": 890} {
		s.write(metric+`{instance="i",__replica__="a"}`, scrapes(0, last, 0)...)
		s.write(metric+`{instance="i",__replica__="b"}`, scrapes(903, 1503, 0)...)
	}
	for _, metric := range []string{"sent", "lost"} {
		require.Equal(t, "890@890 903@903 913@913", s.shows(metric, seconds(890, 915)))
		require.Equal(t, "890@890", s.shows(metric, seconds(890, 901)))
	}
}
