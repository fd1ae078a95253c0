package store

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

const (
	// doubtLasts is how long a call from a node of another store counts. Such a node calls again sooner.
	doubtLasts = 2 * time.Minute
	// firstCallWithin is how long after its start a node that has no samples waits for such a call. A controller makes one each second.
	firstCallWithin = 3 * time.Second
)

// foreignCall is a call from a node of another store.
type foreignCall struct {
	store objectlog.StoreID
	at    time.Time
}

// noteCaller remembers a caller that belongs to another store than own.
func (n *Node) noteCaller(theirs, own objectlog.StoreID) {
	if theirs != "" && theirs != own {
		n.foreign.Store(&foreignCall{theirs, time.Now()})
	}
}

// checkNotEmptied fails if the store has no samples, and nodes of another store are calling it. Its disk is then
// likely lost or not mounted. Those nodes refuse it, but a user's client would take its empty answers for true.
func (n *Node) checkNotEmptied(ctx context.Context) error {
	doubted := func() bool {
		call := n.foreign.Load()
		return call != nil && time.Since(call.at) <= doubtLasts
	}
	wait := firstCallWithin - time.Since(n.started)
	if wait <= 0 && !doubted() {
		return nil
	}
	heads, err := n.client.Heads(ctx)
	if slices.ContainsFunc(heads, func(h header.Head) bool { return len(h.Shards) > 0 }) {
		return nil
	}
	if err != nil {
		return err
	}
	await.Sleep(ctx, wait)
	if !doubted() {
		return nil
	}
	return wire.Errorf(wire.Unavailable, "this store is empty, and nodes of the store %.40q are calling it; check its disk, or their --raw-url", n.foreign.Load().store)
}

// unlessEmptied is the store as users read it.
func (n *Node) unlessEmptied(store storage.Queryable) storage.Queryable {
	return storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
		ctx, cancel := context.WithTimeout(n.ctx, 5*time.Second)
		defer cancel()
		err := n.checkNotEmptied(ctx)
		if err != nil {
			return nil, err
		}
		return store.Querier(from, to)
	})
}
