package catalog

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// kept is the owners' installs by ID, with the history of the catalog that last had them.
type kept struct {
	Installs map[uint64]controlapi.Kept
	Store    objectlog.StoreID
	Gap      string
}

// Owned returns what an owner has installed. Only engines have that, from a moment after their catalog lists it.
func (s State) Owned(owner plan.Owner) (*controlapi.Owned, error) {
	if owner.Install.ID == 0 {
		return &controlapi.Owned{}, nil
	}
	install, found := s.Kept.Installs[owner.Install.ID]
	if !found {
		return nil, fmt.Errorf("the last install of the owner %q has not reached this node yet", owner.Name)
	}
	return controlapi.Decode[controlapi.Owned](install.Owned)
}

// mayHaveLost reports whether the catalog has lost records since it last had the kept installs.
func (s State) mayHaveLost() bool {
	return s.Kept.Store != s.Position.Store || s.Kept.Gap != s.Catalog.Gap
}

// installs returns the IDs of each owner's last and lost install.
func (s State) installs() (ids []uint64) {
	for _, o := range s.Catalog.Owners {
		ids = append(ids, o.Install.ID, o.Lost.ID)
	}
	return slices.DeleteFunc(ids, func(id uint64) bool { return id == 0 })
}

// keepQueries has the copy keep what each owner installed last. Nobody else has that if the raw store is
// restored, so what the catalog has lost is replaced only once a controller has been offered it.
func (f *Follower) keepQueries(ctx context.Context) error {
	if !f.keeping.CompareAndSwap(false, true) {
		return nil
	}
	defer f.keeping.Store(false)
	state := f.State()
	for state.mayHaveLost() {
		err := f.offer(ctx, state)
		if err != nil {
			return err
		}
		f.setKept(kept{state.Kept.Installs, state.Position.Store, state.Catalog.Gap})
		state = f.State()
	}
	return f.fetchInstalls(ctx, state)
}

// offer hands back the installs that a copy does not list, and returns once the copy shows what was taken.
func (f *Follower) offer(ctx context.Context, state State) error {
	var unlisted []controlapi.Kept
	listed := state.installs()
	for _, id := range slices.Sorted(maps.Keys(state.Kept.Installs)) {
		if !slices.Contains(listed, id) {
			unlisted = append(unlisted, state.Kept.Installs[id])
		}
	}
	if len(unlisted) == 0 {
		return nil
	}
	_, err := ask(ctx, f, controlapi.Offer, unlisted)
	if err != nil {
		return err
	}
	_, err = f.refresh(ctx, true)
	return err
}

// fetchInstalls keeps those that a copy lists. It drops others only once it has them all.
func (f *Follower) fetchInstalls(ctx context.Context, state State) error {
	listed, next := state.installs(), state.Kept
	missing := slices.DeleteFunc(slices.Clone(listed), func(id uint64) bool { return next.Installs[id].Install.ID == id })
	if len(missing) == 0 && len(listed) == len(next.Installs) {
		return nil
	}
	fetched, err := ask(ctx, f, controlapi.Queries, missing)
	if err != nil {
		return err
	}
	next.Installs = map[uint64]controlapi.Kept{}
	for id, install := range state.Kept.Installs {
		if len(fetched) < len(missing) || slices.Contains(listed, id) {
			next.Installs[id] = install
		}
	}
	for _, install := range fetched {
		next.Installs[install.Install.ID] = install
	}
	f.setKept(next)
	return nil
}

func (f *Follower) setKept(k kept) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.state.Kept, f.unsaved = k, true
}
