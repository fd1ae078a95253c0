package aggregator

import (
	"context"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// assignment is what one call asks of a contributor, as the source table had it at one cursor.
type assignment struct {
	// agent is nil if only a stand-in can answer.
	agent   *agent
	cursor  objectlog.Position
	edition samples.Edition
	// sources are those with samples that the wants may depend on, and wants the indexes of the bundles that may.
	sources []pull.Needed
	wants   []int
	// selected are the summaries that the agent is handed if it lacks one. A query has none.
	selected plan.Selection
	// metrics are the contributor's. Only an install sets them.
	metrics pane.Metrics
	// place is the contributor's in the merge, or nil.
	place *callPlace
	// forecastOf is the contributor, if its stand-in may use its forecasts.
	forecastOf *contributor
	// jointCalls are the contributor's. joint is set if the call to the agent is one of those.
	jointCalls *jointCalls
	joint      *jointCall
}

// assignmentOf returns a contributor's assignment of wants, over the sources in only, or over all if that is empty.
// It goes by whole bundles: an agent may show a write that no round has read, which a blank pane of the same bundle would lack.
func (s *shard) assignmentOf(c *contributor, p *plan.Plan, wants []pull.Want, only map[plan.Source]bool) assignment {
	s.mu.Lock()
	defer s.mu.Unlock()
	asked := assignment{agent: c.agent, cursor: c.cursor, edition: c.editions.Current(), jointCalls: &c.jointCalls}
	var times pane.Spans
	for _, bundle := range pull.Bundles(p, wants) {
		if !slices.ContainsFunc(pull.Pick(wants, bundle), func(want pull.Want) bool { return c.meets(p, want) }) {
			continue
		}
		asked.wants = append(asked.wants, bundle...)
		for _, i := range bundle {
			times = times.Union(pane.Spans{dependsOn(p, wants[i])})
		}
	}
	var sources []*source
	for _, src := range c.sources {
		if (len(only) == 0 || only[src.name]) && !times.Hull().Intersect(src.span).Empty() {
			sources = append(sources, src)
		}
	}
	asked.sources = neededOf(sources)
	return asked
}

// dependsOn returns the times of the samples that a want's panes are made of.
func dependsOn(p *plan.Plan, want pull.Want) pane.Span {
	return pane.Span{From: want.Span.From - p.Whole(want.Key).Reach, To: want.Span.To}
}

func (e extent) meets(p *plan.Plan, want pull.Want) bool {
	return !dependsOn(p, want).Intersect(e.span).Empty() && e.metrics.Meets(pane.MetricsOf(p.Whole(want.Key).Metrics...))
}

func (asked assignment) isEmpty() bool { return len(asked.sources) == 0 || len(asked.wants) == 0 }

// fetch gets the assignment's wants, and answers all others with blank panes.
func (asked assignment) fetch(ctx context.Context, p *plan.Plan, wants []pull.Want, fetch pull.Fetch) []pull.Result {
	if asked.isEmpty() {
		return pull.Blank(wants)
	}
	return pull.Only(asked.wants, fetch)(ctx, p, wants)
}

func (asked assignment) request(p *plan.Plan, wants []pull.Want) pull.PanesRequest {
	request := pull.PanesRequest{Agent: asked.agent.id, PlanID: p.ID, Through: asked.cursor, Sources: asked.sources, Wants: wants}
	if asked.joint != nil {
		request.Along = asked.joint.along
	}
	return request
}
