package controller

import (
	"testing"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

func TestAYoungMetricThatWillNotFitIsRejectedOnceItIsMeasured(t *testing.T) {
	rejectYoungMetric(t, func(c *cluster) { c.measuringTakes = 0 })
}

func TestAYoungMetricThatWillNotFitIsRejectedThoughItIsNeverMeasured(t *testing.T) {
	xfail.Always(t, "the build is the only test of an unmeasured install, and a young metric's build fits")
	rejectYoungMetric(t, func(*cluster) {})
}

// rejectYoungMetric installs a query while no agent can be measured. The build has too few panes to fill the disk.
func rejectYoungMetric(t *testing.T, then func(*cluster)) {
	servingOnDisks(t, 1<<30, func(c *cluster) {
		c.holdBack(plan.Large, plan.Small)
		c.script(func() { c.groups["huge"], c.measuringTakes = 100_000, time.Hour })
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
