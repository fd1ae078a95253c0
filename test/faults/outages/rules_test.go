//go:build linux

package outages

import (
	"fmt"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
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
	var file strings.Builder
	fmt.Fprintf(&file, `groups:
  - name: alerts
    interval: %s
    rules:
      - {alert: %s, expr: 'sum(rate(http_requests_total[5m])) > 0', annotations: {terrace_patience: 0s}}
      - {alert: %s, expr: 'count(count_over_time(up[1m])) < %d'}
`, ruleInterval, alwaysFiring, hostsMissing, hosts*4/5)
	for rank := range model.Services {
		fmt.Fprintf(&file, `  - name: %[1]s
    interval: 1m
    labels: {service: %[1]s}
    rules:
      - {record: 'service:requests', expr: 'sum(rate(http_requests_total{service="%[1]s"}[5m]))'}
      - {record: 'service:errors', expr: 'sum(rate(http_requests_total{service="%[1]s",code=~"5.."}[5m]))'}
      - {record: 'service:p99', expr: 'histogram_quantile(0.99, sum by (le) (rate(http_request_duration_seconds_bucket{service="%[1]s"}[5m])))'}
      - {record: 'service:error_ratio', expr: 'service:errors{service="%[1]s"} / service:requests{service="%[1]s"}'}
`, fleet.ServiceName(rank))
	}
	return file.String()
}
