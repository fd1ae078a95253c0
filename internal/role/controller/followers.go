package controller

import (
	"context"
	"sync"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// ownCluster is a wire.Server that refuses the nodes of another cluster.
type ownCluster struct{ *controller }

func (o ownCluster) Serve(method string, handler wire.Handler) {
	o.node.Peers.Serve(method, func(ctx context.Context, request []byte) ([]byte, error) {
		own, theirs := string(o.store.StoreID()), wire.CallerStore(ctx)
		if own != "" && theirs != "" && theirs != own {
			return nil, wire.Errorf(wire.OtherStore, "the controller %s belongs to another cluster: its raw store is %s, and its caller's is %.100s; "+
				"check --controllers and --raw-url, or give the nodes --replace-store=%s if theirs is gone for good", o.self.ID, own, theirs, own)
		}
		return handler(ctx, request)
	})
}

// catalog answers a poll that finds nothing new from memory. It gives a follower another catalog only after the log
// has judged the follower's position, and then from a read. So a follower never goes back, except across a gap.
func (c *controller) catalog(ctx context.Context, r controlapi.CatalogRequest) (controlapi.CatalogReply, error) {
	if c.store.StoreID() == "" {
		return controlapi.CatalogReply{}, errNoStore
	}
	state, err := c.stateFor(ctx, r)
	if err != nil {
		return controlapi.CatalogReply{}, err
	}
	if !isOwn(state) {
		return controlapi.CatalogReply{}, errNoLeader
	}
	reply := controlapi.CatalogReply{Position: state.Published(), Clock: now()}
	if r.Have != state.Published() {
		reply.Catalog = state.Catalog()
	}
	return reply, nil
}

func (c *controller) stateFor(ctx context.Context, r controlapi.CatalogRequest) (*rules.State, error) {
	state, trouble := c.catalogCopy.current(), c.catalogCopy.checkFresh()
	switch {
	case r.Current:
	case r.Have.IsZero() && isOwn(state): // Any copy is better than none, as while the store is down.
		return state, nil
	case trouble != nil || r.Have == state.Published():
		return state, trouble
	}
	if r.Have != state.Published() && r.Have.Store == c.store.StoreID() {
		err := c.confirmPosition(ctx, r.Have)
		if err != nil {
			return nil, err
		}
	}
	return c.catalogCopy.read(ctx)
}

// confirmPosition returns once the log contains a position, or has a gap for it, or can say nothing of it.
func (c *controller) confirmPosition(ctx context.Context, position objectlog.Position) error {
	ctx, cancel := c.store.WithTimeout(ctx, storeTimeout)
	defer cancel()
	_, err := c.store.Confirm(ctx, objectlog.Catalog, storeapi.ConfirmRequest{Positions: []objectlog.Position{position}})
	if err != nil {
		return storeError(err)
	}
	return nil
}

// stateWith returns a copy that has a generation.
func (c *controller) stateWith(ctx context.Context, r controlapi.PlanRequest) (*rules.State, error) {
	has := func(s *rules.State) bool {
		g, listed := s.Catalog().Numbered(r.Generation)
		return listed && g.ID == r.ID
	}
	state := c.catalogCopy.current()
	if has(state) {
		return state, nil
	}
	state, err := c.catalogCopy.read(ctx)
	if err != nil {
		return nil, err
	}
	if !has(state) {
		return nil, wire.Errorf(wire.UnknownPlan, "that generation %d is not in the catalog", r.Generation)
	}
	return state, nil
}

func (c *controller) plan(ctx context.Context, r controlapi.PlanRequest) ([]byte, error) {
	state, err := c.stateWith(ctx, r)
	if err != nil {
		return nil, err
	}
	return c.encodedPlans.of(state, r)
}

// encodedPlans has the plans that nodes have asked for, as their replies. All nodes ask for a new one within a second.
type encodedPlans struct {
	mu     sync.Mutex
	byName map[controlapi.PlanRequest]func() ([]byte, error)
}

// of returns the plan of a generation that a state has. It lets go of the others that are no longer in use.
func (e *encodedPlans) of(state *rules.State, name controlapi.PlanRequest) ([]byte, error) {
	e.mu.Lock()
	encode := e.byName[name]
	if encode == nil {
		encode = sync.OnceValues(func() ([]byte, error) { return wire.Marshal(state.Installed(name.Generation).Plan) })
		kept := map[controlapi.PlanRequest]func() ([]byte, error){name: encode}
		for other, encoded := range e.byName {
			if g, _ := state.Catalog().Numbered(other.Generation); g.Held() && g.ID == other.ID {
				kept[other] = encoded
			}
		}
		e.byName = kept
	}
	e.mu.Unlock()
	return encode()
}

func (c *controller) queries(ctx context.Context, ids []uint64) ([]controlapi.Kept, error) {
	state, err := c.catalogCopy.read(ctx)
	if err != nil {
		return nil, err
	}
	return state.Kept(ids)
}

func (c *controller) takeBack(ctx context.Context, kept []controlapi.Kept) (wire.Empty, error) {
	return wire.Empty{}, c.change(ctx, func(ch *rules.Change) error { return ch.TakeBack(kept) })
}
