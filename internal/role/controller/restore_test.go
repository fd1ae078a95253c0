package controller

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

func (c *cluster) install(metrics ...string) uint64 {
	request := summing(metrics...)
	request.Token = time.Now().String()
	installed := ask(c, admin.InstallMethod, request)
	require.True(c, installed.Fits, installed.Reason)
	time.Sleep(3 * time.Second)
	return installed.Generation
}

func (c *cluster) clearGaps() {
	for _, gap := range c.store.Gaps() {
		require.Contains(c, c.statusText(), "terrace store clear-gap "+gap.ID+" --url")
		require.NoError(c, c.store.Admin().ClearGap(c.Context(), gap))
	}
}

func TestAfterTheLogGoesBackItsQueriesAreServedAgainAndTheLostOnesCanBe(t *testing.T) {
	for name, test := range map[string]struct {
		save func(*cluster) (goBack func())
		// restarted are down while the store goes back.
		restarted []string
		twice     bool
	}{
		"two restores":                     {save: func(c *cluster) func() { return c.store.Backup() }, twice: true},
		"restore":                          {save: func(c *cluster) func() { return c.store.Backup() }},
		"restore with every node stopped":  {save: func(c *cluster) func() { return c.store.Backup() }, restarted: []string{"c0", "c1", "c2", "e0", "e1"}},
		"snapshot":                         {save: func(c *cluster) func() { return c.store.Snapshot() }},
		"snapshot that only followers see": {save: func(c *cluster) func() { return c.store.Snapshot() }, restarted: replicas},
	} {
		t.Run(name, func(t *testing.T) {
			serving(t, func(c *cluster) {
				goBack := test.save(c)
				c.install("c")
				require.EqualValues(c, 3, c.install("d"))
				past := 3
				if test.twice {
					goBack()
					time.Sleep(10 * time.Second)
					past++
				}
				c.stop(test.restarted...)
				goBack()
				for _, id := range test.restarted {
					if id[0] == 'c' {
						c.start(id)
					} else {
						c.addEngines(id)
					}
				}
				time.Sleep(10 * time.Second)

				require.Equal(c, []plan.State{plan.Void, plan.Void, plan.Active}, c.states())
				require.EqualValues(c, past+1, c.plan(plan.Active).Generation, "it is numbered past all that nodes have had")
				require.Equal(c, []string{"a", "b"}, c.inputs(plan.Active))
				require.Equal(c, c.state().Published(), c.followers["e0"].State().Position)
				require.NotEmpty(c, c.store.Gaps())
				c.clearGaps()
				require.Equal(c, []string{"plan_lost"}, problemCodes(c.status()))
				require.EqualValues(c, 3, c.status().LostGeneration)

				require.EqualValues(c, past+2, ask(c, admin.RollbackMethod, admin.RollbackRequest{Token: "t"}).Generation)
				time.Sleep(3 * time.Second)
				require.Equal(c, []string{"d"}, c.inputs(plan.Active))
				require.Empty(c, c.status().Problems)
			})
		})
	}
}

func TestARestoreThatLosesNoInstallNamesNone(t *testing.T) {
	serving(t, func(c *cluster) {
		restore := c.store.Backup()
		c.install("a", "b")
		restore()
		time.Sleep(2 * time.Second)
		require.Contains(c, problemCodes(c.status()), "plan_void")
		require.NotZero(c, c.followers["e0"].Catalog().Restage, "a wait must go on")
		require.Empty(c, c.followers["e0"].State().Plans)
		time.Sleep(10 * time.Second)
		c.clearGaps()
		require.Empty(c, c.status().Problems)
		require.EqualValues(c, 3, c.status().Active)
	})
}

func TestAnEngineThatWasAwayHandsBackAPlanWhoseNumberIsTaken(t *testing.T) {
	serving(t, func(c *cluster) {
		restore := c.store.Backup()
		c.stop("e1", "g0", "g1")
		onlyMeasures := http.NewServeMux() // An install needs sizes, and no aggregator may hear of this one.
		pull.ShardMeasure.Handle(wire.HTTPServer{Mux: onlyMeasures}, c.measure)
		c.spawn("g0", onlyMeasures, func(ctx context.Context) { <-ctx.Done() })
		c.install("c")
		lost := c.plan(plan.Staged)
		c.stop("e0", "g0")
		time.Sleep(2 * rules.DownAfter) // The leader forgets its last report.
		restore()
		c.addAggregators("g0", "g1")
		c.addEngines("e1")
		time.Sleep(time.Minute)
		require.Equal(c, lost.Generation, c.plan(plan.Active).Generation)
		require.NotEqual(c, lost.ID, c.plan(plan.Active).ID)
		stale := controlapi.PlanRequest{Generation: lost.Generation, ID: lost.ID}
		require.True(c, wire.Is(refusal(c, controlapi.Plan, stale), wire.UnknownPlan))

		c.addEngines("e0")
		time.Sleep(time.Minute)
		require.Equal(c, c.plan(plan.Active).ID, c.followers["e0"].State().Plans[c.status().Active].ID)
		ask(c, admin.RollbackMethod, admin.RollbackRequest{})
		time.Sleep(3 * time.Second)
		require.Equal(c, []string{"c"}, c.inputs(plan.Active))
	})
}

