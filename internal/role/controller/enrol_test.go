package controller

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/store"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestEnrolRepliesOnlyOnceMarked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.raw.down.Store(true)
		require.ErrorContains(t, refusal(c, controlapi.Enrol, claiming("a", "host=a")), "raw store")
		// The claim is committed, so the retry changes nothing. It must still wait for the marker.
		position := c.catalog().Position
		require.NotZero(t, position)
		require.True(t, wire.Is(refusal(c, controlapi.Enrol, claiming("a", "host=a")), wire.Unavailable))

		c.raw.down.Store(false)
		reply := ask(c, controlapi.Enrol, claiming("a", "host=a"))
		require.Equal(t, []plan.Source{"host=a"}, reply.Held)
		require.Equal(t, position, reply.Claimed[0].Claims[0].Added)
		require.Equal(t, position, c.markers()[0].Position)
	})
}

func TestAStormOfEnrolmentsTakesFewCommitsAndMarkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		var many []plan.Source
		for i := range 3500 {
			many = append(many, plan.Source(fmt.Sprint("instance=", i)))
		}
		var agents sync.WaitGroup
		for i := range 2000 {
			agents.Go(func() {
				r := claiming(fmt.Sprint("a", i), plan.Source(fmt.Sprint("host=", i)))
				if i == 0 {
					r.Claim = append(r.Claim, many...)
				}
				reply, err := controlapi.Ask(t.Context(), c.client, controlapi.Enrol, r)
				assert.NoError(t, err)
				assert.Len(t, reply.Held, len(r.Claim))
			})
		}
		agents.Wait()
		commits, _ := c.store.Revision(t.Context())
		require.Less(t, commits, int64(30))
		require.Less(t, len(c.markers()), 30)

		sources := 0
		for _, shard := range c.catalog().Shards {
			roster := ask(c, controlapi.Rosters, controlapi.RostersRequest{Shards: []int{shard.ID}}).Rosters[0]
			require.Equal(t, shard.Position, roster.Position)
			require.LessOrEqual(t, len(roster.Members), 125)
			sources += len(roster.Sources)
		}
		require.Equal(t, 5500, sources)
	})
}

func TestHeartbeatsWriteNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.addAggregators("g0", "g1")
		c.addEngines("e0")
		ask(c, controlapi.Enrol, claiming("a", "host=a"))
		have := c.catalog().Revision
		before, _ := c.store.Revision(t.Context())
		time.Sleep(time.Minute)
		ask(c, controlapi.Enrol, claiming("a"))
		after, _ := c.store.Revision(t.Context())
		require.Equal(t, before, after)
		require.Nil(t, ask(c, controlapi.Catalog, controlapi.CatalogRequest{Have: have}).Catalog)
	})
}

func TestAnOldCatalogIsNotServed(t *testing.T) {
	for _, disks := range []string{"restored", "lost"} {
		t.Run(disks, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t)
				c.addAggregators("g0")
				c.addEngines("e0")
				ask(c, controlapi.Enrol, claiming("a", "host=a"))
				old := map[string]*store.Memory{"restored": c.store.Backup(), "lost": store.NewMemory("c0")}[disks]
				// An install is enough: its number must never be used again.
				used := ask(c, admin.InstallMethod, summing("m")).Generation
				lost := c.catalog()

				c.restart(old, Options{})
				message := refusal(c, controlapi.Catalog, controlapi.CatalogRequest{}).Error()
				require.ErrorContains(t, refusal(c, controlapi.Enrol, claiming("b", "host=b")), "older than the cluster")
				position, err := strconv.ParseInt(regexp.MustCompile(`--abandon-catalog=(\d+)`).FindStringSubmatch(message)[1], 10, 64)
				require.NoError(t, err)

				c.restart(old, Options{AbandonCatalog: position - 1})
				require.ErrorContains(t, refusal(c, controlapi.Catalog, controlapi.CatalogRequest{}), "older than the cluster")

				c.restart(old, Options{AbandonCatalog: position})
				catalog := c.catalog()
				require.Greater(t, catalog.Position, lost.Position)
				require.Greater(t, catalog.Revision, lost.Revision)
				require.Greater(t, catalog.Forgotten, int64(lost.Position))
				require.Greater(t, ask(c, admin.InstallMethod, summing("m")).Generation, used)
			})
		})
	}
}

