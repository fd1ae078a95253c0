package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func (c *cluster) draw(exprs ...string) { c.script(func() { c.drawn = exprs }) }

func TestWhatIsDrawnAgainAndAgainIsPlannedInSpareRoom(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	servingOnDisks(t, 8<<30, func(c *cluster) {
		c.script(func() { c.groups["wide"] = 20_000 })
		c.draw("sum(once)")
		time.Sleep(3 * time.Second)
		c.draw("sum by (k) (x)", "sum by (k) (wide)", "quantile(0.9, inexact)", "bare")
		time.Sleep(time.Minute)
		require.Contains(c, c.owned(plan.AutoOwner), "sum by (k) (x)")
		require.NotContains(c, c.served(plan.Auto), "once")
		require.NotContains(c, c.served(plan.Auto), "wide")
		for _, s := range c.planOf(plan.Auto, plan.Active).Summaries {
			require.NotEqual(c, plan.Quantile, s.Kind)
		}
		require.Contains(c, c.statusText(), "auto (")
		require.EqualValues(c, 1, c.status().Active)

		full := summing("a", "b", "large")
		for full.Queries[2].Groups = 100; ask(c, admin.CheckMethod, full).Fits; {
			full.Queries[2].Groups += full.Queries[2].Groups / 16
		}
		full.Queries[2].Groups -= full.Queries[2].Groups / 16
		require.True(c, ask(c, admin.InstallMethod, full).Fits)
		time.Sleep(time.Minute)
		require.Empty(c, c.served(plan.Auto), "the installed query needs its room")
		require.Empty(c, c.status().Problems)
	})
}

func TestNothingIsPlannedAutomaticallyWhileMostEnginesAreLate(t *testing.T) {
	t.Parallel()
	servingOnDisks(t, 8<<30, func(c *cluster) {
		var engines []string
		for _, n := range c.catalog().Nodes {
			if n.Tier == plan.Engine {
				engines = append(engines, n.ID)
			}
		}
		c.script(func() { c.late = engines })
		c.draw("sum by (k) (x)")
		time.Sleep(time.Minute)
		require.Empty(c, c.served(plan.Auto))

		c.script(func() { c.late = engines[:1] })
		time.Sleep(10 * time.Second)
		require.Contains(c, c.served(plan.Auto), "x")
	})
}

func TestAnAutomaticQueryLeavesWhenItIsNoLongerDrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all, planned := queryUsages{}, []plan.Query{{Expr: "used"}, {Expr: "unused"}}
		require.Equal(t, planned, all.inUse(planned), "a new leader has seen no draw yet")
		time.Sleep(unusedAfter / 2)
		all.note(rules.Reports{"e": {Drawn: []plan.Drawn{{Expr: "used", Time: now()}}}})
		time.Sleep(unusedAfter / 2)
		require.Equal(t, planned[:1], all.inUse(planned))
		require.Empty(t, all.candidates(planned[:1]))
	})
}
