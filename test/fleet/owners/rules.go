package owners

import (
	"fmt"
	"strings"

	"github.com/pellucid-freight/terrace/internal/fleet"
)

// RuleGroups returns items for the groups of a rule file: four recording rules for each of the busiest services.
// The last of a group reads the others' points.
func RuleGroups(services int) string {
	var groups strings.Builder
	for rank := range services {
		fmt.Fprintf(&groups, `  - name: %[1]s
    interval: 1m
    labels: {service: %[1]s}
    rules:
      - {record: 'service:requests', expr: 'sum(rate(http_requests_total{service="%[1]s"}[5m]))'}
      - {record: 'service:errors', expr: 'sum(rate(http_requests_total{service="%[1]s",code=~"5.."}[5m]))'}
      - {record: 'service:p99', expr: 'histogram_quantile(0.99, sum by (le) (rate(http_request_duration_seconds_bucket{service="%[1]s"}[5m])))'}
      - {record: 'service:error_ratio', expr: 'service:errors{service="%[1]s"} / service:requests{service="%[1]s"}'}
`, fleet.ServiceName(rank))
	}
	return groups.String()
}