func TestTheCatalogIsServedThroughARawOutageButNotUnchecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		ask(c, controlapi.Enrol, claiming("a", "host=a"))
		c.raw.down.Store(true)
		c.store.SetLeader("c1")
		time.Sleep(time.Minute)
		require.Len(t, c.catalog().Shards, 1)

		c.restart(c.store, Options{})
		require.ErrorContains(t, refusal(c, controlapi.Catalog, controlapi.CatalogRequest{}), "cannot check its catalog")
		c.raw.down.Store(false)
		require.Len(t, c.catalog().Shards, 1)
	})
}

func TestOnlySilentMembersLoseTheirSources(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		ask(c, controlapi.Enrol, claiming("gone", "host=moved"))
		ask(c, controlapi.Enrol, claiming("writer", "host=moved"))
		source := func() plan.Enrolment {
			return ask(c, controlapi.Rosters, controlapi.RostersRequest{Shards: []int{0}}).Rosters[0].Sources[0]
		}
		var shared uint64 // each of them is dormant at times, and a deputy has an epoch of its own
		for day := range 3 {
			require.Empty(t, source().Owner, "day %d", day)
			shared = source().Epoch
			// The writer's clock is decades slow, and that must not count as silence.
			_, err := c.raw.Write(t.Context(), nil, &rawclient.Marker{Writer: "writer", Position: plan.Position(day + 1)})
			require.NoError(t, err)
			c.age(24 * time.Hour)
			time.Sleep(10 * time.Minute)
		}
		time.Sleep(time.Minute)
		require.Equal(t, "writer", source().Owner)
		require.Greater(t, source().Epoch, shared)
		require.Equal(t, c.catalog().Position, c.markers()[len(c.markers())-1].Position)
	})
}

func TestTheClusterAgesOnlyAsTimePassesUnderOneLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		time.Sleep(30 * time.Minute)
		c.store.SetLeader("c1")
		time.Sleep(30 * time.Minute)
		require.EqualValues(t, (40 * time.Minute).Milliseconds(), c.state().Age(), "each leader's first period is not counted")
	})
}

func TestPositionsFollowTheMedianClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		behind := func(id string, by time.Duration) {
			clockMethod.Handle(endpoint{c.net, id}, func(context.Context, wire.Empty) (clockReply, error) {
				return clockReply{Clock: time.Now().Add(-by).UnixMilli(), Serving: true}, nil
			})
			time.Sleep(3 * time.Second)
		}
		behind("c1", 24*time.Hour)
		behind("c2", 24*time.Hour) // which is to say that the leader is a day ahead
		ask(c, controlapi.Enrol, claiming("a", "host=a"))
		require.InDelta(t, time.Now().Add(-24*time.Hour).UnixMilli(), int64(c.catalog().Position), 1000)
		behind("c2", 0)
		ask(c, controlapi.Enrol, claiming("b", "host=b"))
		require.InDelta(t, time.Now().UnixMilli(), int64(c.catalog().Position), 1000)
	})
}

func TestBadRequestsAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.addEngines("e0")
		before := c.catalog()
		for _, err := range []error{
			refusal(c, controlapi.Enrol, claiming("", "host=a")),
			refusal(c, controlapi.Enrol, claiming(plan.CatalogWriter)),
			refusal(c, controlapi.Enrol, claiming("a", "host=a", "nameless")),
			refusal(c, controlapi.Rosters, controlapi.RostersRequest{Shards: []int{-1}}),
			refusal(c, controlapi.Report, controlapi.NodeReport{Node: plan.Node{ID: "x", URL: "x", Tier: plan.Agent}}),
			refusal(c, controlapi.Report, controlapi.NodeReport{Node: plan.Node{ID: "e0", URL: "x", Tier: plan.Aggregator}}),
			refusal(c, admin.DrainMethod, admin.DrainRequest{Node: "nobody"}),
			refusal(c, admin.DrainMethod, admin.DrainRequest{Node: "e0"}),
			refusal(c, admin.DrainMethod, admin.DrainRequest{Node: "e0", Action: admin.Remove}),
			refusal(c, admin.DrainMethod, admin.DrainRequest{Node: "e0", Action: "reboot"}),
			refusal(c, admin.AbortMethod, admin.AbortRequest{}),
			refusal(c, admin.RollbackMethod, admin.RollbackRequest{}),
			refusal(c, admin.RollbackMethod, admin.RollbackRequest{Generation: 9}),
			refusal(c, admin.FleetMethod, admin.FleetRequest{Offset: -1}),
		} {
			assert.True(t, wire.Is(err, wire.Invalid), err)
		}
		require.Equal(t, before, c.catalog())
	})
}
