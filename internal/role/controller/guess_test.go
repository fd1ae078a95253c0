package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func (c *cluster) requireRejected(owner, metric string) {
	c.Helper()
	for _, g := range c.catalog().Generations {
		for _, s := range c.state().Installed(g.Number).Plan.Summaries {
			require.False(c, s.Input == metric && g.State != plan.Aborted, "generation %d is %s", g.Number, g.State)
		}
	}
	require.NotContains(c, c.owned(owner), metric)
	require.Zero(c, c.catalog().Unserved)
	require.Equal(c, []string{"install_rejected"}, problemCodes(c.status()))
	require.Contains(c, c.status().Problems[0].Message, metric)
}

func TestAGuessedInstallIsMeasuredBeforeItBecomesActive(t *testing.T) {
	for name, installed := range map[string][]string{"few queries": {"a", "b"}, "many queries": many} {
		t.Run(name, func(t *testing.T) {
			servingOnDisks(t, 1<<30, func(c *cluster) {
				c.installAs("", installed...)
				time.Sleep(3 * time.Second)
				c.holdBack(plan.Large, plan.Small)
				c.script(func() { c.leftOut = 1 })
				c.installAs("blue", "huge")
				c.installAs("red", "modest")
				c.script(func() { c.leftOut, c.groups["huge"] = 0, 100_000 })
				c.stop("c0")
				c.holdBack()
				time.Sleep(takeoverAfter + 20*time.Second)
				c.requireRejected("blue", "huge")
				require.True(c, c.catalog().Owner("red").Active)
				require.Equal(c, []string{"modest"}, c.owned("red"))

				c.installAs("blue", "smaller")
				require.Empty(c, c.status().Problems)
			})
		})
	}
}

func TestAPlanWhoseLargestAgentCannotBeMeasuredIsRejectedByItsBuild(t *testing.T) {
	longtest.Skip(t)
	servingOnDisks(t, 1<<30, func(c *cluster) {
		c.script(func() {
			c.leftOut = 1
			c.judge = func(_ string, s *plan.Summary) controlapi.SummaryReport {
				if s.Input == "huge" {
					return controlapi.SummaryReport{Disk: 1 << 30, Problem: wire.Errorf(wire.OverBudget, "it has outgrown its disk")}
				}
				return controlapi.SummaryReport{Ready: true}
			}
		})
		c.installAs("", "huge")
		time.Sleep(10 * time.Minute)
		c.requireRejected(plan.DefaultOwner, "huge")
		require.Equal(c, []string{"a", "b"}, c.served(plan.Large))
	})
}

func TestAGuessedInstallIsNotRejectedForWhatItCannotHelp(t *testing.T) {
	for name, then := range map[string]func(c *cluster){
		"an agent stays unmeasured": func(*cluster) {},
		"another's query has grown": func(c *cluster) { c.leftOut, c.groups["a"] = 0, 100_000 },
	} {
		t.Run(name, func(t *testing.T) {
			servingOnDisks(t, 1<<30, func(c *cluster) {
				c.script(func() { c.leftOut = 1 })
				c.installAs("red", "modest")
				c.script(func() { then(c) })
				time.Sleep(5 * time.Second)
				require.Contains(c, c.served(plan.Large), "modest")
			})
		})
	}
}

func TestARejectionKeepsAnEarlierInstallThatFits(t *testing.T) {
	longtest.Skip(t)
	for name, installed := range map[string][]string{"few queries": {"a", "b"}, "many queries": many} {
		for first, second := range map[string]string{"modest": "huge", "huge": "modest"} {
			t.Run(name+", first "+first, func(t *testing.T) {
				servingOnDisks(t, 1<<30, func(c *cluster) {
					c.installAs("", installed...)
					time.Sleep(3 * time.Second)
					c.holdBack(plan.Large, plan.Small)
					c.script(func() { c.leftOut = 1 })
					c.installAs("red", first)
					c.installAs("red", first, second)
					c.script(func() { c.leftOut, c.groups["huge"] = 0, 100_000 })
					c.holdBack()
					time.Sleep(20 * time.Second)
					c.requireRejected("red", "huge")
					kept := map[string][]string{"modest": {"modest"}}[first]
					require.Equal(c, kept, c.owned("red"))

					c.installAs("red", kept...)
					require.Empty(c, c.status().Problems, "an install that changes nothing ends the notice")
				})
			})
		}
	}
}

