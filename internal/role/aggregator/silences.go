package aggregator

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// Rounds tell which sources are live, but an agent forgets one some minutes after its last sample, and an aggregator may
// start at any time. So how any other source ended is looked up once, and again when a write may have changed that.
// journal/silent-sources.md has the reasons.

const (
	// lookUpEvery spaces the look-ups that are unlikely to find news, and those after a failure.
	lookUpEvery = time.Minute
	// lookUpWait is how long a round waits for a look-up that it has begun, and lookUpTimeout how long one batch may take.
	lookUpWait, lookUpTimeout = 500 * time.Millisecond, time.Minute
	lookUpBatch               = 64
	// silentAhead is how long before it counts as silent a source is reported so. Raw answers are newer than the last round.
	silentAhead = 60_000

	nothingUnread = math.MaxInt64
)

// silences follows when each source of a shard was last heard. It is safe for concurrent use.
type silences struct {
	// find returns the endings of those of some sources that have samples from a time on.
	find func(ctx context.Context, sources []plan.Source, from int64) (map[plan.Source]evaluate.Ending, error)

	mu      sync.Mutex
	sources map[plan.Source]*heard
	// looking is set while a look-up runs. lookedUp is when the last one ended, and failed whether it did so in error.
	looking  bool
	lookedUp time.Time
	failed   bool
}

// heard is what is known of one source's last samples.
type heard struct {
	// live means that the last round found it punctual or behind.
	live    bool
	removed bool
	// newest is the time of its last known sample. since is when it counts as silent, or 0 if it has ended its series.
	newest, since int64
	// metrics are those that it left unended. They are kept only once it is silent, or nearly.
	metrics pane.Metrics
	// unread is the time from which it may have samples that the rest does not reflect. pressing means that this is likely.
	unread   int64
	pressing bool
}

// sighting is what a round learned of some sources.
type sighting struct {
	sources []plan.Source
	// progress has that of the live ones, and maybe of others.
	progress []pane.Progress
	// changed has the times of all that was written to any of them since the last round.
	changed pane.Spans
}

// note takes in a round. Its sightings have all the shard's sources, and removed those of agents that are gone for good.
func (s *silences) note(sightings []sighting, removed map[plan.Source]bool, now int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := make(map[plan.Source]*heard, len(s.sources))
	for _, seen := range sightings {
		progress := make(map[plan.Source]pane.Progress, len(seen.progress))
		for _, p := range seen.progress {
			progress[plan.Source(p.Source)] = p
		}
		for _, source := range seen.sources {
			h := s.sources[source]
			if h == nil {
				h = &heard{unread: now - census.SilentFor, pressing: true}
			}
			h.removed = removed[source]
			h.note(progress[source], seen.changed, now)
			next[source] = h
		}
	}
	s.sources = next
}

func (h *heard) note(p pane.Progress, changed pane.Spans, now int64) {
	var since int64
	for _, lag := range p.Lags {
		since = max(since, lag.Spans.Hull().To+1)
	}
	switch {
	case since > now, h.live && since >= h.since:
		// It is live, or has just been seen to fall silent.
		*h = heard{live: since > now, removed: h.removed, newest: samples.Newest(p), since: since, unread: nothingUnread}
		if since <= now+silentAhead {
			h.metrics = unended(p)
		}
	case h.live:
		// Most likely it has ended its series. But its agent may only have forgotten it.
		*h = heard{removed: h.removed, newest: h.newest, unread: h.newest, pressing: h.since <= now+silentAhead}
	default:
		h.suspect(changed, now)
	}
}

// unended returns the metrics that were live at a source's last sample.
func unended(p pane.Progress) (metrics pane.Metrics) {
	newest := samples.Newest(p)
	for _, lag := range p.Lags {
		if lag.Spans.Hull().To >= newest {
			metrics = append(metrics, lag.Metrics...)
		}
	}
	slices.Sort(metrics)
	return slices.Compact(metrics)
}

// suspect takes in writes that may be those of a source that is not live. If they are recent and its own, they can
// only be staleness markers.
func (h *heard) suspect(changed pane.Spans, now int64) {
	changed = changed.Intersect(pane.Spans{{From: max(h.newest-census.BehindFor, now-census.SilentFor), To: math.MaxInt64}})
	if len(changed) == 0 {
		return
	}
	late := changed[0].From <= now-census.BehindFor
	if late || h.since != 0 {
		h.unread = min(h.unread, changed[0].From)
		h.pressing = h.pressing || late
	}
}

// lookUp begins to read what is unread, if that is due, and waits a little for it.
func (s *silences) lookUp(ctx context.Context) {
	unread := s.beginLookUp()
	if len(unread) == 0 {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		var err error
		for batch := range slices.Chunk(slices.Sorted(maps.Keys(unread)), lookUpBatch) {
			err = s.lookUpBatch(context.WithoutCancel(ctx), batch, unread)
			if err != nil {
				break
			}
		}
		s.endLookUp(unread, err)
	}()
	select {
	case <-done:
	case <-time.After(lookUpWait):
	case <-ctx.Done():
	}
}

// beginLookUp takes each source's unread time, unless no look-up is due.
func (s *silences) beginLookUp() map[plan.Source]int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	rested := time.Since(s.lookedUp) >= lookUpEvery
	if s.looking || s.failed && !rested {
		return nil
	}
	unread, pressing := map[plan.Source]int64{}, false
	for source, h := range s.sources {
		if h.unread != nothingUnread && !h.removed {
			unread[source] = h.unread
			pressing = pressing || h.pressing
		}
	}
	if len(unread) == 0 || !pressing && !rested {
		return nil
	}
	for source := range unread {
		s.sources[source].unread, s.sources[source].pressing = nothingUnread, false
	}
	s.looking = true
	return unread
}

// lookUpBatch finds how some sources end, and deletes them from unread.
func (s *silences) lookUpBatch(ctx context.Context, batch []plan.Source, unread map[plan.Source]int64) error {
	ctx, cancel := context.WithTimeout(ctx, lookUpTimeout)
	defer cancel()
	from := int64(nothingUnread)
	for _, source := range batch {
		from = min(from, unread[source])
	}
	endings, err := s.find(ctx, batch, from)
	if err != nil {
		return err
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	for _, source := range batch {
		delete(unread, source)
		h := s.sources[source]
		ending, found := endings[source]
		if !found || h == nil || h.live || ending.Newest < h.newest {
			continue
		}
		metrics, last := ending.Left()
		h.newest, h.metrics, h.since = ending.Newest, metrics, 0
		if len(metrics) > 0 {
			h.since = last + census.BehindFor
		}
	}
	return nil
}

// endLookUp gives back the unread times that a failure has left.
func (s *silences) endLookUp(unread map[plan.Source]int64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.looking, s.lookedUp, s.failed = false, time.Now(), err != nil
	for source, from := range unread {
		if h := s.sources[source]; h != nil && !h.live {
			h.unread = min(h.unread, from)
		}
	}
}

// count returns the sources that are silent at a time, or nearly.
func (s *silences) count(now int64) census.Silent {
	s.mu.Lock()
	defer s.mu.Unlock()
	live := 0
	var stopped []census.Stopped
	for _, h := range s.sources {
		switch {
		case h.since == 0 || h.removed || !h.live && h.newest <= now-census.SilentFor:
		case len(h.metrics) == 0 || h.since > now+silentAhead:
			live++
		default:
			stopped = append(stopped, census.Stopped{Since: h.since, Metrics: h.metrics})
		}
	}
	return census.NewSilent(live, stopped)
}
