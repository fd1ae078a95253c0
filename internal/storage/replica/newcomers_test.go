package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// scrapedPair is pairWith for replicas that have `up`.
func scrapedPair(t *testing.T, more sent) *ownedStore {
	more[of("a", "up")], more[of("b", "up")] = scrapes(0, 1500, 1), scrapes(3, 1503, 1)
	return pairWith(t, scrapes(0, 1500, 0), more)
}

func TestAScrapedSeriesThatOnlyTheFollowerHasHandsOverTheWholeTarget(t *testing.T) {
	s := scrapedPair(t, sent{of("b", "new"): scrapes(1003, 1503, 0)})
	assert.Equal(t, s.shows(`new{__replica__="b"}`, allTimes), s.shows("new", allTimes))
	assert.Equal(t, s.shows("new", seconds(1001, 1503)), s.shows("x", seconds(1001, 1503)))

	s.play(sent{of("a", "new"): scrapes(1010, 1500, 0)})
	assert.Equal(t, s.shows(`x{__replica__="a"}`, seconds(0, 1500)), s.shows("x", seconds(0, 1500)))
}

func TestAFollowerWhoseSettingsAddASeriesLeads(t *testing.T) {
	s := scrapedPair(t, sent{of("b", "more"): scrapes(3, 1503, 0)})
	assert.Equal(t, s.shows(`more{__replica__="b"}`, seconds(60, 1503)), s.shows("more", seconds(60, 1503)))
	assert.Equal(t, s.shows("more", seconds(60, 1503)), s.shows("x", seconds(60, 1503)))
}

func TestARenameThatReachesTheFollowerFirstCountsOnce(t *testing.T) {
	s := scrapedPair(t, sent{
		of("a", `state,v="old"`): scrapes(0, 1500, 0),
		of("b", `state,v="old"`): append(scrapes(3, 993, 0), marker(1003_000)), of("b", `state,v="new"`): scrapes(1003, 1503, 0),
	})
	assert.Equal(t, "990@990 stale@1003", s.shows(`state{v="old"}`, seconds(990, 1503)))
	assert.Equal(t, s.shows(`state{v="new",__replica__="b"}`, allTimes), s.shows(`state{v="new"}`, allTimes))
}

func TestASeriesThatTheLeaderSeesLateOrNotAtAllEarnsNoGradeWithinALag(t *testing.T) {
	s := scrapedPair(t, sent{
		of("a", "late"): scrapes(1060, 1500, 0), of("b", "late"): scrapes(1003, 1503, 0),
		of("b", "brief"): append(scrapes(503, 533, 0), marker(543_000)),
	})
	assert.Empty(t, s.given)
}

func TestARecordedSeriesThatOnlyTheFollowerHasEarnsNoGrade(t *testing.T) {
	assert.Empty(t, scrapedPair(t, sent{of("b", "recorded"): scrapes(1005, 1495, 0)}).given)
}

func TestARoundThatTheLeaderMissesLeavesNoLongGap(t *testing.T) {
	s := &ownedStore{testStore: newTestStore(t)}
	s.play(sent{
		of("a", "x"): scrapes(1, 1501, 0), of("a", "slow"): slices.Concat(rounds(0, 841_000, minute, 1), rounds(960_000, 1500_000, minute, 1)),
		of("b", "x"): scrapes(4, 1504, 0), of("b", "slow"): rounds(55_000, 1500_000, minute, 2),
	})
	assert.Equal(t, "1@840 2@895 2@955 1@1020", s.shows("slow", seconds(840, 1020)))
}

func TestASlowLeaderThatStopsLeavesNoLongGapAndGetsItsRoundsBack(t *testing.T) {
	s := &ownedStore{testStore: newTestStore(t)}
	s.play(sent{of("a", "x"): rounds(0, 3001_000, 5*minute, 1), of("b", "x"): rounds(280_000, 4500_000, 5*minute, 2)})
	assert.Equal(t, "1@3000 2@3280 2@3580", s.shows("x", seconds(3000, 3600)))

	s.play(sent{of("a", "x"): rounds(3300_000, 4501_000, 5*minute, 1)})
	assert.Equal(t, "1@3000 1@3300 1@3600", s.shows("x", seconds(3000, 3600)))
}
