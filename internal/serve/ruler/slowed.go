package ruler

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
)

// SlowedAlerts returns the sorted names of the alerts in some groups that can page later than in Prometheus though
// no host that they are about is late, or whose subject is that samples are missing. The patience is the engines'.
func SlowedAlerts(groups []plan.RuleGroup, patience time.Duration, sourceLabels plan.SourceLabels) (names []string) {
	defined, _ := define(plan.DefaultOwner, rulegroup.Revise(nil, groups, 0), time.Time{}, Settings{Interval: time.Minute}, 0) // An install reports bad groups.
	for _, d := range link(defined) {
		for _, s := range d.specs {
			own, _ := rulegroup.PatienceOf(s.Annotations, patience)
			if s.Alert == "" || d.once[s.id] || own == 0 {
				continue
			}
			readsManyHosts := func(f feed) bool { return !f.isRecorded && !f.isOfOneHost(sourceLabels) }
			if slices.ContainsFunc(d.feeds[s.id], readsManyHosts) || noticesAbsenceWithin(s.expr, own-time.Duration(s.For)) {
				names = append(names, s.Alert)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// isOfOneHost reports whether each alert depends on the series of only one host.
func (f feed) isOfOneHost(sourceLabels plan.SourceLabels) bool {
	namesOne := func(m *labels.Matcher) bool {
		return m.Type == labels.MatchEqual && slices.Contains(sourceLabels, m.Name)
	}
	return slices.ContainsFunc(sourceLabels, f.carried.Has) || slices.ContainsFunc(f.selector, namesOne)
}

// noticesAbsenceWithin reports whether an expression can come to hold because a series has had no sample for less than some time.
func noticesAbsenceWithin(expr parser.Expr, limit time.Duration) (notices bool) {
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		if _, isSelector := node.(*parser.VectorSelector); !isSelector {
			return nil
		}
		window, isNegated := dialect.Lookback, false
		for i, outer := range path {
			switch n := outer.(type) {
			case *parser.MatrixSelector:
				window = n.Range
			case *parser.Call:
				isNegated = isNegated || n.Func.Name == "absent" || n.Func.Name == "absent_over_time"
			case *parser.BinaryExpr:
				inner := append(path[i+1:len(path):len(path)], node)[0]
				isNegated = isNegated || n.Op == parser.LUNLESS && inner == n.RHS
			}
		}
		notices = notices || isNegated && window < limit
		return nil
	})
	return notices
}
