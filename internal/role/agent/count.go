package agent

import (
	"context"
	"math"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// slowBatch is less than the time between the two counts that the controller makes before it believes in a surplus.
const slowBatch = 5000

// Count serves pull.AgentCount.
func (a *Agent) Count(ctx context.Context, request pull.CountRequest) (reply pull.CountReply, err error) {
	if err := a.answersFor(request.Member, 0); err != nil {
		return reply, err
	}
	source := request.Source.Source
	whole := func() bool {
		stalled, _ := a.troubles()
		a.mu.Lock()
		defer a.mu.Unlock()
		// While the store is slow or down, it may have a batch's samples for minutes before the agent's copy does.
		// They must not pass for samples that were written straight to it.
		if s := a.sequence; s.issued > s.published && a.wall.now()-int64(s.issued) > slowBatch || stalled != nil {
			return false
		}
		return a.holdings.Sources[source].Epoch >= request.Source.Epoch && a.holdings.hasMetrics(source, request.Metrics, request.Span)
	}
	err = a.inTurn(ctx, "", func(ctx context.Context, store Samples) (err error) {
		// A refill may end during the count, and a trim may begin.
		before := whole()
		reply.Samples, err = evaluate.Count(ctx, store, a.sourceLabels, []plan.Source{source}, request.Span, math.MaxInt, plan.MatchMetrics(request.Metrics)...)
		reply.Whole = before && whole()
		return err
	})
	return reply, err
}
