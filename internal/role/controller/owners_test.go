package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func (c *cluster) installAs(owner string, metrics ...string) admin.Planned {
	c.Helper()
	request := summing(metrics...)
	request.Owner, request.IfChanged = owner, true
	installed := ask(c, admin.InstallMethod, request)
	require.True(c, installed.Fits, installed.Reason)
	return installed
}

// owned returns the names of an owner's queries.
func (c *cluster) owned(owner string) (names []string) {
	for _, q := range ask(c, admin.ExportMethod, owner)[0].Queries {
		names = append(names, q.Name)
	}
	return names
}

// served returns the inputs of a track's active generation.
func (c *cluster) served(track plan.Track) (inputs []string) {
	if c.catalog().Rollout(track).Active == 0 {
		return nil
	}
	for _, s := range c.planOf(track, plan.Active).Summaries {
		inputs = append(inputs, s.Input)
	}
	return inputs
}

// holdBack keeps the later generations of some tracks from becoming ready, and lets all others.
func (c *cluster) holdBack(tracks ...plan.Track) {
	next := c.state().Next()
	c.script(func() {
		c.judge = func(engine string, s *plan.Summary) controlapi.SummaryReport {
			g, _ := c.followers[engine].Catalog().Numbered(s.Key.Generation)
			return controlapi.SummaryReport{Ready: g.Number < next || !slices.Contains(tracks, g.Track)}
		}
	})
}

func numbered(prefix string, count int) (metrics []string) {
	for i := range count {
		metrics = append(metrics, fmt.Sprint(prefix, i))
	}
	return metrics
}

var many = numbered("m", 130)

// servingMany runs a test on a cluster whose large plan is generation 2, with too many queries for an edit to build them again.
func servingMany(t *testing.T, test func(c *cluster)) {
	t.Parallel()
	serving(t, func(c *cluster) {
		c.installAs("", many...)
		time.Sleep(3 * time.Second)
		require.Equal(c, many, c.served(plan.Large))
		test(c)
	})
}

func TestNamesRollbackAndAbortAreAnOwnersOwn(t *testing.T) {
	for name, run := range map[string]func(*testing.T, func(*cluster)){"few queries": serving, "many queries": servingMany} {
		t.Run(name, func(t *testing.T) {
			run(t, func(c *cluster) {
				others := c.owned(plan.DefaultOwner)
				requireServed := func(metrics ...string) {
					c.Helper()
					time.Sleep(10 * time.Second)
					require.ElementsMatch(c, slices.Concat(others, metrics), slices.Concat(c.served(plan.Large), c.served(plan.Small)))
					require.Zero(c, c.catalog().Unserved)
				}
				c.installAs("red", "r1")
				c.installAs("blue", "b1")
				requireServed("r1", "b1")
				c.installAs("red", "r2")
				c.installAs("blue", "b2")
				requireServed("r2", "b2")
				require.True(c, ask(c, admin.RollbackMethod, admin.RollbackRequest{Owner: "red"}).Fits)
				requireServed("r1", "b2")

				c.holdBack(plan.Large, plan.Small)
				c.installAs("red", "r3")
				c.installAs("blue", "b3")
				require.ErrorContains(c, refusal(c, admin.AbortMethod, admin.AbortRequest{}), "no generation is staged for")
				for range 2 {
					require.NotZero(c, ask(c, admin.AbortMethod, admin.AbortRequest{Owner: "red", Token: "t"}).Generation)
				}
				c.holdBack()
				requireServed("r1", "b3")
				require.Equal(c, []string{"r1"}, c.owned("red"))

				same := admin.PlanRequest{Owner: "blue", IfChanged: true, Queries: []plan.Query{{Name: "r1", Expr: "sum by (k) (b4)"}}}
				require.Equal(c, &admin.Changes{Added: []string{"r1"}, Removed: []string{"b3"}, Builds: true}, ask(c, admin.InstallMethod, same).Changes)
				requireServed("r1", "b4")
				same.Owner = plan.AutoOwner
				require.True(c, wire.Is(refusal(c, admin.InstallMethod, same), wire.Invalid))
			})
		})
	}
}

