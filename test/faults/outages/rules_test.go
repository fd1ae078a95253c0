//go:build linux

package outages

import (
	"fmt"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/owners"
)

const (
	ruleInterval = 15 * time.Second
	// alwaysFiring is a real alert, which no failure may resolve.
	alwaysFiring = "FleetHasTraffic"
	// hostsMissing is right only once a region has been away for longer than the patience.
	hostsMissing = "HostsMissing"
)

// ruleFile has those two alerts, and a group of recording rules for each service. The last of a group reads the others' points.
func ruleFile(model fleet.Model, hosts int) string {
	alerts := fmt.Sprintf(`groups:
  - name: alerts
    interval: %s
    rules:
      - {alert: %s, expr: 'sum(rate(http_requests_total[5m])) > 0', annotations: {terrace_patience: 0s}}
      - {alert: %s, expr: 'count(count_over_time(up[1m])) < %d'}
`, ruleInterval, alwaysFiring, hostsMissing, hosts*4/5)
	return alerts + owners.RuleGroups(model.Services)
}
