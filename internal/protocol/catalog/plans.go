package catalog

import (
	"cmp"
	"context"
	"reflect"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// plansOf returns the plans that a catalog has in use, and fetches those that are not held.
func (f *Follower) plansOf(ctx context.Context, catalog *plan.Catalog, held map[uint64]*plan.Plan) (map[uint64]*plan.Plan, error) {
	plans := map[uint64]*plan.Plan{}
	inUse := catalog.InUse()
	for _, g := range catalog.Generations {
		if !slices.Contains(inUse[:], g.Number) {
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

// kept is the queries of a generation, with the history of the catalog in which they were installed.
type kept struct {
	Queries controlapi.Kept
	Store   objectlog.StoreID
	Gap     string
}

// lostIn reports whether a later copy lacks the generation because records were lost, and not because it is old.
func (k *kept) lostIn(s State) bool {
	listed := slices.ContainsFunc(s.Catalog.Generations, func(g plan.Generation) bool { return g.ID == k.Queries.Generation.ID })
	return !listed && (k.Store != s.Position.Store || k.Gap != s.Catalog.Gap)
}

// keepQueries has the copy keep the queries that a user installed last. Nobody else has them if the raw store is
// restored, so those that the catalog has lost are replaced only once a controller has taken them back.
func (f *Follower) keepQueries(ctx context.Context) error {
	if !f.keeping.CompareAndSwap(false, true) {
		return nil
	}
	defer f.keeping.Store(false)
	state := f.State()
	if state.Kept != nil && state.Kept.lostIn(state) {
		_, err := ask(ctx, f, controlapi.Offer, state.Kept.Queries)
		if err != nil {
			return err
		}
		// This copy is from before the offer, so what to keep is left to the next.
		f.setKept(&kept{Queries: state.Kept.Queries, Store: state.Position.Store, Gap: state.Catalog.Gap})
		return nil
	}
	newest, installed := state.Catalog.Numbered(cmp.Or(state.Catalog.Lost, state.Catalog.Newest()))
	if !installed || state.Kept != nil && state.Kept.Queries.Generation.ID == newest.ID && state.Kept.Queries.Generation.Digest == newest.Digest {
		return nil
	}
	queries, err := ask(ctx, f, controlapi.Queries, controlapi.PlanRequest{Generation: newest.Number, ID: newest.ID})
	if err != nil {
		return err
	}
	f.setKept(&kept{Queries: queries, Store: state.Position.Store, Gap: state.Catalog.Gap})
	return nil
}

func (f *Follower) setKept(k *kept) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.state.Kept, f.unsaved = k, true
}
