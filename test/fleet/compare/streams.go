//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/support/peers"
)

// This rival is vmagent's stream aggregation. Each panel has streams with exactly the labels that it needs, so no
// query adds series up. A stream has no sliding window, so queries are left with the window and what follows it.

const (
	// streamInterval serves the finest step. Tables with a window of an hour or more read coarser streams.
	streamInterval, coarseInterval = 15 * time.Second, time.Minute
	// eachSeries and allSeries are groupings.
	eachSeries, allSeries = "*", "__name__"
)

// stream is one rule of vmagent's.
type stream struct {
	match, by, output string
	interval          time.Duration
}

var notInName = regexp.MustCompile(`\W+`)

func (s stream) name() string {
	return "stream:" + notInName.ReplaceAllString(fmt.Sprint(s.match, " ", s.by, " ", s.output, " ", s.interval), "_")
}

func (s stream) config() string {
	options := "staleness_interval: 5m, "
	if s.by != eachSeries {
		options += "by: [" + s.by + "], "
	}
	// These would count a host twice if it is scraped twice in an interval.
	if s.output == "sum_samples" || s.output == "avg" || strings.HasPrefix(s.output, "quantiles") {
		options += fmt.Sprintf("dedup_interval: %v, ", s.interval)
	}
	return fmt.Sprintf("- {match: %q, interval: %v, %soutputs: [%q], output_relabel_configs: "+
		"[{target_label: __name__, replacement: %q}, {action: labeldrop, regex: quantile}]}\n", s.match, s.interval, options, s.output, s.name())
}

// past returns the query that gives what the stream would have put out. vmagent itself aggregates only by the wall clock.
func (s stream) past() string {
	by, each := "by ("+s.by+")", fmt.Sprintf("%s[%.0fs]", s.match, s.interval.Seconds())
	if s.by == eachSeries {
		by = "without (__name__)"
	}
	if q, ok := strings.CutPrefix(s.output, "quantiles("); ok {
		return fmt.Sprintf("quantile %s (%s, %s)", by, strings.TrimSuffix(q, ")"), s.match)
	}
	switch s.output {
	case "increase":
		return fmt.Sprintf("sum %s (increase(%s))", by, each)
	case "histogram_bucket":
		return fmt.Sprintf("running_sum(sum by (vmrange, %s) (histogram_over_time(%s)))", s.by, each)
	case "min", "max":
		return fmt.Sprintf("%[1]s %[2]s (%[1]s_over_time(%[3]s))", s.output, by, each)
	}
	operator := map[string]string{"sum_samples": "sum", "count_series": "count", "avg": "avg", "last": "sum"}[s.output]
	return fmt.Sprintf("%s %s (%s)", operator, by, s.match)
}

// streamed writes one request in terms of streams, and notes which it reads.
type streamed struct {
	window time.Duration
	filter string
	reads  []stream
}

func (q *streamed) read(match, by, output string) string {
	s := stream{match, by, output, streamInterval}
	if q.window >= time.Hour {
		s.interval = coarseInterval
	}
	q.reads = append(q.reads, s)
	return s.name() + q.filter
}

func (q *streamed) over(function, match, by, output string) string {
	return fmt.Sprintf("%s(%s[%.0fs])", function, q.read(match, by, output), q.window.Seconds())
}

// rate takes a mean, which an interval that has yet to arrive does not lower.
func (q *streamed) rate(match, by string) string {
	mean := q.over("avg_over_time", match, by, "increase")
	return fmt.Sprintf("(%s / %.0f)", mean, q.reads[len(q.reads)-1].interval.Seconds())
}

func (q *streamed) quantile(phi float64, match, by string) string {
	return fmt.Sprintf("histogram_quantile(%g, %s)", phi, q.over("sum_over_time", match, by, "increase"))
}

const requests = "http_requests_total"

func (q *streamed) errorRatio(by string) string {
	return q.rate(requests+`{code=~"5.."}`, by) + " / " + q.rate(requests, by)
}

