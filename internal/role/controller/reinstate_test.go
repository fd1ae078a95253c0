package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

func TestAQueryReturnsFromRawOnceItHasShrunk(t *testing.T) {
	servingOnDisks(t, 1<<30, func(c *cluster) {
		c.script(func() { c.groups["a"] = 100_000 })
		c.outgrow(c.pastReservation())
		time.Sleep(4 * time.Minute)
		require.Equal(c, []plan.State{plan.Retired, plan.Active}, c.states(), "no plan is staged while it fits nowhere")
		require.Equal(c, []string{"query_demoted"}, problemCodes(c.status()))
		c.script(func() { c.groups["a"] = 0 })
		c.outgrow(0)
		time.Sleep(4 * time.Minute)
		require.Len(c, c.plan(plan.Active).Summaries, 2)
		require.Empty(c, c.status().Problems)
	})
}

func TestGroupsThatKeepCrowdingASummaryGetRoom(t *testing.T) {
	serving(t, func(c *cluster) {
		const groups = 20_000
		crowd := func(lasting bool) {
			c.script(func() {
				c.groups["a"] = groups
				c.judge = func(_ string, s *plan.Summary) controlapi.SummaryReport {
					if s.Input == "a" && s.Reserved[plan.Engine].Groups < groups {
						return controlapi.SummaryReport{Ready: true, Holes: []string{`{service="s0"} are too many`}, Crowded: lasting}
					}
					return controlapi.SummaryReport{Ready: true}
				}
			})
			time.Sleep(30 * time.Second)
		}
		crowd(false)
		require.Equal(c, []plan.State{plan.Active}, c.states(), "a bad release makes no new generation")
		require.Equal(c, []string{"summary_lacks_groups"}, problemCodes(c.status()))
		require.Contains(c, c.status().Problems[0].Message, `service="s0"`)
		crowd(true)
		require.Equal(c, []plan.State{plan.Retired, plan.Active}, c.states())
		require.Empty(c, c.status().Problems)
	})
}
