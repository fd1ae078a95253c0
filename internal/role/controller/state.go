package controller

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/role/controller/store"
)

const (
	// storeTimeout bounds a read or a commit. It is long enough to sit out an election.
	storeTimeout = 4 * time.Second
	retryAfter   = 50 * time.Millisecond
)

var (
	errJoining   = wire.Errorf(wire.Unavailable, "this controller replica has not joined the others; a majority must run, and all of them at the first start")
	errUnchecked = wire.Errorf(wire.Unavailable, "this controller replica has not yet checked its catalog against the raw store")
)

// replicaState is this replica's copy of the store.
type replicaState struct {
	mu sync.RWMutex
	// state is nil while the store is not followed.
	state *rules.State
	// doubt is why state must not be served. It is nil once state is known to be no older than the raw store.
	doubt error
	// changed is closed and replaced whenever state or doubt changes.
	changed chan struct{}
}

func (r *replicaState) update(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
	close(r.changed)
	r.changed = make(chan struct{})
}

// peek calls f with the copy as it is, which may be behind the store.
func (r *replicaState) peek(f func(*rules.State)) error {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.state == nil {
		return errJoining
	}
	f(r.state)
	return nil
}

// trouble says why the copy must not be served.
func (r *replicaState) trouble() error {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.troubleLocked()
}

func (r *replicaState) troubleLocked() error {
	if r.state == nil {
		return errJoining
	}
	return r.doubt
}

// await waits until unmet, called under the lock, returns nil. Otherwise it returns the last thing unmet said,
// at once if that is wire.NotReady.
func (r *replicaState) await(ctx context.Context, unmet func() error) error {
	for {
		r.mu.RLock()
		err, changed := unmet(), r.changed
		r.mu.RUnlock()
		if err == nil || wire.Is(err, wire.NotReady) {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return err
		}
	}
}

func (r *replicaState) awaitRevision(ctx context.Context, revision int64) error {
	return r.await(ctx, func() error {
		if r.state == nil || r.state.Revision() < revision {
			return errJoining
		}
		return nil
	})
}

// follow keeps the copy up to date. It fails only on a record that this version cannot read.
func (c *controller) follow(ctx context.Context) error {
	for {
		var unreadable error
		state := rules.NewState()
		err := c.store.Follow(ctx, func(u store.Update) error {
			c.replica.update(func() {
				if c.replica.state == nil {
					c.replica.state, c.replica.doubt = state, errUnchecked
				}
				if unreadable = state.Apply(u); unreadable != nil {
					c.replica.state = nil
				}
			})
			return unreadable
		})
		c.replica.update(func() { c.replica.state = nil })
		if unreadable != nil && !errors.Is(unreadable, store.ErrDamaged) {
			return unreadable
		}
		c.warn(ctx, "Lost the catalog's store", err)
		if !await.Sleep(ctx, retryAfter) {
			return ctx.Err()
		}
	}
}

// catchUp returns once the copy holds every commit that was made before the call.
func (c *controller) catchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if err := c.replica.awaitRevision(ctx, 0); err != nil {
		return err
	}
	for {
		revision, err := c.store.Revision(ctx)
		if err == nil {
			return c.replica.awaitRevision(ctx, revision)
		}
		if !await.Sleep(ctx, retryAfter) {
			return wire.Errorf(wire.Unavailable, "controller %s cannot reach a majority of the replicas: %v", c.node.ID, err)
		}
	}
}

// sync is catchUp for a copy that may be served.
func (c *controller) sync(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if err := c.replica.await(ctx, c.replica.troubleLocked); err != nil {
		return err
	}
	return c.catchUp(ctx)
}

// read is a linearizable read.
func (c *controller) read(ctx context.Context, f func(*rules.State) error) error {
	if err := c.sync(ctx); err != nil {
		return err
	}
	c.replica.mu.RLock()
	defer c.replica.mu.RUnlock()
	if err := c.replica.troubleLocked(); err != nil {
		return err
	}
	return f(c.replica.state)
}
