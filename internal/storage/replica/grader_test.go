package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// ownedStore is a testStore whose writes get grades, as at a log's owner.
type ownedStore struct {
	*testStore
	grader Grader
	// given has each grade but the timetables, as its replica, its kind and its second.
	given []string
	// recalled is what the grader reads, or nil if it has seen every write.
	recalled storage.Queryable
}

// sent has the samples of some series, by their labels as they are sent.
type sent map[string]samples

// play stores some series in order of time, with one write for each time.
func (s *ownedStore) play(all sent) {
	byTime := map[int64][]series.Series{}
	var times []int64
	for name, own := range all {
		for _, sample := range own {
			byTime[sample.T] = append(byTime[sample.T], series.Series{Labels: s.scheme.Stored(labelsOf(s, name)), Samples: samples{sample}})
			times = append(times, sample.T)
		}
	}
	slices.Sort(times)
	for _, t := range slices.Compact(times) {
		write := slices.Concat(byTime[t], Beats(byTime[t]))
		if s.recalled != nil {
			require.NoError(s, s.grader.Recall(s.Context(), s.recalled, write))
		}
		s.store(write...)
		for _, grades := range s.grader.Grade(write) {
			s.store(grades)
			if IsTimetable(grades.Labels) {
				continue // These series have no `up`, so they pass for rules that are out of phase.
			}
			for _, sample := range grades.Samples {
				s.given = append(s.given, fmt.Sprint(replicaOf(grades.Labels), " ", sample.T/1000))
			}
		}
	}
}

func of(replica, metric string) string {
	name, more, _ := strings.Cut(metric, ",")
	return fmt.Sprintf(`%s{instance="i",__replica__=%q,%s}`, name, replica, more)
}

// pairWith has two replicas send x and y every 10 s until second 1500, but for a's y.
func pairWith(t *testing.T, y samples, more sent) *ownedStore {
	s := &ownedStore{testStore: newTestStore(t)}
	all := sent{of("a", "x"): scrapes(0, 1500, 0), of("a", "y"): y, of("b", "x"): scrapes(3, 1503, 0), of("b", "y"): scrapes(3, 1503, 0)}
	for name, own := range more {
		all[name] = own
	}
	s.play(all)
	return s
}

func TestAHistogramsCountIsOfTheSameScrapeAsItsBuckets(t *testing.T) {
	s := &ownedStore{testStore: newTestStore(t)}
	s.play(sent{
		of("a", `h,le="1"`): scrapes(0, 900, 0), of("a", `h,le="+Inf"`): scrapes(0, 1500, 0), of("a", "h_count"): scrapes(0, 1500, 0),
		of("b", `h,le="1"`): scrapes(3, 1503, 0), of("b", `h,le="+Inf"`): scrapes(3, 1503, 0), of("b", "h_count"): scrapes(3, 1503, 0),
	})
	s.assertBuckets(s.shows("h_count", seconds(900, 1000)), seconds(900, 1000), "+Inf")
}

func TestALateQueueHandsOverTheWholeTargetUntilItHasCaughtUp(t *testing.T) {
	s := pairWith(t, scrapes(0, 900, 0), nil)
	assert.Equal(t, "890@890 903@903 913@913 923@923", s.shows("x", seconds(890, 925)))
	assert.Equal(t, s.shows("x", allTimes), s.shows("y", allTimes))

	s.play(sent{of("a", "y"): scrapes(910, 1500, 0)})
	assert.Equal(t, s.shows(`x{__replica__="a"}`, seconds(0, 1500)), s.shows("x", seconds(0, 1500)))
}

func TestALostRequestMakesItsRoundShortForGood(t *testing.T) {
	s := pairWith(t, slices.Concat(scrapes(0, 900, 0), scrapes(920, 1500, 0)), nil)
	assert.Equal(t, []string{"a (short) 910"}, s.given)
	assert.Equal(t, s.shows("x", allTimes), s.shows("y", allTimes))
}

func TestANewLabelInALateQueueShowsAtOnce(t *testing.T) {
	s := pairWith(t, scrapes(0, 900, 0), sent{of("b", `state,v="new"`): scrapes(1003, 1503, 0)})
	assert.Equal(t, "1003@1003 1013@1013", s.shows("state", seconds(0, 1015)))
}

