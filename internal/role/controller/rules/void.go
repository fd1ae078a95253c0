package rules

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// maxGeneration is above any number that a node can rightly state, and leaves room for all that follow.
const maxGeneration = 1 << 48

// void applies a gap. The lost records may have retired or moved any generation, and nodes have then dropped its panes.
func (c *Change) void(gap objectlog.Gap) {
	catalog := &c.head.Catalog
	catalog.Gap, catalog.Restage = gap.ID, c.Basis(plan.Large).Newest()
	c.voidGenerations()
	c.review()
	c.Resign()
}

// voidGenerations makes every active and staged generation void.
func (c *Change) voidGenerations() {
	c.head.Catalog.Placements = nil
	for _, track := range plan.Tracks {
		basis := c.Basis(track)
		c.setState(basis.Active, plan.Void)
		c.setState(basis.Staged, plan.Void)
		c.markPartial(track, 0, 0)
	}
}

// history changes whenever the catalog may have lost an install.
func (s *State) history() string { return string(s.Position().Store) + "/" + s.Catalog().Gap }

// carry applies an upgrade's record.
func (c *Change) carry(old carried) error {
	inUse := len(c.Catalog().Generations) > 0
	present := c.Catalog().Owner(plan.DefaultOwner)
	isOvertaken := inUse
	if old.Joins {
		isOvertaken = present.Install.ID != 0 || present.Lost.ID != 0
	}
	if isOvertaken {
		return nil
	}
	position, err := controlapi.Encode(c.position)
	if err != nil {
		return err
	}
	id := xxhash.Sum64(position) | 1 // All controllers must come to the same.
	err = c.record(plan.DefaultOwner, id, NewWanted(controlapi.Owned{Queries: old.Queries}))
	// The record is in the log already, so refusing it for a limit would stop every controller.
	if err != nil && !wire.Is(err, wire.TooLarge) {
		return err
	}
	owner := c.Catalog().Owner(plan.DefaultOwner)
	if owner.Install.ID != id { // There are too many owners.
		return nil
	}
	number := max(1, min(old.LastGeneration, maxGeneration))
	if inUse {
		c.voidGenerations()
		number = max(number, c.Next())
	}
	owner.Active = true
	g := plan.Generation{Number: number, Reason: "installed before the upgrade", Installed: c.now}
	err = cmp.Or(c.setOwner(owner), c.addVoid(g, map[string]uint64{owner.Name: id}))
	c.head.Catalog.Restage, c.published = g.Number, c.position
	c.review()
	return err
}

// addVoid lists a generation of which only some installs are known.
func (c *Change) addVoid(g plan.Generation, installs map[string]uint64) error {
	err := c.put(&Installed{Plan: &plan.Plan{Generation: g.Number, ID: g.ID}, Intent: Intent{Scope: Scope{Installs: installs}}})
	if err != nil {
		return err
	}
	g.State = plan.Void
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

// Kept returns those of some installs that are an owner's last or lost one, for an engine to keep.
func (s *State) Kept(ids []uint64) (all []controlapi.Kept, _ error) {
	newest, _ := s.Catalog().Numbered(s.head.LastGeneration)
	for _, o := range s.Catalog().Owners {
		for _, install := range []plan.Install{o.Install, o.Lost} {
			if install.ID == 0 || !slices.Contains(ids, install.ID) {
				continue
			}
			kept := controlapi.Kept{Owner: o.Name, Install: install, Generation: cmp.Or(s.generationWith(o.Name, install.ID), newest)}
			w := s.Wanted(install.ID)
			var err error
			kept.Owned, err = controlapi.Encode(w.Owned)
			if err == nil && w.RuleVersions != nil {
				kept.RuleVersions, err = controlapi.Encode(w.RuleVersions)
			}
			if err != nil {
				return nil, err
			}
			all = append(all, kept)
		}
	}
	return all, nil
}

// TakeBack lists the installs that the log has lost as a void generation, so that a rollback can return to them.
func (c *Change) TakeBack(offered []controlapi.Kept) error {
	var newest plan.Generation
	installs := map[string]uint64{}
	for _, kept := range offered {
		owned, err := controlapi.Decode[controlapi.Owned](kept.Owned)
		versions, versionsErr := kept.Versions()
		if err != nil || versionsErr != nil || kept.Generation.Number > maxGeneration || kept.Install.ID == 0 || plan.CheckOwner(kept.Owner) != nil {
			return wire.Errorf(wire.Invalid, "the queries of generation %d cannot be read", kept.Generation.Number)
		}
		owner, w := c.Catalog().Owner(kept.Owner), NewWanted(*owned)
		if !c.misses(owner, kept.Install, &w) {
			continue
		}
		w.RuleVersions = versions
		owner.Lost, installs[owner.Name] = kept.Install, kept.Install.ID
		_, err = c.installs.put(kept.Install.ID, &w)
		err = cmp.Or(err, c.setOwner(owner))
		if err != nil {
			return err
		}
		if kept.Generation.Number >= newest.Number {
			newest = kept.Generation
		}
	}
	if len(installs) == 0 {
		return nil
	}
	g := plan.Generation{Number: newest.Number, ID: newest.ID, Installed: newest.Installed, Reason: "lost by the raw store, and kept by an engine"}
	if g.Number == 0 || c.Installed(g.Number) != nil { // The install had built nothing, or the number has been used again.
		g.Number, g.ID = c.Next(), 0
	}
	c.head.Catalog.Lost = max(c.head.Catalog.Lost, g.Number)
	return c.addVoid(g, installs)
}

// misses reports whether an install came after all that the catalog has of its owner, and makes a difference.
// One that the owner has made since the loss is later than any that was lost, whatever the clocks say.
func (s *State) misses(owner plan.Owner, install plan.Install, w *Wanted) bool {
	last := s.Wanted(owner.Install.ID)
	later := last.History != s.history() && install.Time > max(owner.Install.Time, owner.Lost.Time)
	return later && s.installs[install.ID].value == nil && !last.sameEffect(w)
}

// Lost returns a generation that the log had lost and an engine has handed back, or 0 if its owners have all installed since.
func (s *State) Lost() uint64 { return s.head.Catalog.Lost }