func TestEnginesKeepThePlanOfAStoreThatIsGoneForGood(t *testing.T) {
	for name, lose := range map[string]func(*cluster){
		"replaced": func(c *cluster) { c.store.Replace() },
		"the snapshot is damaged": func(c *cluster) {
			require.NoError(c, c.controllers["c0"].snapshot(c.Context(), c.state()))
			c.store.Down()
			c.store.Bucket.Damage(c.store.Bucket.Keys("/snapshot")[0], 0)
			c.store.Up()
		},
	} {
		t.Run(name, func(t *testing.T) {
			serving(t, func(c *cluster) {
				c.stop("c0", "c1", "c2", "g0", "g1", "e0", "e1")
				lose(c)
				c.start(replicas...)
				c.addAggregators("g0", "g1")
				c.addEngines("e0", "e1")
				time.Sleep(5 * time.Second)
				require.EqualValues(c, 1, c.status().LostGeneration)
				require.EqualValues(c, 2, ask(c, admin.RollbackMethod, admin.RollbackRequest{}).Generation)
				time.Sleep(3 * time.Second)
				require.Equal(c, []string{"a", "b"}, c.inputs(plan.Active))
			})
		})
	}
}

func TestADrillDialsNoNodeOfTheOriginal(t *testing.T) {
	serving(t, func(c *cluster) {
		opened, err := objectlog.Open(c.Context(), c.store.Bucket)
		require.NoError(c, err)
		backup := buckettest.NewMemory()
		_, err = opened.Backup(c.Context(), backup, nil)
		require.NoError(c, err)
		c.store.Down()
		c.store.Bucket = buckettest.NewMemory()
		_, err = objectlog.Restore(c.Context(), backup, c.store.Bucket, objectlog.RestoreOptions{Drill: true})
		require.NoError(c, err)
		c.store.Up()
		c.startAs("drill", "drill")
		time.Sleep(time.Minute)
		require.Equal(c, "drill", c.state().Leader().ID)
		require.Empty(c, c.catalog().Nodes)
		for _, id := range []string{"c0", "g0", "g1", "a0"} {
			require.False(c, c.store.Net.Dialled()[[2]string{"drill", id}], id)
		}
		require.Contains(c, c.followers["e0"].State().Plans, uint64(1), "the original's nodes go on")
	})
}

func TestAnUpgradesQueriesJoinACatalogThatIsInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.addAggregators("g0")
		c.addEngines("e0", "e1")
		other := summing("b")
		other.Owner = "team"
		ask(c, admin.InstallMethod, other)
		time.Sleep(time.Minute)
		c.stop(replicas...)
		c.appendRecord(rules.CarriedRecord(summing("a").Queries, 1))
		c.start(replicas...)
		time.Sleep(2 * time.Minute)
		require.ElementsMatch(t, []string{"a", "b"}, c.inputs(plan.Active))
		require.Empty(t, c.status().Problems)
	})
}

func TestAnUpgradesQueriesAreStagedOnceAndNoneIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.stop(replicas...)
		c.store.Replace()
		old := summing("a", "huge")
		old.Queries[1].Groups = 50_000_000
		c.appendRecord(rules.CarriedRecord(old.Queries, 7))
		c.appendRecord(rules.CarriedRecord(old.Queries, 7))
		c.start(replicas...)
		time.Sleep(time.Minute)
		require.Contains(t, problemCodes(c.status()), "plan_void")

		c.addAggregators("g0")
		c.addEngines("e0", "e1")
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 8, c.status().Active)
		require.Equal(t, []string{"a"}, c.inputs(plan.Active))
		require.Equal(t, []string{"a", "huge"}, c.queryNames(ask(c, admin.PlansMethod, wire.Empty{}).Active))
		require.Equal(t, []string{"query_demoted"}, problemCodes(c.status()))

		c.install("b")
		c.stop(replicas...)
		c.appendRecord(rules.CarriedRecord(old.Queries, 7))
		c.start(replicas...)
		time.Sleep(time.Minute)
		require.Equal(t, []string{"b"}, c.inputs(plan.Active))
		require.Empty(t, c.status().Problems)
	})
}
