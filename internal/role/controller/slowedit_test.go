package controller

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

func TestASlowEditHoldsUpNoOtherOwner(t *testing.T) {
	servingMany(t, func(c *cluster) {
		c.script(func() {
			c.judge = func(_ string, s *plan.Summary) controlapi.SummaryReport {
				return controlapi.SummaryReport{Ready: !strings.Contains(s.Input, "slow")}
			}
		})
		c.installAs("red", "slow")
		c.installAs("blue", "quick")
		time.Sleep(time.Minute)
		require.Contains(c, c.served(plan.Small), "quick")

		c.script(func() {
			c.judge = func(string, *plan.Summary) controlapi.SummaryReport { return controlapi.SummaryReport{Ready: true} }
		})
		time.Sleep(time.Minute)
		require.Contains(c, c.served(plan.Large), "slow", "a fold has built it")
	})
}

func TestASlowEditThatHoldsUpNobodyStaysInTheSmallPlan(t *testing.T) {
	servingMany(t, func(c *cluster) {
		built := false
		c.script(func() {
			c.judge = func(_ string, s *plan.Summary) controlapi.SummaryReport {
				return controlapi.SummaryReport{Ready: built || !strings.Contains(s.Input, "slow")}
			}
		})
		c.installAs("red", "slow")
		time.Sleep(2 * time.Minute)
		c.script(func() { built = true })
		time.Sleep(10 * time.Second)
		require.Contains(c, c.served(plan.Small), "slow")
	})
}
