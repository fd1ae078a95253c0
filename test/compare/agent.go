//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/peers"
)

// agentHosts includes the fleet's first host, which sends late, and so has its panes evaluated more often.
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

// agent measures agents that hold a day of a full host, and others that hold a few minutes,
// beside vmagents that forward and aggregate the same hosts.
func (b *bench) agent(ctx context.Context) error {
	day, err := b.terrace(ctx, "terrace", agentHosts, 1, fleet.Queries())
	if err != nil {
		return err
	}
	young, err := b.terrace(ctx, "terrace-young", agentHosts, 1, fleet.Queries())
	if err != nil {
		return err
	}
	vmagents, err := b.vmagents(ctx)
	if err != nil {
		return err
	}
	load := func(s *system, history time.Duration) func() error {
		return func() error {
			if err := b.feed(ctx, s, b.full(), agentHosts, time.Now().Add(-history)); err != nil || s.cluster == nil {
				return err
			}
			return s.wait(ctx)
		}
	}
	if err := together(load(day, b.Day+30*time.Minute), load(young, 10*time.Minute), load(vmagents, 0)); err != nil {
		return err
	}
	// An agent returns the memory of a load, and builds its memos of long windows, in the half minute after it.
	await.Sleep(ctx, 3*b.Phase)
	measure := func(name string, pids []int) func() error {
		return func() error {
			began, most := time.Now(), uint64(0)
			before, err := exactTime(pids)
			for time.Since(began) < 6*b.Phase && await.Sleep(ctx, min(time.Second, 6*b.Phase-time.Since(began))) {
				_, private := usage(pids...)
				most = max(most, private)
			}
			after, errAfter := exactTime(pids)
			b.print(name, "mean_cores=%.5f most_MiB=%d", float64(after-before)/float64(time.Since(began))/agentHosts, most>>20)
			return errors.Join(err, errAfter, ctx.Err())
		}
	}
	for i := 0; i < b.Rounds && err == nil; i++ {
		err = together(measure(day.name, day.role("agent")), measure(young.name, young.role("agent")), measure(vmagents.name, vmagents.serving))
	}
	return err
}

func (b *bench) vmagents(ctx context.Context) (*system, error) {
	victoria, err := b.victoria(ctx, "victoria")
	if err != nil {
		return nil, err
	}
	config := filepath.Join(b.dir, "aggregation.yaml")
	if err := os.WriteFile(config, []byte(streamAggregation), 0o644); err != nil {
		return nil, err
	}
	all := &system{name: "vmagent"}
	for i := range agentHosts {
		s, err := b.peer(ctx, fmt.Sprint("vmagent-", i), peers.VMAgent, "-httpListenAddr",
			"-remoteWrite.url="+victoria.writes[0], "-remoteWrite.queues=1", "-streamAggr.config="+config, "-streamAggr.keepInput")
		if err != nil {
			return nil, err
		}
		all.writes, all.serving = append(all.writes, s.writes...), append(all.serving, s.serving...)
	}
	return all, nil
}

// exactTime adds up the processes' CPU clocks. The 10 ms steps of /proc are a tenth of an agent's minute.
func exactTime(pids []int) (total time.Duration, _ error) {
	for _, pid := range pids {
		var t unix.Timespec
		if err := unix.ClockGettime(^int32(pid)<<3|2, &t); err != nil { // as clock_getcpuclockid names it
			return 0, fmt.Errorf("reading the CPU time of process %d: %w", pid, err)
		}
		total += time.Duration(t.Nano())
	}
	return total, nil
}
