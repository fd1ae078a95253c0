package collector

import (
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// A day's graph reads one pane in six. So a new generation builds its history twice: first at the coarse steps, on
// which it becomes active, and then whole. The second pass brings the coarse panes again, which costs a sixth more,
// and leaves every run of panes from one pull.

// stage says how far the rollout of a lane's generation has come.
type stage int

const (
	staged stage = iota
	partial
	whole
)

func (c *Collector) stageOf(of *generation) stage {
	switch g := c.listed(of.plan.Generation); {
	case g.State == plan.Staged:
		return staged
	case g.Partial:
		return partial
	}
	return whole
}

// firstPassSpans returns the part of span that the first pass is for: where no summary of the bundle has more than coarse panes,
// or is being pulled whole. Anywhere else, that pass would replace some of a summary's panes and not the others.
func (b *bundle) firstPassSpans(span pane.Span, stage stage) pane.Spans {
	if stage == whole || !b.strand.HasCoarse {
		return nil
	}
	bare := pane.Set(span)
	for _, l := range b.ledgers {
		bare = bare.Subtract(l.fresh)
		for _, run := range l.stale {
			bare = bare.Subtract(pane.Spans{run.Spans.Hull()})
		}
		for _, f := range l.fetches {
			if !f.coarse {
				bare = bare.Subtract(pane.Spans{f.span})
			}
		}
	}
	var trimmed []pane.Span
	for _, s := range bare {
		trimmed = append(trimmed, pull.MinutesWithin(s))
	}
	return pane.Set(trimmed...)
}

// wholeMinutes returns the minutes that some spans touch.
func wholeMinutes(spans pane.Spans) pane.Spans {
	minutes, all := pane.Grid{pane.CoarseStep}, make([]pane.Span, len(spans))
	for i, s := range spans {
		all[i] = pane.Span{From: minutes.Floor(s.From-1) + 1, To: minutes.Next(s.To - 1)}
	}
	return pane.Set(all...)
}

// coarseMinutes returns the spans that the coarse panes among some panes stand for.
func coarseMinutes(panes pane.Spans) pane.Spans {
	minutes := make([]pane.Span, len(panes))
	for i, span := range panes {
		minutes[i] = pane.Grid{pane.CoarseStep}.Snap(span)
	}
	return pane.Set(minutes...)
}

// hasCoarseStep reports whether a day's graph reads a pane of a span.
func hasCoarseStep(s pane.Span) bool { return pane.Grid{pane.CoarseStep}.Floor(s.To) >= s.From }
