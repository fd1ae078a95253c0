//go:build linux

package soak

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// readEvery shares no factor with the rounds of 15 s and 20 s, so readings meet every phase of them.
const readEvery = 7 * time.Second

// gauges are the measures that a node reports itself.
var gauges = map[string]string{
	"go_goroutines": "goroutines", "go_memstats_heap_alloc_bytes": "heap", "terrace_summary_memory_bytes": "summaries",
	"terrace_engine_lag_seconds": "lag", "terrace_aggregator_late_agents": "late agents",
}

// read takes readings of every node until ctx ends. It also writes them to readings.csv as they come.
func (s *soak) read(ctx context.Context) (readings []reading) {
	file, err := os.Create(filepath.Join(s.Dir, "readings.csv"))
	if !assert.NoError(s.T, err) {
		return nil
	}
	defer file.Close()
	var (
		mu      sync.Mutex
		pending sync.WaitGroup
	)
	for tick := time.Tick(readEvery); ; {
		at := time.Since(s.began)
		samples, lag := s.duties()
		now, err := rig.ReadEndpoints(s.Config.EndpointsFile())
		if !assert.NoError(s.T, err) {
			now = s.Endpoints
		}
		for _, n := range append(now.Processes, rig.Process{Role: "supervisor", ID: "supervisor", PID: s.PID()}) {
			pending.Go(func() {
				values := s.measure(n)
				if held, ok := samples[n.ID]; ok {
					values["samples"] = held
				}
				if seconds, ok := lag[n.ID]; ok {
					values["lag"] = seconds
				}
				mu.Lock()
				defer mu.Unlock()
				for name, value := range values {
					readings = append(readings, reading{at, n.Role, n.ID, n.PID, name, value})
					_, err := fmt.Fprintf(file, "%.0f,%s,%s,%d,%s,%g\n", at.Seconds(), n.Role, n.ID, n.PID, name, value)
					assert.NoError(s.T, err)
				}
			})
		}
		select {
		case <-tick:
		case <-ctx.Done():
			pending.Wait()
			return readings
		}
	}
}

// measure leaves out what a node that is down or paused cannot give.
func (s *soak) measure(n rig.Process) map[string]float64 {
	values := map[string]float64{}
	if process, err := procfs.NewProc(n.PID); err == nil {
		if status, err := process.NewStatus(); err == nil {
			values["memory"] = float64(status.RssAnon)
		}
		if files, err := process.FileDescriptorsLen(); err == nil {
			values["files"] = float64(files)
		}
	}
	if n.URL == "" {
		return values
	}
	s.measureDisk(n, values)
	text, err := cluster.Get(n.URL + "/metrics")
	if err != nil {
		return values
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	assert.NoError(s.T, err, "the metrics of %s", n.ID)
	for metric, name := range gauges {
		if family := families[metric]; family != nil {
			values[name] = family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	return values
}

// measureDisk sets the measures of a node's files. Panes move with their shards and partitions, so those of the active
// generation count apart. Those of the one before are being deleted, and count as disk if they outlast another rollout.
func (s *soak) measureDisk(n rig.Process, values map[string]float64) {
	s.mu.Lock()
	activeSince, previousSince := s.activeSince, s.previousSince
	s.mu.Unlock()
	// Files come and go during the walk.
	_ = filepath.WalkDir(string(s.Config.Disk(n.ID)), func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		_ = syscall.Lstat(path, &stat) // One that has gone has no blocks.
		hasPanes := filepath.Ext(path) == ".tiles" || filepath.Base(filepath.Dir(path)) == "archive"
		written := time.Unix(stat.Mtim.Unix())
		switch {
		case !hasPanes || written.Before(previousSince):
			values["disk"] += float64(stat.Blocks * 512)
		case written.After(activeSince):
			values["panes"] += float64(stat.Blocks * 512)
		}
		return nil
	})
}
