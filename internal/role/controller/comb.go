package controller

import (
	"context"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

// An audit counts only a part of a large source's past. A store that does not list its direct writes gives no other sign of a
// brief one, so the turns that no audit needs go to combing such a past from end to end.

// mostCombs bounds those that wait. A fleet with more sources than that has no turn to spare.
const mostCombs = 1000

// comb is what is left to compare of one source's past.
type comb struct {
	source plan.Source
	rest   counted
	// step is how much of it one turn takes.
	step int64
}

// planCombs is for a source whose audits take a span of some length.
func (a audit) planCombs(step int64, pasts []counted) {
	if a.direct.listed.Load() || len(a.combs) >= mostCombs || slices.ContainsFunc(a.combs, func(c comb) bool { return c.source == a.source }) {
		return
	}
	for _, past := range pasts {
		if past.span.To-past.span.From > step {
			a.combs = append(a.combs, comb{a.source, past, step})
		}
	}
}

// comb compares the newest step of the comb that has waited longest.
func (a audit) comb(ctx context.Context) error {
	c := a.combs[0]
	a.combs, a.source = a.combs[1:], c.source
	if err := a.replica.peek(func(s *rules.State) { a.copy = s.CopyOf(c.source) }); err != nil || a.copy.Direct || a.copy.Name == "" {
		return err
	}
	step := pane.Span{From: max(c.rest.span.From, c.rest.span.To-c.step), To: c.rest.span.To}
	stored, err := a.count(ctx, counted{span: step, metrics: c.rest.metrics})
	if wire.Is(err, wire.TooLarge) && c.step > auditSpan/10 {
		a.combs = append(a.combs, comb{c.source, c.rest, c.step / 2})
	}
	if err != nil {
		return err
	}
	if surplus, err := a.surplus(ctx, stored); err != nil {
		return err // its next audit begins again
	} else if surplus {
		return a.takeInSurplus(ctx)
	}
	if c.rest.span.To = step.From - 1; !c.rest.span.Empty() {
		a.combs = append(a.combs, c)
	}
	return nil
}
