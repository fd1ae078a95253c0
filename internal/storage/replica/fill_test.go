package replica

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// healthyPair has a target that a leads, and that b scrapes some seconds later.
func healthyPair(t *testing.T, later int64) *testStore {
	t.Helper()
	s := newTestStore(t)
	s.write(`y{instance="i",__replica__="a"}`, scrapes(0, 1500, 0)...)
	s.write(`y{instance="i",__replica__="b"}`, scrapes(later, 1500+later, 0)...)
	return s
}

func TestASeriesThatOnlyTheLeaderLosesHasNoHole(t *testing.T) {
	s := healthyPair(t, 3)
	s.write(`x{instance="i",__replica__="a"}`, scrapes(0, 900, 0)...)
	s.write(`x{instance="i",__replica__="b"}`, scrapes(3, 1503, 0)...)
	assert.Equal(t, "900@900 913@913 923@923", s.shows("x", seconds(900, 925)))
	assert.Len(t, strings.Fields(s.shows("x", seconds(900, 1499))), 60)

	s.write(`constant{instance="i",__replica__="a"}`, rounds(0, 900_001, 10_000, 1)...)
	s.write(`constant{instance="i",__replica__="b"}`, rounds(3000, 1_504_000, 10_000, 1)...)
	assert.Len(t, strings.Fields(s.shows("constant", seconds(900, 1499))), 60)
}

func TestOneFailedEvaluationOfTheLeaderLeavesNoHole(t *testing.T) {
	s := healthyPair(t, 0)
	s.write(`x{instance="i",__replica__="a"}`, slices.Concat(scrapes(0, 900, 0), scrapes(920, 1500, 0))...)
	s.write(`x{instance="i",__replica__="b"}`, scrapes(0, 1500, 1)...)
	assert.Equal(t, "900@900 911@910 920@920", s.shows("x", seconds(900, 925)))
}

func TestAPathThatOnlyTheLeaderCannotReachComesFromTheOther(t *testing.T) {
	s := healthyPair(t, 3)
	s.write(`up{instance="i",path="1",__replica__="a"}`, rounds(910_000, 1_500_000, 10_000, 0)...)
	s.write(`up{instance="i",path="2",__replica__="b"}`, rounds(3000, 1_500_000, 10_000, 0)...)
	s.write(`x{instance="i",path="1",__replica__="a"}`, append(scrapes(0, 900, 0), marker(910_000))...)
	s.write(`x{instance="i",path="1",__replica__="b"}`, scrapes(3, 1503, 0)...)
	assert.Equal(t, "900@900 stale@910 913@913 923@923", s.shows("x", seconds(900, 925)))
}

func TestALabelThatARestartedFollowerStillRecordsIsNotShown(t *testing.T) {
	s := healthyPair(t, 0)
	for metric, end := range map[string]int64{"gone": 900_000 + lookback, "lasting": 1_500_000} {
		s.write(metric+`{instance="i",__replica__="a"}`, append(rounds(0, 900_000, 10_000, 1), marker(900_000))...)
		s.write(metric+`{instance="i",__replica__="b"}`, append(rounds(0, end, 10_000, 1), marker(end))...)
	}
	assert.NotContains(t, s.shows("gone", seconds(900, 1500)), "1@")
	assert.Equal(t, "stale@900 1@1290 1@1300", s.shows("lasting", seconds(900, 1300)))
}

func TestAnHeirThatReachesLessHidesOnlyTheDeadLeadersLastScrapes(t *testing.T) {
	s := newTestStore(t)
	s.write(`x{instance="i",__replica__="a"}`, scrapes(0, 1000, 0)...)
	s.write(`up{instance="i",__replica__="b"}`, rounds(3000, 1_100_000, 10_000, 0)...)
	assert.Equal(t, "970@970 980@980 stale@993", s.shows("x", seconds(970, 1100)))
}

func TestAQueueThatWasMinutesLateWhenItsLeaderDiedTearsNoScrape(t *testing.T) {
	s := newTestStore(t)
	s.write(`up{instance="i",__replica__="b"}`, rounds(3000, 1_100_000, 10_000, 1)...)
	for metric, end := range map[string]int64{"prompt": 1000, "late": 800} {
		s.write(metric+`{instance="i",__replica__="a"}`, scrapes(0, end, 0)...)
		s.write(metric+`{instance="i",__replica__="b"}`, scrapes(3, 1093, 0)...)
	}
	assert.Equal(t, s.shows("prompt", allTimes), s.shows("late", allTimes))
}

func TestTheFirstScrapeThatALateQueueOwesIsFilledIn(t *testing.T) {
	s := healthyPair(t, 1)
	s.write(`x{instance="i",__replica__="a"}`, scrapes(0, 900, 0)...)
	s.write(`x{instance="i",__replica__="b"}`, scrapes(1, 1501, 0)...)
	assert.Equal(t, "900@900 911@911 921@921", s.shows("x", seconds(900, 925)))
}

func TestAnEvaluationThatAQuickRestartCostsIsFilledIn(t *testing.T) {
	s := healthyPair(t, 3)
	rule := rounds(5000, 1_500_000, 30_000, 1)
	s.write(`x{instance="i",__replica__="a"}`, slices.Concat(rule[:30], rule[31:])...)
	s.write(`x{instance="i",__replica__="b"}`, rule...)
	assert.Equal(t, "1@875 1@905 1@935", s.shows("x", seconds(870, 940)))
}

func TestAScrapedSeriesThatOnlyAFollowerHasShowsAfterALag(t *testing.T) {
	s := healthyPair(t, 3)
	s.write(`up{instance="i",__replica__="b"}`, rounds(3000, 1_500_000, 10_000, 1)...)
	s.write(`x{instance="i",__replica__="b"}`, rounds(903_000, 1_500_000, 10_000, 1)...)
	assert.Equal(t, "1@993", s.shows("x", seconds(900, 1000)))
}

func TestALabelThatReachesOneReplicaAMinuteSoonerCountsOnce(t *testing.T) {
	t.Run("by a reload of the follower", func(t *testing.T) {
		s := healthyPair(t, 3)
		s.write(`up{instance="i",__replica__="b"}`, rounds(3000, 1_500_000, 10_000, 1)...)
		s.write(`new{instance="i",__replica__="b"}`, scrapes(903, 1503, 0)...)
		s.write(`new{instance="i",__replica__="a"}`, scrapes(960, 1500, 0)...)
		assert.Equal(t, "960@960", s.shows("new", seconds(900, 965)))
	})
	t.Run("by a rolling restart", func(t *testing.T) {
		s := newTestStore(t)
		s.write(`old{instance="i",__replica__="a"}`, scrapes(0, 960, 0)...)
		s.write(`new{instance="i",__replica__="b"}`, scrapes(906, 1506, 0)...)
		assert.Equal(t, "946@946", s.shows("new", seconds(900, 950)))
		assert.Equal(t, "940@940 stale@946", s.shows("old", seconds(940, 1000)))
	})
}