func TestWhatMakesNoRoundShort(t *testing.T) {
	for name, more := range map[string]sent{
		"a series that the replica ends":        {of("a", "z"): append(scrapes(0, 900, 0), marker(910_000)), of("b", "z"): scrapes(3, 1503, 0)},
		"one that both drop with no marker":     {of("a", "z"): scrapes(0, 900, 0), of("b", "z"): scrapes(3, 903, 0)},
		"one that both have again later":        {of("a", "z"): append(scrapes(0, 900, 0), scrapes(1010, 1500, 0)...), of("b", "z"): append(scrapes(3, 903, 0), scrapes(1003, 1503, 0)...)},
		"one of a slower group at the same ms":  {of("a", "z"): rounds(0, 1_500_000, minute, 1), of("b", "z"): rounds(23_000, 1_500_000, minute, 1)},
		"one that only the other replica sends": {of("b", "z"): scrapes(3, 1503, 0)},
	} {
		assert.Empty(t, pairWith(t, scrapes(0, 1500, 0), more).given, name)
	}
}

func TestAShortRoundIsBetterThanNone(t *testing.T) {
	s := &ownedStore{testStore: newTestStore(t)}
	s.play(sent{of("a", "x"): scrapes(0, 1500, 0), of("a", "y"): scrapes(0, 900, 0), of("b", "x"): scrapes(3, 1003, 0), of("b", "y"): scrapes(3, 1003, 0)})
	assert.Len(t, strings.Fields(s.shows("x", seconds(900, 1199))), 30)
}

func TestAGraderStaysSmallWhileAQueueIsLateForDays(t *testing.T) {
	var grader Grader
	s, largest := newTestStore(t), int64(0)
	names := []string{of("a", "x"), of("b", "x"), of("b", "y"), of("a", "y")}
	for at := int64(minute); at < 72*hour; at += minute {
		if at == hour {
			names = names[:3]
		}
		var write []series.Series
		for _, name := range names {
			write = append(write, series.Series{Labels: s.scheme.Stored(labelsOf(t, name)), Samples: samples{{T: at}}})
		}
		grades := grader.Grade(write)
		require.True(t, at < hour+minute || len(grades) == 1, at)
		largest = max(largest, grader.Bytes())
	}
	assert.Less(t, largest, int64(512<<10))

	grader.Grade([]series.Series{{Labels: s.scheme.Stored(labelsOf(t, `x{__replica__="a"}`)), Samples: samples{{T: 80 * hour}}}})
	assert.Less(t, grader.Bytes(), int64(2<<10), "a silent target is forgotten")
}

func TestALeaderWhoseSettingsDropABucketHandsOverItsCountToo(t *testing.T) {
	const end = 5400
	for name, own := range map[string]samples{
		"from the start": nil, "at a restart": scrapes(0, 400, 0), "at a reload": append(scrapes(0, 400, 0), marker(410_000)),
	} {
		s := &ownedStore{testStore: newTestStore(t)}
		s.play(sent{
			of("a", `h,le="1"`): own, of("a", `h,le="+Inf"`): scrapes(0, end, 0), of("a", "h_count"): scrapes(0, end, 0),
			of("b", `h,le="1"`): scrapes(3, end, 0), of("b", `h,le="+Inf"`): scrapes(3, end, 0), of("b", "h_count"): scrapes(3, end, 0),
		})
		assert.Equal(t, s.shows("h_count", seconds(60, end)), s.shows(`h{le="+Inf"}`, seconds(60, end)), name)
	}
}

func TestARoundOfAnotherGroupIsOwingAndNotShort(t *testing.T) {
	s := pairWith(t, scrapes(0, 900, 0), sent{of("a", "z"): rounds(5000, 1_000_000, minute, 1), of("b", "z"): rounds(35_000, 1_000_000, minute, 1)})
	assert.Contains(t, s.given, "a (short) 960")
	assert.Contains(t, s.given, "a (owing) 965")
	assert.NotContains(t, s.given, "a (short) 965")
}

func TestARequestThatWasOvertakenCompletesItsRounds(t *testing.T) {
	s := &ownedStore{testStore: newTestStore(t)}
	s.play(sent{
		of("a", "x"): scrapes(0, 1000, 0), of("a", "y"): slices.Concat(scrapes(0, 900, 0), scrapes(940, 1000, 0)),
		of("b", "x"): scrapes(3, 1003, 0), of("b", "y"): scrapes(3, 1003, 0),
	})
	s.play(sent{of("a", "y"): scrapes(910, 930, 0)})
	assert.Equal(t, s.shows(`x{__replica__="a"}`, seconds(0, 1000)), s.shows("x", seconds(0, 1000)))
}
