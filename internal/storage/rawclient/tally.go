package rawclient

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const (
	// TallyEvery is how often a replica of Cortex is asked which of the others it has failed to write to.
	TallyEvery = 10 * time.Second
	// PushLife is how long it goes on trying one of them, as deploy/cortex sets remote_timeout.
	PushLife = 20 * time.Second
)

// Tally is what a replica of Cortex knows of writes that went on without another. Two replicas acknowledge a write,
// so the third can miss it while it answers every question.
type Tally struct {
	// Name is its own in the ring, and Started is Machine's.
	Name    string
	Started int64
	// Age is how long ago it was asked.
	Age time.Duration
	// Failed counts its failed writes to each replica since it started, by name.
	Failed map[string]int64
	// Compacted is when its compactor last went through its work, by its own clock, or else Started. It is 0 if it runs none.
	Compacted int64
	// Shunned are the replicas that it sends nothing, since gossip does not show them as active.
	Shunned []string
}

// tallying is the part of a process that is read aside from its life, so that a slow answer is not taken for silence.
type tallying struct {
	mu    sync.Mutex
	busy  bool
	began time.Time
	// last is nil unless the process is Cortex. read is when it was asked for.
	last *Tally
	read time.Time

	retention     time.Duration
	retentionRead time.Time
}

// tally returns the newest tally of a start, or nil, and has the next one read if it is due.
func (m *process) tally(started int64) *Tally {
	t := &m.tallying
	t.mu.Lock()
	defer t.mu.Unlock()
	last := t.last
	if !t.busy && time.Since(t.began) >= TallyEvery {
		t.busy, t.began = true, time.Now()
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), machineTimeout)
			defer cancel()
			found, ok := m.readTally(ctx, last)
			t.mu.Lock()
			defer t.mu.Unlock()
			if t.busy = false; ok {
				t.last, t.read = &found, t.began
			}
		}()
	}
	if last == nil || last.Started != started {
		return nil
	}
	aged := *last
	aged.Age = time.Since(t.read)
	return &aged
}

// readTally reports false if the process does not answer, or is not Cortex.
func (m *process) readTally(ctx context.Context, last *Tally) (found Tally, ok bool) {
	resp, err := m.aside.getRoot(ctx, m.url, "/metrics")
	if err != nil {
		return found, false
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(resp.Body)
	if discard(resp); err != nil || len(families[startMetric].GetMetric()) == 0 || families["cortex_build_info"] == nil {
		return found, false
	}
	found.Started, found.Failed = int64(families[startMetric].GetMetric()[0].GetGauge().GetValue()*1000), map[string]int64{}
	for _, failures := range families["cortex_distributor_ingester_append_failures_total"].GetMetric() {
		labels := map[string]string{}
		for _, pair := range failures.GetLabel() {
			labels[pair.GetName()] = pair.GetValue()
		}
		if labels["type"] == "samples" && labels["status"] != "4xx" {
			found.Failed[labels["ingester"]] += int64(failures.GetCounter().GetValue())
		}
	}
	for _, ran := range families["cortex_compactor_last_successful_run_timestamp_seconds"].GetMetric() {
		found.Compacted = max(int64(ran.GetGauge().GetValue()*1000), found.Started)
	}
	var settings cortexSettings
	if last != nil && last.Started == found.Started {
		settings.Ingester.Lifecycler.ID = last.Name
	} else if m.aside.readSettings(ctx, m.url, "/config", &settings) != nil {
		return found, false
	}
	found.Name = settings.Ingester.Lifecycler.ID
	for _, member := range m.aside.readMembers(ctx, m.url) {
		if member.State != "ACTIVE" {
			found.Shunned = append(found.Shunned, member.ID)
		}
	}
	return found, true
}
