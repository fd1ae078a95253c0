package aggregator

import (
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// narrowFor is how long a plan's repairs are evaluated just as they are asked for, after a wider one was too large.
const narrowFor = 10 * time.Minute

// shareWithCompanions gets wants through the shard's cache. If that must ask the agents, they evaluate the request's companions too.
//
// Invariant 19 of docs/design.md: companions only spare the agents further calls, so a request that fits without them does not fail for them.
func (s *shard) shareWithCompanions(ctx context.Context, p *plan.Plan, selected plan.Selection, request pull.ShardPanesRequest, wants []pull.Want) []pull.Result {
	priority := schedule.PriorityOf(ctx)
	along := pull.Pick(request.Along, among(selected, request.Along))
	widens := priority == schedule.Repair && s.mayWiden(p)
	results := s.cache.Share(ctx, p, wants, func(lacking pane.Spans) []pull.Want {
		if !priority.Newest() && len(s.unarchived(p, wants)) == 0 { // What is on the disk stays there until a request wants it.
			return nil
		}
		more := slices.Clone(along)
		for i, want := range more {
			if widens {
				want = toWholeWindows(p, want, s.historyEnd())
			}
			more[i] = want.Evaluated(p)
		}
		if !priority.Newest() {
			return s.unarchived(p, more)
		}
		// Of the newest panes the rest of the class comes too. Each agent is then called once, however engines and mergers share the work.
		if class := pull.ClassOf(p.Summary(request.Wants[0].Key)); class != pull.Parted {
			more = append(more, wantsOfClass(p, selected, class, lacking)...)
		}
		return more
	}, s.fetch)
	if widens && slices.ContainsFunc(results, pull.Result.TooLarge) {
		s.noteTooWide(p)
		return s.shareWithCompanions(ctx, p, selected, request, wants)
	}
	return results
}

// toWholeWindows widens a repair. The archive takes only whole windows, and has dropped any that a repair touches.
func toWholeWindows(p *plan.Plan, want pull.Want, historyEnd int64) pull.Want {
	windows := pane.Grid{window}.Snap(pane.Span{From: want.Span.From, To: min(want.Span.To+window-1, historyEnd)})
	want.Span = pane.Set(want.Span, p.Summary(want.Key).Grid.Snap(windows)).Hull()
	return want
}

func (s *shard) mayWiden(p *plan.Plan) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.tooWide[nameOf(p)]) >= narrowFor
}

func (s *shard) noteTooWide(p *plan.Plan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tooWide[nameOf(p)] = time.Now()
}

// wantsOfClass returns the panes at some times of those selected summaries of a class that agents evaluate.
func wantsOfClass(p *plan.Plan, selected plan.Selection, class pull.Class, times pane.Spans) (wants []pull.Want) {
	for n := range selected.All() {
		s := p.Summaries[n]
		if pull.ClassOf(s) != class || s.Twin != 0 {
			continue
		}
		for _, span := range times {
			if snapped := s.Grid.Snap(span); !snapped.Empty() {
				wants = append(wants, pull.Want{Key: s.Key, Span: snapped})
			}
		}
	}
	return wants
}
