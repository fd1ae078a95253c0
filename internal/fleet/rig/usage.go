package rig

import (
	"context"
	"time"

	"github.com/prometheus/procfs"
)

const usageEvery = 2 * time.Second

// Usage is what the nodes of one role used.
type Usage struct {
	Nodes int `json:"nodes"`
	// Cores is the mean over the time measured, of all nodes together and of the busiest.
	Cores     float64 `json:"cores"`
	MostCores float64 `json:"most_cores"`
	// Private is anonymous resident memory at each node's peak: the mean of the nodes, and the largest.
	MeanPrivate uint64 `json:"mean_private_bytes"`
	MostPrivate uint64 `json:"most_private_bytes"`
}

// Measure samples /proc until ctx ends, and returns usage by role. It follows restarts through the endpoints file.
// Nodes that /proc does not show are left out.
func Measure(ctx context.Context, endpointsFile string) (map[string]Usage, error) {
	type node struct {
		role    string
		seconds float64
		peak    uint64
	}
	nodes, last, started := map[string]*node{}, map[int]float64{}, time.Now()
	for first, final := true, false; ; first = false {
		e, err := ReadEndpoints(endpointsFile)
		if err != nil {
			return nil, err
		}
		for _, p := range e.Processes {
			seconds, private, err := sample(p.PID)
			if err != nil {
				continue
			}
			if nodes[p.ID] == nil {
				nodes[p.ID] = &node{role: p.Role}
			}
			n := nodes[p.ID]
			if !first {
				n.seconds += seconds - last[p.PID]
			}
			last[p.PID], n.peak = seconds, max(n.peak, private)
		}
		if final {
			break
		}
		select {
		case <-time.After(usageEvery):
		case <-ctx.Done():
			final = true
		}
	}

	roles, elapsed := map[string]Usage{}, time.Since(started).Seconds()
	for _, n := range nodes {
		u := roles[n.role]
		roles[n.role] = Usage{u.Nodes + 1, u.Cores + n.seconds/elapsed, max(u.MostCores, n.seconds/elapsed), u.MeanPrivate + n.peak, max(u.MostPrivate, n.peak)}
	}
	for role, u := range roles {
		u.MeanPrivate /= uint64(u.Nodes)
		roles[role] = u
	}
	return roles, nil
}

func sample(pid int) (cpuSeconds float64, private uint64, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0, err
	}
	stat, err := process.Stat()
	if err != nil {
		return 0, 0, err
	}
	status, err := process.NewStatus()
	return stat.CPUTime(), status.RssAnon, err
}
