package ruler

import (
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// stretch is the open times that one version of an alerting rule covers. An edit leaves the times before it to the
// earlier version, so it neither pages for the past nor loses a page that is waiting.
type stretch struct {
	output
	span pane.Span
}

func (s stretch) periods() periods {
	return periods{time.Duration(s.spec.For), time.Duration(s.spec.KeepFiringFor)}
}

// stretchesOf returns those in a span, the oldest first. The last is the present version's, and has the span's end.
func (g *group) stretchesOf(s *spec, span pane.Span) []stretch {
	first := min(g.ruler.firstTime(g.definition, s).UnixMilli(), span.To)
	all := []stretch{{output{g.definition, s}, pane.Span{From: max(span.From, first), To: span.To}}}
	for next := all[0].output; span.From < all[0].span.From; {
		earlier, exists := next.predecessor()
		if !exists || earlier.group.once[s.id] {
			break
		}
		own := pane.Span{From: g.ruler.firstTime(earlier.group, earlier.spec).UnixMilli(), To: min(earlier.spec.times.To, all[0].span.From-1)}
		own = own.Intersect(span)
		if len(earlier.group.times(own)) > 0 {
			all = slices.Insert(all, 0, stretch{earlier, own})
		}
		next = earlier
	}
	return all
}

// predecessor returns the version of a rule that was replaced by this one.
func (o output) predecessor() (_ output, exists bool) {
	for _, d := range o.group.lineage.versions {
		i := slices.IndexFunc(d.specs, func(s *spec) bool { return s.id == o.spec.id })
		if i >= 0 && d.hasEnded() && d.installed.Until == o.group.installed.Since && d.installed.Since < d.installed.Until {
			return output{d, d.specs[i]}, true
		}
	}
	return output{}, false
}
