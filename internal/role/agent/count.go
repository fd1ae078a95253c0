package agent

import (
	"context"
	"math"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// Count serves pull.AgentCount.
func (a *Agent) Count(ctx context.Context, request pull.CountRequest) (reply pull.CountReply, err error) {
	if err := a.answersFor(request.Member, 0); err != nil {
		return reply, err
	}
	source := request.Source.Source
	whole := func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		return a.holdings.Sources[source].Epoch >= request.Source.Epoch && a.holdings.has(source, request.Span)
	}
	err = a.inTurn(ctx, "", func(ctx context.Context, store Samples) (err error) {
		// A refill may end during the count, and a trim may begin.
		before := whole()
		reply.Samples, err = evaluate.Count(ctx, store, a.sourceLabels, []plan.Source{source}, request.Span, math.MaxInt)
		reply.Whole = before && whole()
		return err
	})
	return reply, err
}
