package controller

import (
	"fmt"
	"slices"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// predicted returns what a report expects one copy of each summary to take on the engines.
func predicted(report *planner.Report) []rules.Prediction {
	all := make([]rules.Prediction, len(report.Summaries))
	for _, q := range report.Queries {
		for _, op := range q.Operators {
			if op.Tier == plan.Engine {
				all[op.Summary] = rules.Prediction{Memory: op.Bytes, Disk: op.Disk}
			}
		}
	}
	return all
}

func listSummaries(status *admin.Status, catalog *plan.Catalog, g *rules.Installed, assessment rules.Assessment) {
	for i, state := range assessment.Summaries {
		s := g.Plan.Summaries[i]
		row := admin.Summary{
			Generation: g.Plan.Generation, Number: i, Text: fmt.Sprintf("%.200s", fragment.Describe(s.Kind, s.Grouping, s.K, s.Input)),
			Partitions: max(s.Partitions, 1), Progress: state.Progress, Real: admin.Figures{Memory: state.Bytes, Disk: state.Disk},
		}
		for _, held := range s.Held() {
			row.Holders = append(row.Holders, catalog.Holders(held)...)
		}
		slices.Sort(row.Holders)
		row.Holders = slices.Compact(row.Holders)
		if i < len(g.Predicted) {
			row.Predicted = admin.Figures(g.Predicted[i])
		}
		status.Summaries = append(status.Summaries, row)
	}
}
