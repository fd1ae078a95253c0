package export

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

// DefaultHoldRecorded covers the samples that alerts wait for, and then the mend of a recording rule and of one that reads it.
const DefaultHoldRecorded = rulegroup.DefaultPatience + 2*time.Minute

// withheld covers the recorded points that are before the cursors, and have yet to be sent.
type withheld struct {
	Times pane.Span
	// Logs has the log of each source that has any.
	Logs map[plan.Source]int
}

// holdback keeps the times of the recorded points that may still be mended, for a receiver that would keep their first values.
//
// A time is released once the store has been seen at that time, and has then been able to take writes for a while.
// No point is mended during an outage, so that does not count. It is safe for concurrent use.
type holdback struct {
	length time.Duration
	file   statefile.Keeper[withheld]

	// changed counts the points that were mended after they had been sent, and reported those of them that the log has.
	changed  atomic.Int64
	reported int64

	mu sync.Mutex
	// counted is how long the store has been seen to take writes, up to lastUp. That is zero during an outage.
	counted time.Duration
	lastUp  time.Time
	// sightings are oldest first. Only the first may be older than length.
	sightings []sighting
	// horizon is the last time that is released to the present backlog.
	horizon int64
	sources map[plan.Source]withheldTimes
	unsaved bool
}

// sighting says that at some uptime, the store's newest record had some time.
type sighting struct {
	at      time.Duration
	reached int64
}

type withheldTimes struct {
	log   int
	times pane.Spans
}

func loadHoldback(length time.Duration, file statefile.Keeper[withheld]) (*holdback, error) {
	h := &holdback{length: length, file: file, sources: map[plan.Source]withheldTimes{}}
	saved, err := file.Load()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for source, log := range saved.Logs {
		h.sources[source] = withheldTimes{log, pane.Set(saved.Times)}
	}
	return h, nil
}

// watch counts the uptime until ctx ends. It has a loop of its own, since a backlog can keep the export busy through an outage.
func (h *holdback) watch(ctx context.Context, store *storeapi.Client) {
	for {
		asking, cancel := context.WithTimeout(ctx, pause)
		heads, err := store.Heads(asking)
		cancel()
		isStalled := func(head header.Head) bool { return head.Stalled >= pause.Milliseconds() }
		h.noteState(err == nil && !slices.ContainsFunc(heads, isStalled))
		if !await.Sleep(ctx, pause) {
			return
		}
	}
}

func (h *holdback) noteState(isUp bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !isUp {
		h.lastUp = time.Time{}
		return
	}
	h.counted = h.uptime()
	h.lastUp = time.Now()
}

// uptime counts no more than one turn of watch since the last, in case the export itself was paused. The caller holds mu.
func (h *holdback) uptime() time.Duration {
	if h.lastUp.IsZero() {
		return h.counted
	}
	return h.counted + min(time.Since(h.lastUp), 2*pause)
}

// release moves the horizon, given the time of the store's newest record. It returns the withheld times up to the horizon,
// which stay withheld until forgetReleased.
func (h *holdback) release(reached int64) map[plan.Source]withheldTimes {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := h.uptime()
	h.sightings = append(h.sightings, sighting{now, reached})
	for len(h.sightings) > 1 && now-h.sightings[1].at >= h.length {
		h.sightings = h.sightings[1:]
	}
	// Older points go with the samples of their times, or the receiver would refuse them for their age.
	h.horizon = reached - max(h.length, maxLead).Milliseconds()
	if first := h.sightings[0]; now-first.at >= h.length {
		h.horizon = max(h.horizon, first.reached)
	}
	released := map[plan.Source]withheldTimes{}
	for source, waiting := range h.sources {
		waiting.times = waiting.times.Intersect(h.releasedTimes())
		if len(waiting.times) > 0 {
			released[source] = waiting
		}
	}
	return released
}

func (h *holdback) releasedTimes() pane.Spans {
	return pane.Spans{{From: math.MinInt64, To: h.horizon}}
}

// withholds reports whether a recorded point of a source must wait. If so, a later backlog will have its time.
func (h *holdback) withholds(source plan.Source, log int, t int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if t <= h.horizon {
		return false
	}
	if times := h.sources[source].times; !times.Has(t) {
		h.sources[source] = withheldTimes{log, times.Union(pane.Spans{{From: t, To: t}})}
		h.unsaved = true
	}
	return true
}

// forgetReleased must follow once a backlog has been sent.
func (h *holdback) forgetReleased() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for source, waiting := range h.sources {
		if waiting.times[0].From > h.horizon {
			continue
		}
		h.unsaved = true
		waiting.times = waiting.times.Subtract(h.releasedTimes())
		h.sources[source] = waiting
		if len(waiting.times) == 0 {
			delete(h.sources, source)
		}
	}
}

// save must come before the progress or a cursor passes a point that is withheld.
func (h *holdback) save() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.unsaved {
		return nil
	}
	saved := withheld{Times: pane.Span{From: math.MaxInt64, To: math.MinInt64}, Logs: map[plan.Source]int{}}
	for source, waiting := range h.sources {
		hull := waiting.times.Hull()
		saved.Times = pane.Span{From: min(saved.Times.From, hull.From), To: max(saved.Times.To, hull.To)}
		saved.Logs[source] = waiting.log
	}
	err := h.file.Save(saved)
	h.unsaved = err != nil
	return err
}

func (h *holdback) reportChanges(log *slog.Logger) {
	total := h.changed.Load()
	if total > h.reported {
		log.Warn("Recorded points have changed after they were sent, and the receiver keeps their earlier values; raise --hold-recorded",
			"points", total-h.reported, "since_start", total)
	}
	h.reported = total
}
