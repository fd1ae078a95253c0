package fleet

import (
	"fmt"
	"strings"
	"time"
)

// ExampleQuery is a planned query to try on a simulated fleet.
const ExampleQuery = `histogram_quantile(0.99, sum by (service, le) (rate(http_request_duration_seconds_bucket[5m])))`

// Panel is one panel of the fleet's on-call dashboard.
type Panel struct {
	Name string
	// Expr may hold $window, and $filter where the matcher of a dashboard variable goes.
	Expr string
	// Filter is the label of that variable: service or region.
	Filter string
	// Instant panels are tables and stats. The others are graphs.
	Instant bool
	// Windows are the values of $window, shortest first. A graph without them uses RateInterval.
	Windows []time.Duration
	// Total marks a panel that adds up the whole fleet, so that one missing or doubled host shows.
	Total bool
}

// RateInterval is Grafana's $__rate_interval at its default scrape interval.
func RateInterval(step time.Duration) time.Duration { return max(step+15*time.Second, time.Minute) }

// Query fills in a panel's window and filter value. An empty value leaves the filter out.
func (p Panel) Query(window time.Duration, value string) string {
	filter := ""
	if value != "" {
		filter = fmt.Sprintf("%s=~%q", p.Filter, value)
	}
	expr := strings.ReplaceAll(p.Expr, "$window", fmt.Sprintf("%.0fs", window.Seconds()))
	return tidyFilter.Replace(strings.ReplaceAll(expr, "$filter", filter))
}

var tidyFilter = strings.NewReplacer("{}", "", ",}", "}")

// PlannedWindows returns every window that a panel is asked for with.
func (p Panel) PlannedWindows() []time.Duration {
	switch {
	case p.Windows != nil:
		return p.Windows
	case strings.Contains(p.Expr, "$window"):
		return []time.Duration{RateInterval(15 * time.Second), RateInterval(time.Minute)}
	}
	return []time.Duration{RateInterval(15 * time.Second)}
}

// Queries returns the query file that plans every request of Dashboard.
func Queries() []byte { return queries("") }

// QueriesOfNow is Queries for users who look at tables only as they are now.
func QueriesOfNow() []byte { return queries("    history: 10m\n") }

func queries(forTables string) []byte {
	file := []byte("queries:\n")
	for _, p := range Dashboard() {
		windows := p.PlannedWindows()
		for _, window := range windows {
			name := p.Name
			if len(windows) > 1 {
				name = fmt.Sprintf("%s_%.0fs", name, window.Seconds())
			}
			file = fmt.Appendf(file, "  - name: %s\n    expr: %q\n", name, p.Query(window, ""))
			if p.Instant {
				file = append(file, forTables...)
			}
			if p.Filter != "" {
				file = fmt.Appendf(file, "    filters: [%s]\n", p.Filter)
			}
		}
	}
	return file
}

