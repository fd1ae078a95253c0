package collector

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

func TestOnlyTheSliceThatFailedIsPulledAgain(t *testing.T) {
	all, failure := pane.Span{From: 1, To: 100}, wire.Errorf(wire.NotReady, "slow")
	l := &ledger{summary: &plan.Summary{Grid: pane.Grid{10}, Reach: 5, History: 1000}, forgottenBefore: math.MinInt64}
	spared := func(from, to int64) pull.Spared {
		span := pane.Span{From: from, To: to}
		return pull.Spared{Span: span, Result: pull.Result{Blank: pane.Set(span)}}
	}
	c := bundleFetch{
		fetches: []*paneFetch{l.beginFetch(all)},
		parts:   []fetchResult{{results: []pull.Result{{Err: failure, Spared: []pull.Spared{spared(1, 40), spared(61, 100)}}}}},
	}
	l.markStale(pane.OfAll(pane.Span{From: 10, To: 10}), 500)
	(&lane{Collector: new(Collector)}).spareSlices(&c)
	l.markStale(pane.OfAll(pane.Span{From: 90, To: 90}), 600)
	require.Empty(t, l.needed(all))
	for i, f := range c.fetches {
		if result := c.parts[i].results[0]; result.Err != nil {
			f.abandon()
		} else {
			require.Equal(t, pane.Set(f.span), result.Blank)
			f.publish()
		}
	}
	require.Empty(t, l.fetches)
	require.Equal(t, []pane.Run{
		{Spans: pane.Spans{{From: 11, To: 40}, {From: 61, To: 80}, {From: 91, To: 100}}, AsOf: 700},
		{Spans: pane.Spans{{From: 1, To: 10}}, AsOf: 500},
		{Spans: pane.Spans{{From: 81, To: 90}}, AsOf: 600},
	}, l.runs(700, 100), "writes before the cut and after it make their panes stale")
}

func TestAFullBatchEndsWithAWholeSlice(t *testing.T) {
	const slice = 450_000
	s := &plan.Summary{Grid: pane.Grid{10_000}, History: 100 * slice, Reserved: map[plan.Tier]plan.Reservation{plan.Engine: {Groups: 1, Disk: 1 << 40}}}
	p := &plan.Plan{Summaries: []*plan.Summary{s}}
	p.SetGeneration(1)
	for panes, want := range map[int64]int64{100: 2 * slice, 90: 2 * slice, 30: 300_000} {
		held := &ledger{summary: s, forgottenBefore: math.MinInt64}
		held.paneBytes[history] = 1
		l := &lane{Collector: &Collector{puller: new(pull.Puller), batchBytes: panes, through: 20 * slice}, plan: p, age: history}
		fetches, _ := l.beginFetches(&bundle{ledgers: []*ledger{held}}, pane.Span{From: 1, To: 10 * slice})
		require.Equal(t, pane.Span{From: 10*slice - want + 1, To: 10 * slice}, fetches[0].span, "room for %d panes", panes)
	}
}