// installBeforeItsData installs a query of a metric that no agent has, and then gives that so many groups.
func (c *cluster) installBeforeItsData(wait time.Duration, groups int) (generation uint64) {
	c.script(func() { c.absent = []string{"later"} })
	generation = c.installAs("red", "later").Generation
	time.Sleep(wait)
	require.Contains(c, c.served(plan.Large), "later")
	c.script(func() { c.absent, c.groups["later"] = nil, groups })
	time.Sleep(wait + 15*time.Second)
	return generation
}

func TestAPlanThatIsAdmittedBeforeItsDataIsMeasuredOnceThatComes(t *testing.T) {
	servingOnDisks(t, 1<<30, func(c *cluster) {
		c.installBeforeItsData(time.Minute, 100_000)
		require.Equal(c, []string{"a", "b"}, c.served(plan.Large), "the summary would fill the disks, though no engine has said so yet")
		require.Equal(c, []string{"later"}, c.owned("red"))
		problems := c.status().Problems
		require.Len(c, problems, 1)
		require.Contains(c, problems[0].Message, "later")
		require.Contains(c, problems[0].Message, "disk")
	})
}

func TestAGuessThatIsTooLowCostsNoRolloutWhileThereIsRoom(t *testing.T) {
	servingOnDisks(t, 1<<30, func(c *cluster) {
		generation := c.installBeforeItsData(10*time.Second, 300)
		require.Equal(c, generation+1, c.state().Next())
		require.Contains(c, c.served(plan.Large), "later")
		require.Empty(c, c.status().Problems)
	})
}

func TestAGuessedPlanThatAgentsCannotKeepUpWithGoesToRaw(t *testing.T) {
	servingOnDisks(t, 1<<30, func(c *cluster) {
		c.script(func() { c.agentSeries = 50_000_000 })
		c.installBeforeItsData(10*time.Second, 1)
		require.Equal(c, []string{"a", "b"}, c.served(plan.Large))
		problems := c.status().Problems
		require.Len(c, problems, 1)
		require.Contains(c, problems[0].Message, "later")
		require.Contains(c, problems[0].Message, "cores")
	})
}

func TestAGuessedSummaryWhoseCellsCostMoreThanAskingIsGivenUp(t *testing.T) {
	servingOnDisks(t, 1<<40, func(c *cluster) {
		c.stop("e0", "e1")
		c.addEngine("e0", 1<<40, 1<<40)
		c.addEngine("e1", 1<<40, 1<<40)
		time.Sleep(5 * time.Second)
		c.script(func() { c.absent = []string{"later"} })
		require.True(c, ask(c, admin.InstallMethod, admin.PlanRequest{Owner: "red", Queries: []plan.Query{
			{Name: "later", Expr: "sum by (k) (later)", Filters: []string{"service"}, Pinned: []string{"service"}},
			{Name: "values", Expr: "count by (k) (other)", DropDown: true},
		}}).Fits)
		time.Sleep(10 * time.Second)
		require.Contains(c, c.served(plan.Large), "later")
		c.script(func() { c.absent, c.groups["later"] = nil, 100_000 })
		time.Sleep(30 * time.Second)
		require.NotContains(c, c.served(plan.Large), "later")
		require.NotEmpty(c, c.planOf(plan.Large, plan.Active).Asked)
		require.Empty(c, c.status().Problems)
	})
}