func TestARepeatedAbortDoesNothing(t *testing.T) {
	serving(t, func(c *cluster) {
		c.readyOnly()
		for _, metric := range []string{"c", "d"} {
			c.installAs("", metric)
			require.EqualValues(c, 2, ask(c, admin.AbortMethod, admin.AbortRequest{Token: "token"}).Generation)
		}
		require.EqualValues(c, 3, c.status().Staged)
	})
}

func TestAnEditBuildsOnlyItselfAndWaitsBehindAStagedGeneration(t *testing.T) {
	longtest.Skip(t)
	servingMany(t, func(c *cluster) {
		c.holdBack(plan.Small)
		require.EqualValues(c, 3, c.installAs("", append(slices.Clone(many), "x")...).Generation)
		require.True(c, c.installAs("red", "y").Waits)
		require.True(c, c.installAs("", append(slices.Clone(many), "x", "z")...).Waits)
		time.Sleep(29 * time.Second) // After 30 s the generation is set aside, as in TestASlowEditHoldsUpNoOtherOwner.
		require.Equal(c, []plan.State{plan.Retired, plan.Active, plan.Staged}, c.states())
		require.Len(c, c.planOf(plan.Small, plan.Staged).Summaries, 1)
		require.EqualValues(c, 3, c.catalog().Unserved)

		c.holdBack()
		time.Sleep(5 * time.Second)
		require.ElementsMatch(c, []string{"x", "y", "z"}, c.served(plan.Small))
		require.EqualValues(c, 2, c.status().Active)
		require.Zero(c, c.catalog().Unserved)
	})
}

func TestAQueryThatIsEditedDuringAFoldStaysInTheSmallPlan(t *testing.T) {
	longtest.Skip(t)
	servingMany(t, func(c *cluster) {
		c.holdBack(plan.Large)
		var edits []string
		for c.status().Staged == 0 {
			edits = numbered("e", len(edits)+1)
			c.installAs("red", edits...)
			time.Sleep(3 * time.Second)
		}
		require.Len(c, edits, 17, "the small plan has been built for 153 queries in all, and a fold has 147")
		require.Equal(c, c.status().Staged, ask(c, admin.AbortMethod, admin.AbortRequest{Generation: c.status().Staged}).Generation)
		time.Sleep(time.Second)
		fold := c.status().Staged

		rewritten := summing(edits...)
		rewritten.Owner, rewritten.IfChanged, rewritten.Queries[0].Expr = "red", true, "sum by (k) (rewritten)"
		require.True(c, ask(c, admin.InstallMethod, rewritten).Fits)
		time.Sleep(3 * time.Second)
		require.Zero(c, c.catalog().Unserved, "nobody waits for the fold")
		require.Len(c, c.served(plan.Small), len(edits))

		c.holdBack()
		time.Sleep(10 * time.Second)
		require.Equal(c, fold, c.status().Active)
		require.Equal(c, []string{"rewritten"}, c.served(plan.Small))

		require.True(c, ask(c, admin.InstallMethod, admin.PlanRequest{Owner: "operator", Queries: []plan.Query{}}).Waits, "a rebuild folds")
		time.Sleep(10 * time.Second)
		require.Empty(c, c.served(plan.Small))
		require.ElementsMatch(c, slices.Concat(many, edits[1:], []string{"rewritten"}), c.served(plan.Large))
	})
}

func TestAQueryThatTheLargePlanHasSummariesForBuildsNothing(t *testing.T) {
	servingMany(t, func(c *cluster) {
		request := admin.PlanRequest{Owner: "red", IfChanged: true, Queries: []plan.Query{{Name: "own", Expr: `sum(m1{k="red"})`}}}
		installed := ask(c, admin.InstallMethod, request)
		require.EqualValues(c, 2, installed.Generation)
		require.False(c, installed.Changes.Builds)
		request.Queries[0].History = 48 * time.Hour.Milliseconds()
		require.EqualValues(c, 3, ask(c, admin.InstallMethod, request).Generation)
	})
}

func TestAnEditDuringARolloutDoesNotPlanItsQueriesAgain(t *testing.T) {
	serving(t, func(c *cluster) {
		c.holdBack(plan.Large)
		c.installAs("", many...)
		require.Equal(c, []string{"x"}, c.queryNames(new(c.installAs("", append(slices.Clone(many[1:]), "x")...))))
		time.Sleep(3 * time.Second)
		require.Equal(c, []string{"x"}, c.served(plan.Small))
	})
}

