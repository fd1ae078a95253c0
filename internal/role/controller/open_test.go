package controller

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

func TestASlowEditHoldsUpNoOtherOwner(t *testing.T) {
	xfail.Always(t, "all owners' edits share one small plan, whose generation serves only once all of it is built")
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
	})
}