func (q *streamed) pooled(by string) string {
	return "histogram_quantile(0.99, " + q.over("increase", "request_latency_seconds", by, "histogram_bucket") + ")"
}

// panel is the rewriting itself. It must have a case for each panel of fleet.Dashboard.
func (q *streamed) panel(name string) string {
	const (
		duration, native = "http_request_duration_seconds", "rpc_duration_seconds_bucket"
		bucket           = duration + "_bucket"
		cpu, resident    = "process_cpu_seconds_total", "process_resident_memory_bytes"
		available        = "node_memory_MemAvailable_bytes"
	)
	switch name {
	case "service_p99", "p99_by_service", "p99_by_service_now":
		return q.quantile(0.99, bucket, "service, le")
	case "service_p50", "p50_by_service_now":
		return q.quantile(0.5, bucket, "service, le")
	case "slowest_services_now":
		return "topk(10, " + q.quantile(0.99, bucket, "service, le") + ")"
	case "region_p99", "p99_by_region":
		return q.quantile(0.99, bucket, "region, le")
	case "p99_by_route":
		return q.quantile(0.99, bucket, "route, le")
	case "fleet_p99":
		return q.quantile(0.99, bucket, "le")
	case "fleet_p50":
		return q.quantile(0.5, bucket, "le")
	case "native_p99", "native_p99_by_service_now":
		return q.quantile(0.99, native, "service, vmrange")
	case "pooled_p99_now":
		return q.pooled("service")
	case "pooled_p99_by_region":
		return q.pooled("region")
	case "service_mean_latency":
		return q.rate(duration+"_sum", "service") + " / " + q.rate(duration+"_count", "service")

	case "service_rate", "rate_by_service":
		return q.rate(requests, "service")
	case "busiest_services_now":
		return "topk(10, " + q.rate(requests, "service") + ")"
	case "busiest_services":
		return "topk(5, " + q.rate(requests, "service") + ")"
	case "busiest_routes_now":
		return "topk(20, " + q.rate(requests, "service, route") + ")"
	case "service_rate_by_code":
		return q.rate(requests, "service, code")
	case "rate_by_region":
		return q.rate(requests, "region")
	case "fleet_rate":
		return q.rate(requests, allSeries)
	case "fleet_requests_now":
		return q.over("sum_over_time", requests, allSeries, "increase")
	case "rate_against_before":
		mean := q.over("avg_over_time", requests, allSeries, "increase")
		return mean + " / " + strings.TrimSuffix(mean, ")") + " offset 10m)"
	case "service_error_ratio", "error_ratio_by_service_now":
		return q.errorRatio("service")
	case "failing_services_now":
		return q.errorRatio("service") + " > 0.01"
	case "region_error_percent":
		return "100 * " + q.errorRatio("region")
	case "service_errors":
		return "sum" + q.rate(requests+`{code=~"5.."}`, "service") + orZero

	case "hottest_pods_now":
		return "topk(10, " + q.rate(cpu, eachSeries) + ")"
	case "cpu_by_service":
		return q.rate(cpu, "service")
	case "cpu_by_mode":
		return q.rate(`node_cpu_seconds_total{mode!="idle"}`, "mode")
	case "network_in":
		return fmt.Sprintf("%s * 8 / %.0f", q.read("node_network_receive_bytes_total", "region", "increase"), streamInterval.Seconds())

	case "hosts_up_now":
		return q.read("up", allSeries, "sum_samples")
	case "hosts_by_region":
		return q.read("up", "region", "count_series")
	case "load_by_region":
		return q.read("node_load1", "region", "avg")
	case "load_p95_by_region":
		return q.read("node_load1", "region", "quantiles(0.95)")
	case "clock_offset_p10":
		return q.read("node_timex_offset_seconds", allSeries, "quantiles(0.1)")
	case "latency_gauge_p90_now":
		return q.read("request_latency_seconds", "service", "quantiles(0.9)")
	case "service_memory":
		return q.read(resident, "service", "max")
	case "largest_pods_now":
		return "topk(10, " + q.read(resident, eachSeries, "last") + ")"
	case "memory_used_by_region":
		return "1 - " + q.read(available, "region", "sum_samples") + " / " + q.read("node_memory_MemTotal_bytes", "region", "sum_samples")
	case "least_memory_by_region":
		return q.read(available, "region", "min")
	case "tightest_memory_now":
		return "bottomk(5, " + q.read(available, eachSeries, "last") + ")"
	case "service_queue":
		return q.read("queue_depth", "service", "avg")
	case "pods_by_service_now":
		return q.read("queue_depth", "service", "count_series")
	case "peak_queue_now":
		return q.over("max_over_time", "queue_depth", "service", "max")
	case "deep_queues": // A stream cannot choose by value.
		return "count(" + q.read("queue_depth", eachSeries, "last") + " > 50)" + orZero
	}
	panic("no streams are written for the panel " + name)
}

