package controller

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/steady"
)

// clocked is a raw store that tells its time. One in memory does not.
type clocked interface {
	CommonTime(ctx context.Context, writer string) (time.Time, error)
}

// bound keeps what the replicas' clocks say from running far ahead of the raw store's.
//
// A change is committed first and marked after, so a position that the store refuses cannot be taken back, and no
// source could be claimed until its time came. A median does not prevent that if there is one replica, or all share a machine.
// The store is asked only at the start and after a jump, and never sets the time back: its own clock may be the wrong one.
func (c *controller) bound(ctx context.Context, heard *peers) {
	const timeout, jump = 2 * time.Second, time.Minute
	last := c.peers.Load()
	ahead := func(of int64) time.Duration { return time.Duration(heard.now()-of) * time.Millisecond }
	store, ok := c.raw.(clocked)
	if heard.bounded = last.bounded; !ok || last.bounded && ahead(last.now()) <= jump {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stores, err := store.CommonTime(ctx, plan.CatalogWriter)
	var instead int64
	switch {
	case err == nil && ahead(stores.UnixMilli()) <= steady.Tolerance:
		heard.bounded = true
		return
	case err == nil && last.bounded:
		instead = max(stores.UnixMilli(), last.now())
	case err == nil:
		instead, heard.bounded = stores.UnixMilli(), true
	case last.bounded:
		instead = last.now()
	default:
		return // there is nothing else to go by
	}
	heard.skew -= ahead(instead).Milliseconds()
}
