package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/pane"
	"github.com/pellucid-freight/terrace/internal/plan"
)

func TestLedgerKeepsTheAsOfOfEachInterval(t *testing.T) {
	l := &ledger{summary: &plan.Summary{Grid: pane.Grid{10}, Reach: 15, History: 1000}}
	l.begin(pane.Span{From: 1, To: 100}).land()

	l.touch(pane.Spans{{From: 25, To: 25}}, 500)
	require.Equal(t, pane.Spans{{From: 21, To: 40}}, l.needed(pane.Span{From: 1, To: 100}))
	l.touch(pane.Spans{{From: 35, To: 35}}, 600)
	require.Equal(t, []pane.Run{
		{Spans: pane.Spans{{From: 1, To: 20}, {From: 51, To: 100}}, AsOf: 700},
		{Spans: pane.Spans{{From: 21, To: 40}}, AsOf: 500},
		{Spans: pane.Spans{{From: 41, To: 50}}, AsOf: 600},
	}, l.runs(700, 100))

	// A change that overtakes the repair leaves its panes stale, though fresher than they were.
	repair := l.begin(pane.Span{From: 21, To: 50})
	require.Empty(t, l.needed(pane.Span{From: 1, To: 100}))
	l.touch(pane.Spans{{From: 45, To: 45}}, 700)
	repair.land()
	require.Equal(t, []pane.Run{
		{Spans: pane.Spans{{From: 1, To: 40}, {From: 61, To: 100}}, AsOf: 800},
		{Spans: pane.Spans{{From: 41, To: 60}}, AsOf: 700},
	}, l.runs(800, 100))
}

func TestClockFollowsTheMajority(t *testing.T) {
	wall := time.UnixMilli(1_000_000)
	for name, c := range map[string]struct {
		peers []int64
		want  int64
	}{
		"all agree":           {[]int64{1_000_200, 999_900}, 1_000_000},
		"one peer is wrong":   {[]int64{1_300_000, 1_000_000}, 1_000_000},
		"one peer alone":      {[]int64{700_000}, 1_000_000},
		"this engine is fast": {[]int64{700_000, 700_000}, 700_000},
		"this engine is slow": {[]int64{1_300_000, 1_300_000, 1_300_000}, 1_300_000},
	} {
		clock := &clock{wall: func() time.Time { return wall }}
		var opinions []int64
		for _, peer := range c.peers {
			opinions = append(opinions, clock.opinion(wall, peer))
		}
		clock.vote(opinions)
		require.Equal(t, c.want, clock.now().UnixMilli(), name)
	}
}
