package fleet

import "time"

// Question is a query that no plan has, as an engineer asks it during an incident.
type Question struct {
	Name string
	// Expr may hold $service and $host.
	Expr string
	// Range is how far back a graph goes. It is 0 for an instant query.
	Range time.Duration
}

// Step returns the step that Grafana sends for the question's range, or 0 for an instant query.
func (q Question) Step() time.Duration {
	if q.Range == 0 {
		return 0
	}
	return max(15*time.Second, q.Range/1440)
}

// Incident returns the questions that the speed of unplanned queries is tuned on.
func Incident() []Question {
	const bucket = "http_request_duration_seconds_bucket"
	return []Question{
		{"p99_other_window", `histogram_quantile(0.99, sum by (service, le) (rate(` + bucket + `[10m])))`, time.Hour},
		{"p99_by_region_now", `histogram_quantile(0.99, sum by (region, le) (rate(` + bucket + `[2m])))`, 0},
		{"p95_by_route", `histogram_quantile(0.95, sum by (route, le) (rate(` + bucket + `{service="$service"}[3m])))`, time.Hour},
		{"slowest_hosts_now", `topk(10, histogram_quantile(0.99, sum by (host, le) (rate(` + bucket + `[5m]))))`, 0},
		{"errors_by_region_route", `sum by (region, route) (rate(http_requests_total{code="500"}[2m]))`, time.Hour},
		{"error_ratio_by_route", `sum by (route) (rate(http_requests_total{code="500"}[7m])) / sum by (route) (rate(http_requests_total[7m]))`, 30 * time.Minute},
		{"failing_pods_now", `topk(20, sum by (pod) (increase(http_requests_total{code="500"}[15m])))`, 0},
		{"busiest_hosts", `topk(5, sum by (host) (rate(node_cpu_seconds_total{mode!="idle"}[2m])))`, time.Hour},
		{"full_hosts_now", `node_memory_MemAvailable_bytes / node_memory_MemTotal_bytes < 0.2`, 0},
		{"deep_queues", `queue_depth > 80`, 30 * time.Minute},
		{"load_spread", `stddev by (region) (node_load1)`, time.Hour},
		{"pod_cpu_p90", `quantile by (region) (0.9, rate(process_cpu_seconds_total[3m]))`, time.Hour},
		{"native_p99", `histogram_quantile(0.99, sum by (region) (rate(rpc_duration_seconds[4m])))`, time.Hour},
		{"peak_rate_now", `max_over_time(sum by (service) (rate(http_requests_total[2m]))[30m:1m])`, 0},
		{"against_before", `sum by (code) (rate(http_requests_total[3m])) / sum by (code) (rate(http_requests_total[3m] offset 20m))`, 30 * time.Minute},
		{"cpu_per_request", `sum by (service) (rate(process_cpu_seconds_total[4m])) / sum by (service) (rate(http_requests_total[4m]))`, time.Hour},
		{"one_host", `sum by (service, code) (rate(http_requests_total{host="$host"}[2m]))`, time.Hour},
		{"day_p99", `histogram_quantile(0.99, sum by (region, le) (rate(` + bucket + `[10m])))`, 24 * time.Hour},
		{"day_errors", `sum by (service) (rate(http_requests_total{code="500"}[10m]))`, 24 * time.Hour},
	}
}

// HeldOut returns other questions of the same sort. They show whether a gain on Incident is general, so do not profile or tune on them.
func HeldOut() []Question {
	const bucket = "http_request_duration_seconds_bucket"
	return []Question{
		{"median_by_route", `histogram_quantile(0.5, sum by (route, le) (irate(` + bucket + `[1m])))`, 45 * time.Minute},
		{"slow_share_now", `1 - sum by (service) (increase(` + bucket + `{le="0.5"}[20m])) / sum by (service) (increase(http_request_duration_seconds_count[20m]))`, 0},
		{
			"slowest_pods",
			`topk(5, sum by (pod) (rate(http_request_duration_seconds_sum[3m])) / sum by (pod) (rate(http_request_duration_seconds_count[3m])))`,
			20 * time.Minute,
		},
		{"not_found_now", `sort_desc(sum by (service, region) (rate(http_requests_total{code=~"4.."}[6m])) > 0)`, 0},
		{"restarts_now", `count by (service) (resets(http_requests_total[30m]) > 0)`, 0},
		{"iowait", `avg by (region) (rate(node_cpu_seconds_total{mode="iowait"}[90s]))`, time.Hour},
		{"growing_pods_now", `topk(10, deriv(process_resident_memory_bytes[20m]))`, 0},
		{"queues_on_loaded_hosts", `max by (service) (queue_depth and on (host) node_load1 > 2)`, time.Hour},
		{"quietest_hosts_now", `bottomk(3, rate(node_network_receive_bytes_total[10m])) by (region)`, 0},
		{"clock_spread", `stdvar(node_timex_offset_seconds)`, time.Hour},
		{"pooled_p999_now", `quantile(0.999, max_over_time(request_latency_seconds[10m]))`, 0},
		{"native_mean", `histogram_avg(sum by (service) (rate(rpc_duration_seconds[2m])))`, 30 * time.Minute},
		{"pods_per_host_now", `count_values("pods", count by (host) (queue_depth))`, 0},
		{"service_by_host", `sum by (host) (rate(http_requests_total{service="$service"}[2m]))`, time.Hour},
		{"spikes_now", `max by (service) (max_over_time(rate(http_requests_total{code="500"}[1m])[20m:30s]))`, 0},
		{"day_traffic", `sum by (region, code) (rate(http_requests_total[8m]))`, 24 * time.Hour},
	}
}
