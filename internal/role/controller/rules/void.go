package rules

import (
	"cmp"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// maxGeneration is above any number that a node can rightly state, and leaves room for all that follow.
const maxGeneration = 1 << 48

// void applies a gap. The lost records may have retired or moved any generation, and nodes have then dropped its panes.
func (c *Change) void(gap objectlog.Gap) {
	catalog := &c.head.Catalog
	basis := c.Basis()
	catalog.Gap, catalog.Restage, catalog.Placements = gap.ID, basis.Wanted(), nil
	c.setState(basis.Active, plan.Void)
	c.setState(basis.Staged, plan.Void)
	c.markPartial(0, 0)
	c.Resign()
}

// carry applies an upgrade's record.
func (c *Change) carry(old carried) error {
	if len(c.Catalog().Generations) > 0 {
		return nil
	}
	number := max(1, min(old.LastGeneration, maxGeneration))
	err := c.addVoid(plan.Generation{Number: number, Reason: "installed before the upgrade", Installed: c.now}, old.Queries)
	c.head.Catalog.Restage, c.published = number, c.position
	return err
}

// addVoid lists a generation of which only the queries are known.
func (c *Change) addVoid(g plan.Generation, queries []plan.Query) error {
	err := c.put(&Installed{Plan: &plan.Plan{Generation: g.Number, ID: g.ID}, Intent: Intent{Queries: queries}})
	if err != nil {
		return err
	}
	g.State, g.Digest = plan.Void, digestOf(queries)
	catalog := &c.head.Catalog
	catalog.Generations = append(catalog.Generations, g)
	slices.SortFunc(catalog.Generations, func(a, b plan.Generation) int { return cmp.Compare(a.Number, b.Number) })
	c.NumberPast(g.Number)
	return nil
}

// NumberPast has later generations follow a number that some node has heard of.
func (c *Change) NumberPast(number uint64) {
	c.head.LastGeneration = max(c.head.LastGeneration, number)
}

// Kept returns the queries of a generation in the catalog, for an engine to keep.
func (s *State) Kept(number uint64) (controlapi.Kept, error) {
	g, _ := s.Catalog().Numbered(number)
	queries, err := encode(s.Installed(number).Queries)
	return controlapi.Kept{Generation: g, Queries: queries}, err
}

// TakeBack lists a generation that the log has lost, so that a rollback can return to it.
// It does nothing if the catalog has it, has dropped it for its age, or wants the same summaries anyway.
func (c *Change) TakeBack(kept controlapi.Kept) error {
	queries, err := decode[[]plan.Query](kept.Queries)
	if err != nil || kept.Generation.Number > maxGeneration {
		return wire.Errorf(wire.Invalid, "the queries of generation %d cannot be read", kept.Generation.Number)
	}
	g := plan.Generation{Number: kept.Generation.Number, ID: kept.Generation.ID, Installed: kept.Generation.Installed}
	listed := slices.ContainsFunc(c.Catalog().Generations, func(other plan.Generation) bool { return other.ID == g.ID })
	if listed || g.Number <= c.head.Pruned || c.Installed(c.Basis().Wanted()).Serves(*queries) {
		return nil
	}
	g.Reason = "lost by the raw store, and kept by an engine"
	if c.Installed(g.Number) != nil { // The number has been used again.
		g.Number = c.head.LastGeneration + 1
	}
	err = c.addVoid(g, *queries)
	if err != nil {
		return err
	}
	c.head.Catalog.Lost = max(c.head.Catalog.Lost, g.Number)
	c.prune()
	return nil
}

// Lost returns a generation that the log had lost and an engine has handed back, or 0 if a user has installed any since.
func (s *State) Lost() uint64 { return s.head.Catalog.Lost }
