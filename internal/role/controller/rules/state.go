// Package rules is the controller's state, and the rules by which it changes. It has no I/O, clock or lock.
//
// The state is built from the records of the catalog's log, and changes only by a new record. Start reading at [State] and
// [State.Apply], in state.go. Then read [State.Propose], in change.go: it runs an edit on a [Change], and returns the record
// for the controller to append. The edits are methods of Change, in files by subject:
//
//   - nodes.go registers, drains and removes nodes, and assign.go gives shards their aggregators.
//   - generations.go stages and activates generations, and placement.go moves their summaries between engines.
//   - owners.go keeps the installs of each owner.
//
// [Assess], in readiness.go, tells from the engines' reports how far each summary is, and [Verdicts] whether a generation is ready.
package rules

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// State is what the catalog's log has built up to one position. It is immutable, and the zero value is that of an empty log.
type State struct {
	head head
	// generations has a record for each generation of the catalog.
	// Those that will not serve again are kept only as their bytes, and an outline.
	generations records[Installed]
	outlines    map[uint64]Outline
	// installs has a record for each install that an owner or a generation names, by its ID.
	installs records[Wanted]
	// position is that of the last record, published that of the last to change the catalog, and beat that of the leader's last.
	position, published, beat objectlog.Position
	applied                   Tail
}

// Tail measures some records.
type Tail struct{ Records, Bytes int }

// Apply returns the state after some changes of the log.
func (s *State) Apply(changes storeapi.CatalogChanges) (*State, error) {
	if changes.Snapshot == nil && len(changes.Records) == 0 {
		return s, nil
	}
	next := s.draft()
	if changes.Snapshot != nil {
		next = new(State).draft()
		err := next.apply(*changes.Snapshot)
		if err != nil {
			return nil, fmt.Errorf("the catalog's snapshot: %w", err)
		}
		next.applied = Tail{}
	}
	for _, r := range changes.Records {
		err := next.apply(r)
		if err != nil {
			return nil, fmt.Errorf("record %d of the catalog's log: %w", r.Position.Seq, err)
		}
	}
	return next.State, nil
}

// draft returns a copy of s that can be edited.
func (s *State) draft() *Change {
	copied := *s
	catalog := &copied.head.Catalog
	catalog.Generations = slices.Clone(catalog.Generations)
	catalog.Owners = slices.Clone(catalog.Owners)
	catalog.Placements = slices.Clone(catalog.Placements)
	catalog.Shards = slices.Clone(catalog.Shards)
	catalog.Nodes = slices.Clone(catalog.Nodes)
	catalog.Removed = maps.Clone(catalog.Removed)
	copied.generations, copied.installs = s.generations.clone(), s.installs.clone()
	return &Change{State: &copied}
}

func (c *Change) apply(entry storeapi.CatalogRecord) error {
	c.position, c.now = entry.Position, entry.Position.Time
	c.applied = Tail{c.applied.Records + 1, c.applied.Bytes + len(entry.Data)}
	if entry.Gap != nil {
		c.void(*entry.Gap)
		c.published = entry.Position
		return nil
	}
	r, err := open(entry.Data)
	if err != nil {
		return err
	}
	if r.Carried != nil {
		return c.carry(*r.Carried)
	}
	if r.ByLeader {
		c.beat = entry.Position
	}
	if r.Published {
		c.published = entry.Position
	}
	if r.PublishedAt != nil {
		c.published = *r.PublishedAt
	}
	if r.Head != nil {
		c.head = *r.Head
	}
	err = cmp.Or(c.generations.load(r.Installed), c.installs.load(r.Wanted))
	if err != nil {
		return err
	}
	return c.matchRecords()
}

// matchRecords checks that each generation and owner of the catalog has its record, and drops those that nothing names.
func (c *Change) matchRecords() error {
	for _, o := range c.Catalog().Owners {
		for _, id := range []uint64{o.Install.ID, o.Lost.ID} {
			w := c.installs[id].value
			if id != 0 && w == nil || w != nil && len(w.Needs) != len(w.Queries) {
				return fmt.Errorf("%w: an install of %q has no record", controlapi.ErrDamaged, o.Name)
			}
		}
	}
	for _, g := range c.Catalog().Generations {
		installed := c.generations[g.Number].value
		if _, isShelved := c.outlines[g.Number]; installed == nil && !isShelved || installed != nil && installed.Plan == nil {
			return fmt.Errorf("%w: generation %d has no plan", controlapi.ErrDamaged, g.Number)
		}
	}
	c.dropUnnamed()
	c.shelve()
	return nil
}

// Snapshot returns what can stand for all records up to s.Position.
func (s *State) Snapshot() ([]byte, error) {
	r := &record{ByLeader: true, Head: &s.head, PublishedAt: &s.published, Installed: s.generations.changedSince(nil), Wanted: s.installs.changedSince(nil)}
	return seal(controlapi.RolloutOf(s.Catalog()), r)
}

// Position returns that of the last record.
func (s *State) Position() objectlog.Position { return s.position }

// Published returns the position of the record that last changed the catalog.
func (s *State) Published() objectlog.Position { return s.published }

// Beat returns a position that changes with each record that a leader writes.
func (s *State) Beat() objectlog.Position { return s.beat }

// Applied measures the records that built s, after its snapshot if it had one.
func (s *State) Applied() Tail { return s.applied }

// Catalog returns the catalog.
func (s *State) Catalog() *plan.Catalog { return &s.head.Catalog }

// Store returns the raw store of the nodes that the catalog lists. It is empty until a controller has led.
func (s *State) Store() objectlog.StoreID { return s.head.Store }

// Leader returns the controller that leads.
func (s *State) Leader() Leader { return s.head.Leader }
