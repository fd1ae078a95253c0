//go:build linux

package outages

import (
	"context"
	"math"
	"net/http"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
)

// senders play one host for each agent.
type senders struct {
	w      *world
	model  fleet.Model
	writer *fleet.Writer
	// stop ends the live writes. It may be called again.
	stop func()
}

// startSenders loads the history, and then writes live.
func (w *world) startSenders() {
	s := &senders{w: w, model: fleet.DefaultModel()}
	s.model.Seed, s.model.Services, s.model.RegionHosts = *seed, w.agents/4, w.agents/len(fleet.Regions)
	s.newWriter(nil)
	// The second load brings what came due during the first.
	for range 2 {
		w.must(s.writer.Load(w.t.Context(), time.Now()))
	}
	w.logf("%d samples are loaded", s.writer.Stats().Samples)
	s.goLive()
	w.senders = s
	w.t.Cleanup(func() { s.stop() })
}

func (s *senders) newWriter(after *fleet.Record) {
	config := fleet.WriterConfig{
		Model: s.model, To: s.w.agents, Protocol: fleet.Mixed, Start: time.Now().Add(-s.w.history), After: after, Thin: s.w.thinned,
		Transport: &http.Transport{DialContext: s.w.dial},
	}
	for _, agent := range s.w.Nodes.Of("agent") {
		config.URLs = append(config.URLs, agent.WriteURL)
	}
	var err error
	s.writer, err = fleet.NewWriter(config)
	s.w.must(err)
}

func (s *senders) goLive() {
	ctx, cancel := context.WithCancel(s.w.t.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if err := s.writer.Live(ctx); err != nil {
			s.w.t.Error(err)
		}
	}()
	s.stop = func() {
		cancel()
		<-ended
	}
}

// hold stops the senders of a region for good.
func (s *senders) hold(region int) {
	for host := range s.model.RegionHosts {
		s.writer.Hold(region*s.model.RegionHosts+host, time.UnixMilli(math.MaxInt64))
	}
}

// deploy begins a deploy now.
func (s *senders) deploy() {
	s.stop()
	s.model.Deploy = time.Now().UnixMilli()
	record := s.writer.Record()
	record.Model = s.model
	s.newWriter(record)
	s.goLive()
}

// backlogEnd returns when, up to some time, the store last took a batch that had been due for longer than an interval. It is zero if there was none.
func backlogEnd(record *fleet.Record, until time.Time) (end time.Time) {
	for _, host := range record.Hosts {
		clock, first := record.Model.Clock(host.Host), host.First
		for _, batch := range host.Batches {
			overdue := time.UnixMilli(clock.Time(first + 1)).Add(record.Model.Delay(host.Host))
			if acked := time.UnixMicro(batch.Acked); acked.After(overdue) && acked.After(end) && acked.Before(until) {
				end = acked
			}
			first = batch.Last + 1
		}
	}
	return end
}
