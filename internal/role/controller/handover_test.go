package controller

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/node"
)

// cuttable is one replica's way to a store.
type cuttable struct {
	*stampedRaw
	cut atomic.Bool
}

func (*cuttable) Probe(context.Context) error                      { return nil }
func (*cuttable) CheckTenant(context.Context, plan.Position) error { return nil }

func (r *cuttable) Stamped(ctx context.Context, id string) error {
	if r.cut.Load() {
		return errRawDown
	}
	return r.stampedRaw.Stamped(ctx, id)
}

func TestALeaderThatAloneCannotReachTheStoreHandsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.stop(replicas...)
		raw, ways := &stampedRaw{Store: c.raw, stamps: map[string]bool{}}, map[string]*cuttable{}
		for _, id := range replicas {
			way := &cuttable{stampedRaw: raw}
			ways[id] = way
			n := &node.Node{ID: id, URL: id, Peers: endpoint{c.net, id}, Transport: c.net, Log: slog.New(slog.DiscardHandler)}
			c.spawn(id, func(ctx context.Context) { assert.NoError(c, Serve(ctx, n, way, c.store, Options{})) })
		}
		time.Sleep(10 * time.Second)
		for _, way := range ways {
			way.cut.Store(true)
		}
		time.Sleep(time.Minute)
		require.Equal(t, "c0", c.store.Leader(), "no other does better")
		ways["c2"].cut.Store(false)
		time.Sleep(20 * time.Second)
		require.Equal(t, "c2", c.store.Leader())
	})
}
