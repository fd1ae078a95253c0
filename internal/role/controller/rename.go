package controller

import (
	"context"
	"reflect"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// rename gives the newest generation queries that differ from its own only in their names and order, and returns its record.
// Its plan stays as the nodes have it, since they read no names.
func (c *controller) rename(ctx context.Context, basis rules.Basis, g *rules.Installed, queries []plan.Query) (*rules.Installed, error) {
	if reflect.DeepEqual(g.Queries, queries) {
		return g, nil
	}
	report, from, err := planner.Renamed(g.Report, g.Queries, queries)
	if err != nil {
		return nil, err
	}
	outcome, err := admin.PlannedOf(report)
	if err != nil {
		return nil, err
	}
	record := *g
	record.Intent, record.Readers = rules.Intent{Queries: queries, Grown: map[int]rules.Growth{}}, readers(report)
	record.Report, record.Text = outcome.Report, outcome.Text
	for i, was := range from {
		if growth, grown := g.Grown[was]; grown {
			record.Grown[i] = growth
		}
	}
	return &record, c.change(ctx, size{records: batchRecords}, func(ch *rules.Change) error { return ch.Rename(basis, &record) })
}
