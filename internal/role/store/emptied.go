package store

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// A node that may make a store, as under terrace up, also does so if its disk is lost or not mounted. Other nodes
// refuse it by its id, but a user's client would take its empty answers for true. So users may read a store only once
// somebody has put it to use.

const (
	// foreignCallTTL is how long a call from a node of another store counts. Such a node calls again sooner.
	foreignCallTTL = 2 * time.Minute
	// firstCallWithin is how long a node with an empty disk waits for such a call. A controller makes one each second.
	firstCallWithin = 3 * time.Second
)

// useEvidence is what a node knows of whether its store is the one that users mean.
type useEvidence struct {
	// hasSamples and hasCatalog are set once seen. Only a controller of this very store can write its catalog.
	hasSamples, hasCatalog atomic.Bool
	// foreign is the last call from a node of another store, or nil.
	foreign atomic.Pointer[foreignCall]
	// listenUntil is when the wait for a first such call ends.
	listenUntil time.Time
}

type foreignCall struct {
	store objectlog.StoreID
	at    time.Time
}

func (s *useEvidence) isSure() bool { return s.hasSamples.Load() && s.hasCatalog.Load() }
func (s *useEvidence) isUsed() bool { return s.hasSamples.Load() || s.hasCatalog.Load() }

func (s *useEvidence) hasRecentForeignCall() bool {
	call := s.foreign.Load()
	return call != nil && time.Since(call.at) <= foreignCallTTL
}

// noteCaller remembers a caller that belongs to another store than own.
func (n *Node) noteCaller(theirs, own objectlog.StoreID) {
	if theirs != "" && theirs != own {
		n.useEvidence.foreign.Store(&foreignCall{theirs, time.Now()})
	}
}

// checkNotEmptied fails if the store has neither samples nor a catalog. It also fails if the store lacks one of them
// while nodes of another store are calling it.
func (n *Node) checkNotEmptied(ctx context.Context) error {
	s := &n.useEvidence
	if s.isSure() || s.isUsed() && !s.hasRecentForeignCall() && time.Now().After(s.listenUntil) {
		return nil
	}
	err := n.collectUseEvidence(ctx)
	if s.isSure() {
		return nil
	}
	await.Sleep(ctx, time.Until(s.listenUntil))
	switch {
	case s.isUsed() && !s.hasRecentForeignCall():
		return ctx.Err()
	case err != nil:
		return err
	case s.hasRecentForeignCall():
		return wire.Errorf(wire.Unavailable, "this store is new, and nodes of the store %.40q are calling it; check its disk, or their --raw-url", s.foreign.Load().store)
	}
	return wire.Errorf(wire.Unavailable, "this store is new, and answers once it has a sample or a controller; if it had data, check its disk")
}

func (n *Node) collectUseEvidence(ctx context.Context) error {
	ctx, cancel := n.client.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	logs, err := n.client.Status(ctx)
	for _, log := range logs {
		if log.Sources > 0 {
			n.useEvidence.hasSamples.Store(true)
		}
		if log.HasCatalog {
			n.useEvidence.hasCatalog.Store(true)
		}
	}
	return err
}

// unlessEmptied is the store as users read it.
func (n *Node) unlessEmptied(store storage.Queryable) storage.Queryable {
	return storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
		err := n.checkNotEmptied(n.ctx)
		if err != nil {
			return nil, err
		}
		return store.Querier(from, to)
	})
}

func (n *Node) metadataUnlessEmptied(ctx context.Context, metric string) (map[string][]metadata.Metadata, error) {
	err := n.checkNotEmptied(ctx)
	if err != nil {
		return nil, err
	}
	return n.client.Metadata(ctx, metric)
}
