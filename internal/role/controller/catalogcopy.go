package controller

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

const (
	// storeTimeout bounds a call of the raw store.
	storeTimeout = 4 * time.Second
	// followWait is how long the store may hold a call for the next record.
	followWait = time.Second
	// freshFor is how long the copy is served after the store last confirmed it.
	freshFor   = followWait + storeTimeout
	retryAfter = 100 * time.Millisecond
	// loadTimeout bounds a call that may bring the whole log.
	loadTimeout = 30 * time.Second
)

var errNoStore = wire.Errorf(wire.NotReady, "the raw store, which holds the catalog, does not answer this controller; start it, or check --raw-url")

// catalogCopy is a controller's copy of the catalog's log.
type catalogCopy struct {
	store *storeapi.Client
	// applying is held while records are decoded. A generation's may be 100 MiB then, and every node's poll asks for it at once.
	applying sync.Mutex

	mu sync.Mutex
	// state is never nil. It is that of an empty log until the store has answered.
	state *rules.State
	// heard is when the store last answered, and failure why it has not since.
	heard   time.Time
	failure error
	// changed is closed and replaced whenever state changes.
	changed chan struct{}
}

// unreadableError is a record that this release cannot apply. Retrying does not help.
type unreadableError struct{ error }

func newCatalogCopy(store *storeapi.Client) *catalogCopy {
	return &catalogCopy{store: store, state: new(rules.State), changed: make(chan struct{})}
}

// current returns the copy as it is, which may be behind the log.
func (r *catalogCopy) current() *rules.State {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.state
}

// checkFresh says why the copy may be more than a moment behind the log.
func (r *catalogCopy) checkFresh() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case !r.heard.IsZero() && time.Since(r.heard) <= freshFor+r.store.Slack():
		return nil
	case r.failure != nil:
		return storeError(r.failure)
	}
	return errNoStore
}

// storeError words a failure of the store for the controller's callers, who may try another controller.
func storeError(err error) error {
	return wire.Errorf(wire.NotReady, "the controller cannot use the raw store, which holds the catalog: %v", err)
}

// await returns once the copy meets a condition, or the context ends.
func (r *catalogCopy) await(ctx context.Context, met func(*rules.State) bool) {
	for {
		r.mu.Lock()
		state, changed := r.state, r.changed
		r.mu.Unlock()
		if met(state) {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// follow keeps the copy up to date until the context ends. It fails only on a record that this release cannot read.
func (r *catalogCopy) follow(ctx context.Context, log *slog.Logger) error {
	answers := true
	for ctx.Err() == nil {
		wait, timeout := followWait, freshFor
		if r.checkFresh() != nil {
			wait = 0
		}
		if r.current().Position().IsZero() {
			timeout = loadTimeout
		}
		err := r.fetch(ctx, wait, timeout)
		if errors.As(err, new(unreadableError)) {
			return err
		}
		if answers != (err == nil) && ctx.Err() == nil {
			answers = err == nil
			log.Info("The catalog's log", "reachable", answers, "err", err)
		}
		if err != nil {
			await.Sleep(ctx, retryAfter)
		}
	}
	return nil
}

// read returns a copy with every record that was committed before the call.
func (r *catalogCopy) read(ctx context.Context) (*rules.State, error) {
	err := r.fetch(ctx, 0, storeTimeout)
	if err != nil {
		return nil, storeError(err)
	}
	return r.current(), nil
}

// fetch applies the records that follow the copy. If there are none, the store first waits for one.
// A log that lacks the copy's position has written a gap for it, and the copy is then built afresh.
func (r *catalogCopy) fetch(ctx context.Context, wait, timeout time.Duration) error {
	ctx, cancel := r.store.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		r.applying.Lock() // Records that are being applied need not be fetched again.
		old := r.current()
		r.applying.Unlock()
		base := old
		changes, err := r.store.FollowCatalog(ctx, base.Position(), wait)
		if wire.Is(err, storeapi.Lacking) || wire.Is(err, storeapi.Forgotten) {
			base = new(rules.State)
			changes, err = r.store.FollowCatalog(ctx, base.Position(), 0)
		}
		if err != nil {
			r.mu.Lock()
			r.failure = err
			r.mu.Unlock()
			return err
		}
		caughtUp, err := r.apply(old, base, changes)
		if err != nil {
			return unreadableError{err}
		}
		if caughtUp {
			return nil
		}
	}
}

// apply replaces the copy by base with some changes, unless it is no longer old. It reports whether the copy now ends where they do.
func (r *catalogCopy) apply(old, base *rules.State, changes storeapi.CatalogChanges) (caughtUp bool, _ error) {
	r.applying.Lock()
	defer r.applying.Unlock()
	end, next := base.Position(), r.current()
	if changes.Snapshot != nil {
		end = changes.Snapshot.Position
	}
	if len(changes.Records) > 0 {
		end = changes.Records[len(changes.Records)-1].Position
	}
	if next == old {
		var err error
		next, err = base.Apply(changes)
		if err != nil {
			return false, err
		}
	}
	r.advance(next)
	return next.Position() == end, nil
}

// advance sets the copy, and notes that the store has answered. The caller holds applying.
func (r *catalogCopy) advance(next *rules.State) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.state != next {
		r.state = next
		close(r.changed)
		r.changed = make(chan struct{})
	}
	r.heard, r.failure = time.Now(), nil
}
