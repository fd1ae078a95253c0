//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/pellucid-freight/terrace/internal/await"
	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/peers"
)

// agentHosts is enough for the kernel's 10 ms count of CPU time to be exact to about a percent.
const agentHosts = 4

// streamAggregation prepares the dashboard's inputs. It has no sliding windows, so it does less than an agent:
// it sums each 15 seconds once, and leaves the windows to the server.
const streamAggregation = `
- {match: http_request_duration_seconds_bucket, interval: 15s, by: [service, region, le], outputs: [rate_sum]}
- {match: http_request_duration_seconds_bucket, interval: 15s, by: [route, le], outputs: [rate_sum]}
- {match: http_requests_total, interval: 15s, by: [service, region, code], outputs: [rate_sum]}
- {match: http_requests_total, interval: 15s, by: [service, route], outputs: [rate_sum]}
- {match: [http_request_duration_seconds_sum, http_request_duration_seconds_count, process_cpu_seconds_total], interval: 15s, by: [service], outputs: [rate_sum]}
- {match: rpc_duration_seconds_bucket, interval: 15s, by: [service, vmrange], outputs: [rate_sum]}
- {match: request_latency_seconds, interval: 15s, by: [service, region], outputs: [histogram_bucket]}
- {match: [node_load1, node_timex_offset_seconds], interval: 15s, by: [region], outputs: [avg, histogram_bucket]}
- {match: [up, node_memory_MemAvailable_bytes, node_memory_MemTotal_bytes], interval: 15s, by: [region], outputs: [avg, min, count_series]}
- {match: [queue_depth, process_resident_memory_bytes], interval: 15s, by: [service], outputs: [avg, max, count_series]}
- {match: [node_cpu_seconds_total, node_network_receive_bytes_total], interval: 15s, by: [region, mode], outputs: [rate_sum]}
`

// agent measures agents that hold a day of a full host, beside vmagents that forward and aggregate the same hosts.
func (b *bench) agent(ctx context.Context) error {
	model := fleet.DefaultModel()
	terrace, err := b.terrace(ctx, "terrace", agentHosts, 1, fleet.Queries())
	if err != nil {
		return err
	}
	victoria, err := b.victoria(ctx, "victoria")
	if err != nil {
		return err
	}
	config := filepath.Join(b.dir, "aggregation.yaml")
	if err := os.WriteFile(config, []byte(streamAggregation), 0o644); err != nil {
		return err
	}
	vmagents := &system{name: "vmagent"}
	for i := range agentHosts {
		s, err := b.peer(ctx, fmt.Sprint("vmagent-", i), peers.VMAgent, "-httpListenAddr",
			"-remoteWrite.url="+victoria.writes[0], "-remoteWrite.queues=1", "-streamAggr.config="+config, "-streamAggr.keepInput")
		if err != nil {
			return err
		}
		vmagents.writes, vmagents.serving = append(vmagents.writes, s.writes...), append(vmagents.serving, s.serving...)
	}
	if err := b.feed(ctx, terrace, model, agentHosts, time.Now().Add(-b.Day-30*time.Minute)); err != nil {
		return err
	}
	if err := together(func() error { return terrace.wait(ctx) }, func() error { return b.feed(ctx, vmagents, model, agentHosts, time.Now()) }); err != nil {
		return err
	}
	// An agent returns the memory of a load, and builds its memos of long windows, in the minute after it.
	await.Sleep(ctx, 3*b.Phase)
	measure := func(name string, pids []int) func() error {
		return func() error {
			before, most := usage(pids...)
			after, began := before, time.Now()
			for time.Since(began) < 6*b.Phase && await.Sleep(ctx, time.Second) {
				var private uint64
				after, private = usage(pids...)
				most = max(most, private)
			}
			b.print(name, "mean_cores=%.4f most_MiB=%d", (after-before)/time.Since(began).Seconds()/agentHosts, most>>20)
			return ctx.Err()
		}
	}
	return together(measure("terrace", terrace.role("agent")), measure("vmagent", vmagents.serving))
}
