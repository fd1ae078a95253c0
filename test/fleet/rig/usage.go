package rig

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"github.com/pellucid-freight/terrace/internal/platform/await"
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
	m := newMeter()
	for going := true; ; going = await.Sleep(ctx, usageEvery) {
		e, err := ReadEndpoints(endpointsFile)
		if err != nil {
			return nil, err
		}
		m.sample(e.Processes)
		if !going {
			return m.take(), nil
		}
	}
}

// meter adds up what nodes use between two takes.
type meter struct {
	nodes map[string]*meteredNode
	// last is each process's CPU time at the last sample. It is nil before the first.
	last           map[int]float64
	since, sampled time.Time
}

type meteredNode struct {
	role    string
	seconds float64
	peak    uint64
}

func newMeter() *meter { return &meter{nodes: map[string]*meteredNode{}} }

// sample reads the processes. One that is new since the last sample is charged all of its time.
func (m *meter) sample(processes []Process) {
	first := m.last == nil
	m.sampled = time.Now()
	if first {
		m.last, m.since = map[int]float64{}, m.sampled
	}
	for _, p := range processes {
		seconds, private, err := sample(p.PID)
		if err != nil {
			continue
		}
		if m.nodes[p.ID] == nil {
			m.nodes[p.ID] = &meteredNode{role: p.Role}
		}
		n := m.nodes[p.ID]
		if !first {
			n.seconds += max(0, seconds-m.last[p.PID])
		}
		m.last[p.PID], n.peak = seconds, max(n.peak, private)
	}
}

// take returns the usage up to the last sample, and starts again from there.
func (m *meter) take() map[string]Usage {
	roles, elapsed := map[string]Usage{}, m.sampled.Sub(m.since).Seconds()
	for _, n := range m.nodes {
		u := roles[n.role]
		roles[n.role] = Usage{u.Nodes + 1, u.Cores + n.seconds/elapsed, max(u.MostCores, n.seconds/elapsed), u.MeanPrivate + n.peak, max(u.MostPrivate, n.peak)}
	}
	for role, u := range roles {
		u.MeanPrivate /= uint64(u.Nodes)
		roles[role] = u
	}
	clear(m.nodes)
	m.since = m.sampled
	return roles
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