func TestAnInstallIsAdmittedOnlyIfItsFoldFits(t *testing.T) {
	servingMany(t, func(c *cluster) {
		sized := func(owner string, groups int) admin.PlanRequest {
			return admin.PlanRequest{Owner: owner, IfChanged: true, Queries: []plan.Query{{Name: "large", Expr: "sum by (k) (" + owner + ")", Groups: groups}}}
		}
		groups := 100
		for ask(c, admin.CheckMethod, sized("red", groups*3/2)).Fits {
			groups = groups * 3 / 2
		}
		c.holdBack(plan.Large)
		require.True(c, ask(c, admin.InstallMethod, sized("red", groups)).Waits, "it is too large for the small plan")
		time.Sleep(3 * time.Second)
		before := c.catalog()
		require.Contains(c, ask(c, admin.InstallMethod, sized("blue", groups)).Reason, "beside the queries that are installed")
		require.False(c, ask(c, admin.InstallMethod, sized("blue", 1000*groups)).Fits)
		require.Equal(c, before, c.catalog())

		c.installAs("green", "g")
		time.Sleep(3 * time.Second)
		require.Equal(c, []string{"g"}, c.served(plan.Small))
		c.holdBack()
		time.Sleep(10 * time.Second)
		require.Contains(c, c.served(plan.Large), "red")
		require.Zero(c, c.catalog().Unserved)
		require.Empty(c, c.status().Problems)
	})
}

func TestARestoreLeavesEachOwnerItsOwnLostInstall(t *testing.T) {
	servingMany(t, func(c *cluster) {
		c.installAs("red", "r1")
		time.Sleep(3 * time.Second)
		restore := c.store.Backup()
		c.installAs("red", "r2")
		c.installAs("blue", "b1")
		time.Sleep(5 * time.Second)
		restore()
		time.Sleep(15 * time.Second)
		require.Contains(c, c.served(plan.Large), "r1")
		for owner, lost := range map[string]string{"red": "r2", "blue": "b1"} {
			require.Contains(c, problemCodes(c.status()), "plan_lost")
			ask(c, admin.RollbackMethod, admin.RollbackRequest{Owner: owner})
			require.Equal(c, []string{lost}, c.owned(owner))
		}
		require.NotContains(c, problemCodes(c.status()), "plan_lost")
	})
}

func TestALateOfferOfAnOlderPlanDoesNotCostTheNewerInASecondRestore(t *testing.T) {
	serving(t, func(c *cluster) {
		restore := c.store.Backup()
		c.stop("e1")
		c.install("older")
		c.stop("e0")
		time.Sleep(2 * rules.DownAfter)
		restore()
		c.addEngines("e1")
		time.Sleep(30 * time.Second)
		c.install("newer")
		c.addEngines("e0")
		time.Sleep(30 * time.Second)

		restore()
		time.Sleep(30 * time.Second)
		ask(c, admin.RollbackMethod, admin.RollbackRequest{})
		time.Sleep(3 * time.Second)
		require.Equal(c, []string{"newer"}, c.inputs(plan.Active))
	})
}

func TestARepeatedTokenGetsTheFirstResultOfAnInstallThatWaits(t *testing.T) {
	serving(t, func(c *cluster) {
		c.holdBack(plan.Large)
		c.installAs("red", "r")
		request := summing("q")
		request.Owner, request.Token, request.IfChanged = "blue", "t", true
		first, again := ask(c, admin.InstallMethod, request), ask(c, admin.InstallMethod, request)
		require.True(c, first.Waits)
		require.True(c, again.Waits)
		require.Equal(c, first.Generation, again.Generation)
	})
}

func TestAnEditThatIsBeingBuiltShowsInTheMetrics(t *testing.T) {
	servingMany(t, func(c *cluster) {
		require.Zero(c, buildingGeneration(c.state()))
		c.holdBack(plan.Small)
		edit := c.installAs("red", "r")
		require.EqualValues(c, edit.Generation, buildingGeneration(c.state()))
	})
}
