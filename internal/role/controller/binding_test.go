package controller

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// stampedRaw has only what binding needs of a store.
type stampedRaw struct {
	bindable
	rawclient.Store
	mu      sync.Mutex
	stamps  map[string]bool
	markers []rawclient.Marker
}

func (r *stampedRaw) Bind(rawclient.Identity) {}
func (r *stampedRaw) Syncs() bool             { return true }
func (r *stampedRaw) Address() string         { return "here" }

func (r *stampedRaw) CatalogMarkers(context.Context) ([]rawclient.Marker, error) {
	return r.markers, nil
}

func (r *stampedRaw) Stamp(_ context.Context, id string, _ plan.Position) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stamps[id] = true
	return nil
}

func (r *stampedRaw) Stamps(context.Context) ([]string, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Keys(r.stamps)), nil
}

func (r *stampedRaw) Stamped(ctx context.Context, id string) error {
	if stamps, _ := r.Stamps(ctx); !slices.Contains(stamps, id) {
		return rawclient.ErrOtherStore
	}
	return nil
}

func TestAStoreFromBeforeItsStampIsRecognised(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		ask(c, controlapi.Enrol, claiming("a", "host=a"))
		own := c.markers()
		bind := func(stamps map[string]bool, markers ...rawclient.Marker) error {
			raw := &stampedRaw{Store: c.raw, stamps: stamps, markers: markers}
			replica := newController(&node.Node{Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()}, raw, Options{})
			replica.store = c.store
			replica.registerMetrics()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go func() { _ = replica.follow(ctx) }()
			return replica.bind(ctx)
		}
		require.NoError(t, bind(map[string]bool{}, own...))
		time.Sleep(time.Second)
		require.NotEqual(t, rules.Binding{}, c.state().Binding())

		require.ErrorContains(t, bind(map[string]bool{}, rawclient.Marker{Position: own[0].Position - 1}), "is refused")
		require.ErrorContains(t, bind(map[string]bool{"other": true}, own...), "is refused")
		ask(c, controlapi.Enrol, claiming("b", "host=b"))
		require.ErrorContains(t, bind(map[string]bool{}, c.markers()[len(c.markers())-1]), "is refused", "an empty store can be sent the newest marker")
		restored := map[string]bool{}
		require.NoError(t, bind(restored, own...))
		require.True(t, restored[c.state().Binding().ID])
	})
}
