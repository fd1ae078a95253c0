package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

func TestUndoingReturnsToAnInstallThatBecameActiveAfterTheNextWasMade(t *testing.T) {
	for _, command := range []string{"abort", "rollback"} {
		t.Run(command, func(t *testing.T) {
			servingMany(t, func(c *cluster) {
				readyThrough := func(generation uint64) {
					c.script(func() {
						c.judge = func(_ string, s *plan.Summary) controlapi.SummaryReport {
							return controlapi.SummaryReport{Ready: s.Key.Generation <= generation}
						}
					})
				}
				c.installAs("red", "a")
				time.Sleep(10 * time.Second)
				readyThrough(3)
				c.installAs("red", "a", "b")
				require.True(c, c.installAs("red", "a", "b", "c").Waits)
				readyThrough(4)
				time.Sleep(10 * time.Second)
				require.ElementsMatch(c, []string{"a", "b"}, c.served(plan.Small))

				if command == "abort" {
					ask(c, admin.AbortMethod, admin.AbortRequest{Owner: "red"})
				} else {
					c.holdBack()
					time.Sleep(10 * time.Second)
					ask(c, admin.RollbackMethod, admin.RollbackRequest{Owner: "red"})
				}
				require.Equal(c, []string{"a", "b"}, c.owned("red"))
			})
		})
	}
}

func TestAnAbortThatNamesAnotherOwnersGenerationChangesNothing(t *testing.T) {
	servingMany(t, func(c *cluster) {
		c.holdBack(plan.Small)
		reds := c.installAs("red", "r").Generation
		c.installAs("blue", "b")
		require.ErrorContains(c, refusal(c, admin.AbortMethod, admin.AbortRequest{Owner: "blue", Generation: reds}), "nothing was changed")
		require.Equal(c, []string{"b"}, c.owned("blue"))
		require.Equal(c, reds, ask(c, admin.AbortMethod, admin.AbortRequest{Owner: "red", Generation: reds}).Generation)
	})
}
