package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

func TestAnInstallIsRefusedWhileNothingCanBeMeasured(t *testing.T) {
	for name, blind := range map[string]func(*cluster){
		"no agent answers":      func(c *cluster) { c.script(func() { c.measuringTakes = time.Hour }) },
		"no aggregator answers": func(c *cluster) { c.stop("g0", "g1") },
	} {
		t.Run(name, func(t *testing.T) {
			serving(t, func(c *cluster) {
				blind(c)
				next := c.state().Next()
				require.ErrorContains(c, refusal(c, admin.InstallMethod, summing("a", "b", "huge")), "try again")
				require.Equal(c, next, c.state().Next())
				require.Equal(c, []string{"a", "b"}, c.owned(plan.DefaultOwner))

				c.installAs("", "a")
				require.Equal(c, []string{"a"}, c.owned(plan.DefaultOwner), "dropping a query needs no size")
			})
		})
	}
}

func TestAPartOfTheFleetStandsForTheWhole(t *testing.T) {
	servingOnDisks(t, 1<<30, func(c *cluster) {
		fits := func(groups int) bool {
			c.script(func() { c.groups["large"] = groups })
			return ask(c, admin.CheckMethod, summing("large")).Fits
		}
		most := 500
		require.True(c, fits(most))
		for fits(most * 5 / 4) {
			most = most * 5 / 4
		}
		c.script(func() { c.leftOut = 1 }) // Two of the four agents.
		require.False(c, fits(most))
		require.True(c, fits(most/2))
	})
}

func TestAYoungMetricThatWillNotFitIsRejectedOnceItIsMeasured(t *testing.T) {
	longtest.Skip(t)
	rejectYoungMetric(t, func(c *cluster) { c.leftOut, c.groups["huge"] = 0, 100_000 })
}

func TestAYoungMetricThatWillNotFitIsRejectedThoughItsAgentIsNeverMeasured(t *testing.T) {
	longtest.Skip(t)
	xfail.Always(t, "the other agents do not show its size, and a young metric's build fits")
	rejectYoungMetric(t, func(*cluster) {})
}

// rejectYoungMetric installs a query while the agent with most of its groups cannot be measured. The build has too few panes to fill the disk.
func rejectYoungMetric(t *testing.T, then func(*cluster)) {
	servingOnDisks(t, 1<<30, func(c *cluster) {
		c.holdBack(plan.Large, plan.Small)
		c.script(func() { c.leftOut = 1 })
		c.installAs("red", "huge")
		c.script(func() {
			then(c)
			c.judge = func(_ string, s *plan.Summary) controlapi.SummaryReport {
				if s.Input == "huge" {
					return controlapi.SummaryReport{Ready: true, Disk: 8 << 20}
				}
				return controlapi.SummaryReport{Ready: true}
			}
		})
		time.Sleep(10 * time.Minute)
		c.requireRejected("red", "huge")
	})
}