// streamOfFleet is one series that gets a value in every interval.
func streamOfFleet() string { return new(streamed).read(requests, allSeries, "increase") }

// fromStreams rewrites a request to read streams.
func fromStreams(r load.Request) load.Request {
	var q streamed
	if m := window.FindStringSubmatch(r.Expr); m != nil {
		q.window, _ = time.ParseDuration(m[1]) // The pattern matches only durations.
	}
	if matcher := filter.FindString(r.Expr); matcher != "" {
		q.filter = "{" + strings.Replace(matcher, "=~", "=", 1) + "}"
	}
	r.Expr = q.panel(r.Panel)
	return r
}

func allStreams() (all []stream) {
	for _, p := range fleet.Dashboard() {
		for _, w := range p.PlannedWindows() {
			q := streamed{window: w}
			q.panel(p.Name)
			for _, s := range q.reads {
				if !slices.Contains(all, s) {
					all = append(all, s)
				}
			}
		}
	}
	return all
}

// aggregate starts a vmagent that takes a fleet's live writes and sends s only the streams. It returns when it began.
func (b *bench) aggregate(ctx context.Context, hosts fleet.Model, s *system) (time.Time, error) {
	s.rewrite = fromStreams
	var config []byte
	for _, stream := range allStreams() {
		config = append(config, stream.config()...)
	}
	file := filepath.Join(b.dir, "streams.yaml")
	if err := os.WriteFile(file, config, 0o644); err != nil {
		return time.Time{}, err
	}
	vmagent, err := b.peer(ctx, "vmagent", peers.VMAgent, "-httpListenAddr",
		"-remoteWrite.url="+s.writes[0], "-remoteWrite.flushInterval=500ms", "-streamAggr.config="+file, "-streamAggr.dropInput")
	if err != nil {
		return time.Time{}, err
	}
	// With one scrape before it began, each counter's first increase is whole.
	began := time.Now()
	return began, b.feed(ctx, vmagent, hosts, b.Hosts, began.Add(-streamInterval))
}

// fillStreams gives s what the streams would have put out before their first whole interval after live.
func (b *bench) fillStreams(ctx context.Context, source, s *system, live time.Time) error {
	for _, interval := range []time.Duration{streamInterval, coarseInterval} {
		group, to := ruleGroup(interval), live.Truncate(interval).Add(interval)
		for _, stream := range allStreams() {
			if stream.interval == interval {
				group = appendRule(group, stream.name(), stream.past())
			}
		}
		await.Sleep(ctx, time.Until(to.Add(5*time.Second)))
		// A running sum must be evaluated in one piece.
		if err := b.replay(ctx, source, s, group, to.Add(-b.Streams-20*time.Minute).Truncate(interval), to, "-replay.maxDatapointsPerQuery=10000"); err != nil {
			return err
		}
	}
	return settle(ctx, s)
}
