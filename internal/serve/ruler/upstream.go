package ruler

import (
	"context"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// mendUpstream mends the recording rules that a rule reads, whichever engines run them.
func (g *group) mendUpstream(ctx context.Context, s *spec, span pane.Span) error {
	for _, w := range g.upstream[s.id] {
		span.From -= w.group.interval.Milliseconds()
	}
	for _, w := range g.upstream[s.id] {
		if w.spec.Record == "" || w.group.once[w.spec.id] {
			continue
		}
		own := span.Intersect(pane.Span{From: g.ruler.firstTime(w.group, w.spec).UnixMilli(), To: g.ruler.env.Now().Add(-w.group.settle).UnixMilli()})
		if own.Empty() {
			continue
		}
		m, err := g.ruler.beginMend(ctx, w.group, w.spec, own)
		if err == nil {
			err = m.evaluate(ctx, g.ruler.env.Now())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
