package planner

import (
	"maps"
	"slices"

	prommodel "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
)

// Unseen returns the metrics of which measuring the candidates found no series.
// A misspelt name is otherwise planned, and answers with nothing.
// It leaves out those that the queries record, which have no series until the rules run.
func Unseen(queries []plan.Query, candidates []*plan.Summary, sizes []summary.Size) []string {
	seen := map[string]bool{}
	for i, s := range candidates[:min(len(candidates), len(sizes))] {
		expr, err := dialect.Parse(s.Input)
		if err != nil {
			continue
		}
		for _, matchers := range parser.ExtractSelectors(expr) {
			for _, m := range matchers {
				if m.Name == prommodel.MetricNameLabel && m.Type == labels.MatchEqual {
					seen[m.Value] = seen[m.Value] || sizes[i].Series > 0
				}
			}
		}
	}
	for _, q := range queries {
		delete(seen, q.Records)
	}
	maps.DeleteFunc(seen, func(_ string, found bool) bool { return found })
	return slices.Sorted(maps.Keys(seen))
}
