package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

// controllerFirst is how long a starting node waits for a controller before it turns to the catalog's log.
const controllerFirst = time.Second

// ReplaceRetired makes sure that a copy from the disk has no generation in use that the cluster has given up.
// If it has one, and no controller answers, it takes the generations and their places from the catalog's log. It reports whether that was done.
//
// A copy whose generations are all in use stays, however old. A node that is cut off from the controllers would
// otherwise learn that its work has gone to nodes which it may not reach either.
func (f *Follower) ReplaceRetired(ctx context.Context) (bool, error) {
	if f.fetched.Load() {
		return false, nil
	}
	old := f.State()
	_, err := within(ctx, controllerFirst, func() (int64, error) { return f.refresh(ctx, false) })
	if err == nil || f.fetched.Load() {
		return false, nil
	}
	ctx, cancel := f.store.WithTimeout(ctx, callTimeout)
	defer cancel()
	changes, err := f.store.FollowCatalog(ctx, old.Position, 0)
	if err != nil || sameRollout(old.Catalog, changes) {
		return false, err
	}
	logged, err := readLog(changes)
	if err != nil || logged.catalog == nil || !hasGivenUpAny(logged.catalog, old.Plans) {
		return false, err
	}
	plans, err := logged.plans(old.Plans)
	if err != nil {
		return false, err
	}
	// The installs stay, so that their rules go on. So does the position, by which a controller will send the rest.
	next := *old.Catalog
	next.Generations, next.Placements = logged.catalog.Generations, logged.catalog.Placements
	next.Shards, next.Nodes = logged.catalog.Shards, logged.catalog.Nodes
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.replace(old, &next, old.Position, plans), nil
}

func hasGivenUpAny(catalog *plan.Catalog, plans map[uint64]*plan.Plan) bool {
	inUse := catalog.InUse()
	for number, p := range plans {
		if g, _ := catalog.Numbered(number); g.ID != p.ID || !slices.Contains(inUse, number) {
			return true
		}
	}
	return false
}

// loggedCatalog is what a controller would make of some records of the catalog's log.
type loggedCatalog struct {
	// catalog is nil if they have none.
	catalog *plan.Catalog
	// installed has the encoded records of the generations that they add or change.
	installed map[uint64][]byte
}

// logRecord has the fields that a node needs of those in docs/formats/catalog.md.
type logRecord struct {
	Head      *struct{ Catalog plan.Catalog }
	Installed map[uint64][]byte
	Carried   *struct{}
}

var errNeedsController = errors.New("the catalog has been restored or upgraded, and only a controller can say what is left of it")

func readLog(changes storeapi.CatalogChanges) (loggedCatalog, error) {
	logged, entries := loggedCatalog{installed: map[uint64][]byte{}}, changes.Records
	if changes.Snapshot != nil {
		entries = append([]storeapi.CatalogRecord{*changes.Snapshot}, entries...)
	}
	for _, entry := range entries {
		if entry.Gap != nil {
			return logged, errNeedsController
		}
		_, body, err := controlapi.OpenRecord(entry.Data)
		if err != nil {
			return logged, err
		}
		r, err := controlapi.Decode[logRecord](body)
		if err != nil {
			return logged, err
		}
		if r.Carried != nil {
			return logged, errNeedsController
		}
		if r.Head != nil {
			logged.catalog = &r.Head.Catalog
		}
		maps.Copy(logged.installed, r.Installed)
	}
	return logged, nil
}

// plans returns those of the generations in use. The ones that are held keep their pointers.
func (l loggedCatalog) plans(held map[uint64]*plan.Plan) (map[uint64]*plan.Plan, error) {
	plans := map[uint64]*plan.Plan{}
	for _, number := range l.catalog.InUse() {
		g, _ := l.catalog.Numbered(number)
		if p := held[number]; p != nil && p.ID == g.ID {
			plans[number] = p
			continue
		}
		installed, err := controlapi.Decode[struct{ Plan *plan.Plan }](l.installed[number])
		if err != nil {
			return nil, fmt.Errorf("reading generation %d: %w", number, err)
		}
		if installed.Plan == nil || installed.Plan.ID != g.ID {
			return nil, fmt.Errorf("the catalog's log lacks the plan of generation %d", number)
		}
		plans[number] = installed.Plan
	}
	return plans, nil
}
