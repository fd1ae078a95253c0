package catalog

import (
	"context"
	"reflect"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// plansOf returns the plans that a catalog has in use, and fetches those that are not held.
func (f *Follower) plansOf(ctx context.Context, catalog *plan.Catalog, held map[uint64]*plan.Plan) (map[uint64]*plan.Plan, error) {
	plans := map[uint64]*plan.Plan{}
	inUse := catalog.InUse()
	for _, g := range catalog.Generations {
		if !slices.Contains(inUse, g.Number) {
			continue
		}
		p := held[g.Number]
		if p == nil || p.ID != g.ID || !f.fetched.Load() {
			fetched, err := ask(ctx, f, controlapi.Plan, controlapi.PlanRequest{Generation: g.Number, ID: g.ID})
			if err != nil {
				return nil, err
			}
			// Queries take another pointer for another generation, and would start again.
			if !reflect.DeepEqual(fetched, p) {
				p = fetched
			}
		}
		plans[g.Number] = p
	}
	return plans, nil
}
