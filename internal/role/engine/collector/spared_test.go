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
