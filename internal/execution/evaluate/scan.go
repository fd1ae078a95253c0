package evaluate

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// scanSlack is how much time is always worth reading in vain, to save a read.
const scanSlack = 10 * 60_000

// scan is one read that serves several tasks.
type scan struct {
	span pane.Span
	// byName has the tasks of each metric, or only those whose selector allows several.
	byName map[string][]*task
	tasks  []*task
	// shared are the matchers that all tasks have.
	shared []*labels.Matcher
}

// planScans groups tasks into few reads, none of which reads much that no task needs.
// Over the network one read takes several metrics. On disk each metric lies apart anyway.
func planScans(tasks []*task, local bool) []*scan {
	length := func(s pane.Span) int64 { return s.To - s.From }
	slices.SortStableFunc(tasks, func(a, b *task) int { return cmp.Compare(length(b.span), length(a.span)) })
	var scans []*scan
	for _, t := range tasks {
		i := slices.IndexFunc(scans, func(s *scan) bool {
			grown, sameName := length(hull(s.span, t.span)), s.byName[t.name] != nil
			if sameName && len(common(s.shared, t.rest)) == len(s.shared) { // s reads t's series already
				return grown <= length(s.span)+length(t.span)+scanSlack
			}
			return t.name != "" && (sameName || !local && s.byName[""] == nil) && grown <= 2*length(t.span)+scanSlack
		})
		if i < 0 {
			i, scans = len(scans), append(scans, &scan{span: t.span, byName: map[string][]*task{}, shared: t.rest})
		}
		s := scans[i]
		s.span, s.shared = hull(s.span, t.span), common(s.shared, t.rest)
		s.byName[t.name], s.tasks = append(s.byName[t.name], t), append(s.tasks, t)
	}
	return scans
}

func hull(a, b pane.Span) pane.Span { return pane.Span{From: min(a.From, b.From), To: max(a.To, b.To)} }

func common(a, b []*labels.Matcher) (both []*labels.Matcher) {
	for _, m := range a {
		if slices.ContainsFunc(b, func(o *labels.Matcher) bool { return o.Type == m.Type && o.Name == m.Name && o.Value == m.Value }) {
			both = append(both, m)
		}
	}
	return both
}
