package controller

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestAStraysPastIsMarkedWheneverItIsLoaded(t *testing.T) {
	for name, meanwhile := range map[string]func(*cluster){
		"just after it was found": func(*cluster) {},
		"as the leader changes":   func(c *cluster) { c.restart(c.store, Options{}) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := plannedCluster(t)
				c.put(c.raw, 0, "host", "a")
				for len(c.state().Direct()) == 0 {
					time.Sleep(time.Second)
				}
				before, old := position(), c.put(c.raw, 20*time.Hour, "host", "a")
				meanwhile(c)
				time.Sleep(3 * time.Minute)
				require.True(t, c.directChanges(before).Has(old))
				require.True(t, c.catalog().Recounted)
			})
		})
	}
}

// slowPast takes long over reads of what is over a day old.
type slowPast struct {
	rawclient.Store
	slow atomic.Bool
}

func (s *slowPast) Querier(from, to int64) (storage.Querier, error) {
	if s.slow.Load() && to < time.Now().Add(-24*time.Hour).UnixMilli() {
		time.Sleep(2 * countFor)
	}
	return s.Store.Querier(from, to)
}

func TestWhatCannotBeCountedInTimeIsFencedOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.stop(replicas...)
		raw := &slowPast{Store: c.raw.Store}
		c.raw.Store = raw
		c.restart(c.store, Options{})
		c.addAggregators("g0")
		c.addEngines("e0")
		require.True(t, ask(c, admin.InstallMethod, summing("m")).Fits)
		old := c.put(c.raw, 40*time.Hour, "host", "a")
		time.Sleep(5 * time.Minute)
		require.Equal(t, []plan.Source{"host=a"}, c.state().Direct())
		require.Zero(t, c.catalog().Forgotten)

		raw.slow.Store(true)
		time.Sleep(7 * time.Minute)
		require.Greater(t, c.catalog().Forgotten, old)
		require.Less(t, c.catalog().Forgotten, time.Now().Add(-12*time.Hour).UnixMilli())
		require.True(t, c.hasProblem("direct_writes"))
		raw.slow.Store(false)
		time.Sleep(5 * time.Minute)
		require.Zero(t, c.catalog().Forgotten)
	})
}
