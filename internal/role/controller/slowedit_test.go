package controller

import (
	"slices"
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

func TestAnEditIsServedBesideAnyKindOfSlowGeneration(t *testing.T) {
	for plans, run := range map[string]func(*testing.T, func(*cluster)){"few queries": serving, "many queries": servingMany} {
		for steps, hasCoarse := range map[string]bool{"slow graphs": false, "slow finer steps": true} {
			t.Run(plans+"/"+steps, func(t *testing.T) {
				run(t, func(c *cluster) {
					c.script(func() {
						c.judge = func(_ string, s *plan.Summary) controlapi.SummaryReport {
							isQuick := s.Input != "slow"
							return controlapi.SummaryReport{Coarse: hasCoarse || isQuick, Ready: isQuick}
						}
					})
					served := func() []string { return slices.Concat(c.served(plan.Large), c.served(plan.Small)) }
					c.installAs("red", "slow")
					time.Sleep(10 * time.Second)
					c.installAs("blue", "quick")
					for range 60 {
						time.Sleep(time.Second)
						require.Equal(c, hasCoarse, slices.Contains(served(), "slow"), "no graph that is served is taken away")
					}
					require.Contains(c, served(), "quick")
				})
			})
		}
	}
}
