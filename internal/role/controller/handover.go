package controller

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

// reachMethod fails unless the replica reaches every ring of the cluster's raw store.
var reachMethod = wire.Method[wire.Empty, wire.Empty]{Name: "controller/reach"}

// handOverAfter lets a store restart without a change of leader.
const handOverAfter = 10 * time.Second

func (c *controller) reach(ctx context.Context, _ wire.Empty) (wire.Empty, error) {
	store, ok := c.raw.(bindable)
	if !ok {
		return wire.Empty{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, rawTimeout/2)
	defer cancel()
	id, err := c.storeIdentity(ctx, false)
	if err = errors.Join(err, c.replica.trouble()); err == nil {
		err = store.Stamped(ctx, id)
	}
	return wire.Empty{}, err
}

// keepInReach returns the check that hands the leadership to a replica that reaches the raw store, if this one does not.
// Only the leader looks for lost and direct writes, and readers wait for it.
func (c *controller) keepInReach() func(context.Context) error {
	var since, checked time.Time
	return func(ctx context.Context) error {
		if _, failing := c.storeFailures.Load(unboundFailure); !failing || time.Since(checked) > handOverAfter {
			since = time.Now()
		}
		defer func() { checked = time.Now() }()
		var urls map[string]string
		if time.Since(since) < handOverAfter || c.replica.peek(func(s *rules.State) { urls = s.Replicas() }) != nil {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, 2*rawTimeout)
		defer cancel()
		for _, id := range slices.Sorted(maps.Keys(urls)) {
			if id == c.node.ID || slices.Contains(c.peers.Load().silent, id) {
				continue
			}
			if _, err := reachMethod.Call(ctx, c.node.Transport, wire.Peer{ID: id, URL: urls[id]}, wire.Empty{}); err != nil {
				continue
			}
			_, own := c.reach(ctx, wire.Empty{}) // The store may just have come back.
			if own == nil {
				return nil
			}
			c.log.Warn("This replica cannot reach the raw store, and hands the leadership to one that can", "to", id, "err", own)
			return c.store.HandOver(ctx, id)
		}
		return nil
	}
}
