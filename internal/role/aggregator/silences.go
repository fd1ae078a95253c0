package aggregator

import (
	"cmp"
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
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// Rounds tell which sources are live, but an agent forgets one some minutes after its last sample, and an aggregator may
// start at any time. So how any other source ended is looked up once, and again when a write may have changed that.
// journal/decisions/silent-sources.md has the reasons.

const (
	// lookUpEvery spaces the look-ups that are unlikely to find news, and those after a failure.
	lookUpEvery = time.Minute
	// lookUpWait is how long a round waits for a look-up that it has begun, and lookUpTimeout how long one batch may take.
	lookUpWait, lookUpTimeout = 500 * time.Millisecond, time.Minute
	lookUpBatch               = 32
	// remembered is how long after it falls silent a metric is sure to be in a round's progress.
	remembered = 4 * 60_000

	nothingUnread = math.MaxInt64
)

// silences follows when each source of a shard was last heard. It is safe for concurrent use.
type silences struct {
	// find returns the endings of those of some sources that have samples from a time on.
	find func(ctx context.Context, sources []plan.Source, from int64) (map[plan.Source]evaluate.Ending, error)

	mu      sync.Mutex
	sources map[plan.Source]*sourceActivity
	// now is the time of the last round.
	now int64
	// hasUnseen says that no round so far has learned anything of some source that had samples before the first.
	hasUnseen bool
	// looking is set while a look-up runs. lookedUp is when the last one ended, and failed whether it did so in error.
	looking  bool
	lookedUp time.Time
	failed   bool
}

// sourceActivity is what is known of one source's last samples. It goes by metric, since a ruler may write a source whose host is gone.
type sourceActivity struct {
	// live means that the last round found some metric punctual or behind. until is when that would end.
	live    bool
	until   int64
	removed bool
	// newest is the time of its last known sample.
	newest int64
	// silent has when each metric counts as silent, if that is past or near. listed are those of them that the last round had.
	silent census.Stopped
	listed pane.Metrics
	// unread is the time from which it may have samples that the rest does not reflect. pressing means that this is likely.
	unread int64
	urgent bool
	// unsearched means that it may have stopped before the first round, and that no look-up of it has ended since.
	unsearched bool
}

// observation is what a round learned of one source.
type observation struct {
	source   plan.Source
	progress pane.Progress
	// changed has the times of all that was written to it since the last round.
	changed pane.Spans
	// inherited means that it had samples before the first round, and metrics are all that it has had.
	inherited bool
	metrics   pane.Metrics
	// removed means that its agent is gone for good.
	removed bool
	// uncounted means that progress is out of date, so that the round has learned nothing.
	uncounted bool
}

// note takes in a round. Its observations have all the shard's sources that may be live or silent.
func (s *silences) note(observations []observation, now int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := make(map[plan.Source]*sourceActivity, len(observations))
	s.hasUnseen = false
	for _, seen := range observations {
		h := s.sources[seen.source]
		if seen.uncounted {
			if h != nil {
				next[seen.source] = h
			}
			s.hasUnseen = s.hasUnseen || h == nil && seen.inherited
			continue
		}
		if h == nil {
			h = &sourceActivity{unread: nothingUnread}
			if seen.hasUnseenEnd(now) {
				h.reread(now-census.SilentFor, true)
				h.unsearched = true
			}
		}
		h.note(seen, now)
		next[seen.source] = h
	}
	s.sources, s.now = next, now
}

// hasUnseenEnd reports whether some metric of the source may have stopped before the first round.
func (seen observation) hasUnseenEnd(now int64) bool {
	if !seen.inherited {
		return false
	}
	live := pane.MetricsOf(replica.BeatName)
	for _, lag := range seen.progress.Lags {
		if silentFrom(lag) > now {
			live = append(live, lag.Metrics...)
		}
	}
	slices.Sort(live)
	return len(seen.metrics) == 0 || !hasAll(live, seen.metrics)
}

func (h *sourceActivity) note(seen observation, now int64) {
	var until int64
	for _, lag := range seen.progress.Lags {
		until = max(until, silentFrom(lag))
	}
	h.noteMetrics(seen.progress.Lags, now)
	switch {
	case until > now:
	case h.live && until < h.until:
		// Most likely it has ended its series. But its agent may only have forgotten it.
		h.reread(h.newest, h.until <= now+census.SilentAhead)
	case !h.live:
		h.noteWrites(seen.changed, now)
	}
	h.live = until > now
	h.until = until
	h.removed = seen.removed
	h.newest = max(h.newest, samples.Newest(seen.progress))
}

func silentFrom(lag pane.Lag) int64 { return lag.Spans.Hull().To + 1 }

// noteMetrics takes in the metrics that are falling silent, and those that are back.
func (h *sourceActivity) noteMetrics(lags []pane.Lag, now int64) {
	// An agent may have forgotten the staleness marker that followed an older sample.
	lags = slices.DeleteFunc(slices.Clone(lags), func(lag pane.Lag) bool { return silentFrom(lag) < now-remembered })
	defer func() { h.silent = h.silent.After(now - census.SilentFor + census.BehindFor) }()
	if len(lags) == 0 && len(h.listed) == 0 {
		return
	}
	// A metric may be in several lags, and the last to end counts.
	slices.SortFunc(lags, func(a, b pane.Lag) int { return cmp.Compare(silentFrom(a), silentFrom(b)) })
	silent := h.silent.ByMetric()
	var listed pane.Metrics
	for _, lag := range lags {
		since := silentFrom(lag)
		if since > now+census.SilentAhead && len(silent) == 0 {
			break
		}
		for _, metric := range lag.Metrics {
			delete(silent, metric)
			if since <= now+census.SilentAhead {
				silent[metric] = since
				listed = append(listed, metric)
			}
		}
	}
	slices.Sort(listed)

	// A metric that leaves the list early has been ended, or its agent has lost its disk.
	for _, metric := range h.listed {
		_, stays := slices.BinarySearch(listed, metric)
		since, isSilent := silent[metric]
		if isSilent && !stays && since >= now-remembered {
			h.reread(min(h.newest, since-census.BehindFor), true)
		}
	}
	h.listed, h.silent = listed, census.StoppedOf(silent)
}

// reread has the source's samples from a time on looked up.
func (h *sourceActivity) reread(from int64, pressing bool) {
	h.unread = min(h.unread, from)
	h.urgent = h.urgent || pressing
}

// ended takes in what a look-up found. A round may have learned more meanwhile, and the next corrects that.
func (h *sourceActivity) ended(ending evaluate.Ending, now int64) {
	silent := h.silent.ByMetric()
	for metric, e := range ending {
		h.newest = max(h.newest, e.Newest)
		delete(silent, metric)
		since := e.Unended + census.BehindFor
		if e.Open() && (since <= now+census.SilentAhead || !h.live) {
			silent[metric] = since
		}
	}
	h.silent = census.StoppedOf(silent)
}

// noteWrites takes in writes to a source that is not live. If they are recent, they can only be staleness markers.
func (h *sourceActivity) noteWrites(changed pane.Spans, now int64) {
	changed = changed.Intersect(pane.Spans{{From: max(h.newest-census.BehindFor, now-census.SilentFor), To: math.MaxInt64}})
	if len(changed) == 0 {
		return
	}
	late := changed[0].From <= now-census.BehindFor
	if late || !h.silent.IsEmpty() {
		h.reread(changed[0].From, late)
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
			pressing = pressing || h.urgent
		}
	}
	if len(unread) == 0 || !pressing && !rested {
		return nil
	}
	for source := range unread {
		s.sources[source].unread, s.sources[source].urgent = nothingUnread, false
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
		if h != nil {
			h.ended(endings[source], s.now)
			h.unsearched = false
		}
	}
	return nil
}

// endLookUp gives back the unread times that a failure has left.
func (s *silences) endLookUp(unread map[plan.Source]int64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.looking = false
	s.lookedUp = time.Now()
	s.failed = err != nil
	for source, from := range unread {
		if h := s.sources[source]; h != nil {
			h.reread(from, false)
		}
	}
}

// report describes some overdue sources, and those that were silent at the last round, or nearly.
// Presumed stands for what is known of sources that have yet to be counted.
func (s *silences) report(overdue []pane.Progress, presumed map[plan.Source]census.Source, regions map[string]string) census.Report {
	s.mu.Lock()
	defer s.mu.Unlock()
	sources := slices.Collect(maps.Values(presumed))
	searching := s.hasUnseen || len(presumed) > 0
	for name, h := range s.sources {
		if _, isPresumed := presumed[name]; !h.removed && !isPresumed {
			sources = append(sources, census.Source{Name: string(name), Live: h.until > s.now+census.SilentAhead, Silent: h.silent})
			searching = searching || h.unsearched
		}
	}
	report := census.NewRegionalReport(overdue, sources, regions)
	report.Searching = searching
	return report
}