// Dashboard returns the panels, most popular first.
func Dashboard() []Panel {
	const (
		bucket   = "http_request_duration_seconds_bucket"
		requests = "rate(http_requests_total{$filter}[$window])"
		failures = `rate(http_requests_total{code=~"5..",$filter}[$window])`
	)
	var (
		five  = []time.Duration{5 * time.Minute}
		hour  = []time.Duration{5 * time.Minute, time.Hour}
		day   = []time.Duration{5 * time.Minute, time.Hour, 6 * time.Hour, 24 * time.Hour}
		ratio = func(by string) string {
			return fmt.Sprintf("sum %[1]s(%[2]s) / sum %[1]s(%[3]s)", by, failures, requests)
		}
		latency = func(q float64, by string) string {
			return fmt.Sprintf("histogram_quantile(%g, sum by (%sle) (rate(%s{$filter}[$window])))", q, by, bucket)
		}
	)
	return []Panel{
		{Name: "service_p99", Expr: latency(0.99, ""), Filter: "service", Windows: five},
		{Name: "p99_by_service_now", Expr: latency(0.99, "service, "), Instant: true, Windows: day},
		{Name: "service_rate", Expr: "sum(" + requests + ")", Filter: "service"},
		{Name: "busiest_services_now", Expr: "topk(10, sum by (service) (" + requests + "))", Instant: true, Windows: day},
		{Name: "service_error_ratio", Expr: ratio(""), Filter: "service", Windows: five},
		{Name: "fleet_rate", Expr: "sum(" + requests + ")", Windows: five, Total: true},
		{Name: "p99_by_service", Expr: latency(0.99, "service, "), Windows: five},
		{Name: "slowest_services_now", Expr: "topk(10, " + latency(0.99, "service, ") + ")", Instant: true, Windows: hour},
		{Name: "service_p50", Expr: latency(0.5, ""), Filter: "service", Windows: five},
		{Name: "hosts_up_now", Expr: "sum(up)", Instant: true, Total: true},
		{Name: "rate_by_service", Expr: "sum by (service) (" + requests + ")", Windows: five},
		{Name: "pooled_p99_now", Expr: `quantile_over_time_by(0.99, request_latency_seconds[$window], "service")`, Instant: true, Windows: day},
		{Name: "region_p99", Expr: latency(0.99, ""), Filter: "region", Windows: five},
		{Name: "service_rate_by_code", Expr: "sum by (code) (" + requests + ")", Filter: "service"},
		{Name: "fleet_p99", Expr: latency(0.99, "")},
		{Name: "error_ratio_by_service_now", Expr: ratio("by (service) "), Instant: true, Windows: hour},
		{Name: "busiest_services", Expr: "topk(5, sum by (service) (" + requests + "))", Windows: five},
		{Name: "hottest_pods_now", Expr: "topk(10, rate(process_cpu_seconds_total[$window]))", Instant: true, Windows: five},
		{Name: "native_p99", Expr: "histogram_quantile(0.99, sum(rate(rpc_duration_seconds{$filter}[$window])))", Filter: "service", Windows: five},
		{Name: "fleet_requests_now", Expr: "sum(increase(http_requests_total[$window]))", Instant: true, Windows: day, Total: true},
		{Name: "p99_by_region", Expr: latency(0.99, "region, "), Windows: five},
		{Name: "service_errors", Expr: "sum(" + failures + ") or vector(0)", Filter: "service", Windows: five},
		{Name: "p50_by_service_now", Expr: latency(0.5, "service, "), Instant: true, Windows: hour},
		{Name: "load_by_region", Expr: "avg by (region) (node_load1)"},
		{Name: "service_memory", Expr: "max(process_resident_memory_bytes{$filter})", Filter: "service"},
		{Name: "latency_gauge_p90_now", Expr: "quantile by (service) (0.9, request_latency_seconds)", Instant: true},
		{Name: "rate_by_region", Expr: "sum by (region) (" + requests + ")"},
		{Name: "service_mean_latency", Filter: "service", Windows: five, Expr: "sum(rate(http_request_duration_seconds_sum{$filter}[$window]))" +
			" / sum(rate(http_request_duration_seconds_count{$filter}[$window]))"},
		{Name: "p99_by_route", Expr: latency(0.99, "route, "), Windows: five},
		{Name: "failing_services_now", Expr: ratio("by (service) ") + " > 0.01", Instant: true, Windows: five},
		{Name: "cpu_by_mode", Expr: `sum by (mode) (rate(node_cpu_seconds_total{mode!="idle"}[$window]))`, Total: true},
		{Name: "pooled_p99_by_region", Expr: `quantile_over_time_by(0.99, request_latency_seconds[$window], "region")`, Windows: five},
		{Name: "native_p99_by_service_now", Expr: "histogram_quantile(0.99, sum by (service) (rate(rpc_duration_seconds[$window])))", Instant: true, Windows: hour},
		{Name: "region_error_percent", Expr: "100 * " + ratio(""), Filter: "region", Windows: five},
		{Name: "largest_pods_now", Expr: "topk(10, process_resident_memory_bytes)", Instant: true},
		{Name: "pods_by_service_now", Expr: "count by (service) (queue_depth)", Instant: true, Total: true},
		{Name: "busiest_routes_now", Expr: "topk(20, sum by (service, route) (" + requests + "))", Instant: true, Windows: five},
		{Name: "fleet_p50", Expr: latency(0.5, "")},
		{Name: "service_queue", Expr: "avg(queue_depth{$filter})", Filter: "service"},
		{Name: "load_p95_by_region", Expr: "quantile by (region) (0.95, node_load1)"},
		{Name: "memory_used_by_region", Expr: "1 - sum by (region) (node_memory_MemAvailable_bytes) / sum by (region) (node_memory_MemTotal_bytes)"},
		{Name: "network_in", Expr: "sum by (region) (irate(node_network_receive_bytes_total[$window])) * 8", Windows: five},
		{Name: "peak_queue_now", Expr: "max by (service) (max_over_time(queue_depth[$window]))", Instant: true, Windows: day},
		{Name: "hosts_by_region", Expr: "count by (region) (up)", Total: true},
		{Name: "tightest_memory_now", Expr: "bottomk(5, node_memory_MemAvailable_bytes)", Instant: true},
		{Name: "cpu_by_service", Expr: "sum without (host, pod, region) (rate(process_cpu_seconds_total[$window]))", Windows: five},
		{Name: "clock_offset_p10", Expr: "quantile(0.1, node_timex_offset_seconds)"},
		{Name: "deep_queues", Expr: "count(queue_depth > 50) or vector(0)"},
		{Name: "least_memory_by_region", Expr: "min by (region) (node_memory_MemAvailable_bytes)"},
		{Name: "rate_against_before", Expr: "sum(rate(http_requests_total[$window])) / sum(rate(http_requests_total[$window] offset 10m))", Windows: five},
	}
}
