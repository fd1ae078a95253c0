package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

func TestARollbackDoesNotWaitForThePartialGenerationThatItUndoes(t *testing.T) {
	for track, run := range map[plan.Track]func(*testing.T, func(*cluster)){plan.Large: serving, plan.Small: servingMany} {
		t.Run(string(track), func(t *testing.T) {
			run(t, func(c *cluster) {
				c.script(func() {
					c.judge = func(_ string, s *plan.Summary) controlapi.SummaryReport {
						return controlapi.SummaryReport{Coarse: true, Ready: s.Input != "slow"}
					}
				})
				for _, metric := range []string{"good", "slow"} {
					c.installAs("red", metric)
					time.Sleep(10 * time.Second)
				}
				require.NotZero(c, c.catalog().Rollout(track).Partial)

				ask(c, admin.RollbackMethod, admin.RollbackRequest{Owner: "red"})
				time.Sleep(10 * time.Second)
				require.Contains(c, c.served(track), "good")
				require.Zero(c, c.catalog().Unserved)
				require.False(c, c.catalog().Building())
			})
		})
	}
}

func TestAnEditOfAQueryLeavesThePartialGenerationThatServesIt(t *testing.T) {
	serving(t, func(c *cluster) {
		c.script(func() {
			c.judge = func(_ string, s *plan.Summary) controlapi.SummaryReport {
				return controlapi.SummaryReport{Coarse: true, Ready: s.Input != "slow"}
			}
		})
		partial := c.installAs("", "slow").Generation
		time.Sleep(10 * time.Second)
		longer := summing("slow")
		longer.Queries[0].History = (48 * time.Hour).Milliseconds()
		require.True(c, ask(c, admin.InstallMethod, longer).Fits)
		time.Sleep(10 * time.Second)
		require.Equal(c, partial, c.catalog().Rollout(plan.Large).Active)
	})
}

func TestAQueryThatWasRemovedCannotComeBackToRoomThatAnotherWasGiven(t *testing.T) {
	serving(t, func(c *cluster) {
		large := func(owner string, groups int) admin.PlanRequest {
			r := summing("small", "of_"+owner)
			r.Owner, r.IfChanged, r.Queries[1].Groups = owner, true, groups
			return r
		}
		groups := 100
		for ask(c, admin.CheckMethod, large("red", groups*3/2)).Fits {
			groups = groups * 3 / 2
		}
		require.True(c, ask(c, admin.InstallMethod, large("red", groups)).Fits)
		time.Sleep(10 * time.Second)
		c.holdBack(plan.Large, plan.Small)
		c.installAs("green", "g")
		c.installAs("red", "small")
		require.True(c, ask(c, admin.InstallMethod, large("blue", groups)).Fits)

		require.ErrorContains(c, refusal(c, admin.AbortMethod, admin.AbortRequest{Owner: "red"}), "no longer fit")
		require.False(c, ask(c, admin.InstallMethod, large("red", groups)).Fits)
		require.False(c, ask(c, admin.RollbackMethod, admin.RollbackRequest{Owner: "red"}).Fits)
		require.Equal(c, []string{"small"}, c.owned("red"))
	})
}
