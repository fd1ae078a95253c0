package aggregator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

func TestABundleIsHalvedAsOne(t *testing.T) {
	bundle := plan.Bundle{Number: 1}
	p := &plan.Plan{Summaries: []*plan.Summary{{Grid: pane.Grid{15, 20}, Bundle: bundle}, {Grid: pane.Grid{60}, Bundle: bundle}, {Grid: pane.Grid{60}}}}
	p.SetGeneration(1)
	var wants []pull.Want
	for _, s := range p.Summaries {
		wants = append(wants, pull.Want{Key: s.Key, Span: pane.Span{From: 1, To: 600}})
	}
	// lastCall has, for each summary and time, the last call that gave its pane.
	calls, lastCall := 0, [3]map[int64]int{{}, {}, {}}
	results := (&shard{Aggregator: &Aggregator{}}).halving(t.Context(), p, wants, func(_ context.Context, _ *plan.Plan, wants []pull.Want) (results []pull.Result) {
		calls++
		for _, w := range wants {
			times := p.Summary(w.Key).Grid.Times(w.Span)
			if len(times) > 10 {
				results = append(results, pull.Result{Err: wire.Errorf(wire.TooLarge, "ask for fewer")})
				continue
			}
			for _, at := range times {
				lastCall[w.Key.Summary][at] = calls
			}
			results = append(results, pull.Result{Blank: pane.Spans{w.Span}})
		}
		return results
	})
	for i, result := range results {
		require.Equal(t, pull.Result{Blank: pane.Spans{wants[i].Span}}, result)
	}
	for at, call := range lastCall[1] {
		require.Equal(t, lastCall[0][at], call, at)
		require.Equal(t, 1, lastCall[2][at], "a summary outside the bundle is not asked for again")
	}
}

// calls is a wire.Transport that counts its calls, and fails them.
type calls int

func (c *calls) RoundTrip(context.Context, wire.Peer, string, []byte) ([]byte, error) {
	*c++
	return nil, wire.Errorf(wire.Unavailable, "away")
}

func TestAnAgentOfAnEarlierReleaseBuildsNoPaneOfThisOnesPlan(t *testing.T) {
	asks := func(version int, owner *writer) bool {
		var made calls
		s := &shard{Aggregator: &Aggregator{agents: &made}}
		s.askOwner(t.Context(), &contributor{owner: owner}, &plan.Plan{Version: version}, []pull.Want{{}})
		return made > 0
	}
	require.False(t, asks(plan.Version, &writer{}))
	require.True(t, asks(plan.Version-1, &writer{}))
	require.True(t, asks(plan.Version, &writer{current: true}))
}
