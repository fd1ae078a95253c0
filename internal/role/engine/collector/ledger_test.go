package collector

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestLedgerKeepsTheAsOfOfEachInterval(t *testing.T) {
	l := &ledger{summary: &plan.Summary{Grid: pane.Grid{10}, Reach: 15, History: 1000}, forgottenBefore: math.MinInt64}
	l.beginFetch(pane.Span{From: 1, To: 100}).publish()

	l.markStale(pane.OfAll(pane.Span{From: 25, To: 25}), 500)
	require.Equal(t, pane.Spans{{From: 21, To: 40}}, l.needed(pane.Span{From: 1, To: 100}))
	l.markStale(pane.OfAll(pane.Span{From: 35, To: 35}), 600)
	require.Equal(t, []pane.Run{
		{Spans: pane.Spans{{From: 1, To: 20}, {From: 51, To: 100}}, AsOf: 700},
		{Spans: pane.Spans{{From: 21, To: 40}}, AsOf: 500},
		{Spans: pane.Spans{{From: 41, To: 50}}, AsOf: 600},
	}, l.runs(700, 100))

	// A change that overtakes the repair leaves its panes stale, though fresher than they were.
	repair := l.beginFetch(pane.Span{From: 21, To: 50})
	require.Empty(t, l.needed(pane.Span{From: 1, To: 100}))
	l.markStale(pane.OfAll(pane.Span{From: 45, To: 45}), 700)
	repair.publish()
	require.Equal(t, []pane.Run{
		{Spans: pane.Spans{{From: 1, To: 40}, {From: 61, To: 100}}, AsOf: 800},
		{Spans: pane.Spans{{From: 41, To: 60}}, AsOf: 700},
	}, l.runs(800, 100))
}
