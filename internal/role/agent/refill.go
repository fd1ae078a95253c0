package agent

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
)

const (
	// A refill reads slices that grow with their age, from minSlice to maxSlice: live panes need only the first.
	minSlice, maxSlice = 40 * 60_000, 4 * hour
	// refillSources bounds the sources of one read.
	refillSources = 100
)

// runRefills fetches the history that has been asked for, newest first.
func (a *Agent) runRefills(ctx context.Context) {
	complaints := rate.Sometimes{Interval: time.Minute}
	for unsaved := false; ctx.Err() == nil; {
		a.mu.Lock()
		log, sources, slice := a.holdings.nextRefill(a.now())
		a.mu.Unlock()
		if len(sources) == 0 {
			if unsaved {
				a.checkpointer.Send()
			}
			unsaved = false
			await.SleepUnless(ctx, watchInterval, a.refiller)
			continue
		}
		unsaved = true
		err := a.fetch(ctx, log, sources, slice)
		if err != nil && !errors.Is(err, errDeclined) && ctx.Err() == nil {
			complaints.Do(func() {
				a.opts.Log.Warn("could not fetch samples from the raw store; a stand-in answers meanwhile", "err", err)
			})
			a.postpone(sources)
			await.Sleep(ctx, troublePause/4)
		}
	}
}

// postpone gives up the refills of some sources until they are asked for again, so that they hold up no others.
func (a *Agent) postpone(sources []plan.Source) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, source := range sources {
		held := a.holdings.Sources[source]
		if held != nil {
			held.wanted = nil
		}
	}
}

// nextRefill returns the newest slice that any holding wants, and those of one log that want some of it.
func (h *holdings) nextRefill(now int64) (log int, sources []plan.Source, slice pane.Span) {
	var first plan.Source
	for _, source := range slices.Sorted(maps.Keys(h.refilling())) {
		held := h.Sources[source]
		wanted := coarsen(held.wanted, maxHaveSpans) // Each record may have left a hole of its own.
		newest := wanted[len(wanted)-1]
		if first == "" || newest.To > slice.To {
			first, log, slice = source, held.log, newest
		}
	}
	if first == "" {
		return 0, nil, slice
	}
	end := min(slice.To, now)
	slice.From = max(slice.From, end-min(max(now-end, minSlice), maxSlice))
	others := h.inLog(log, func(held *holding) bool {
		return held != h.Sources[first] && held.isSound() && len(held.wanted.Intersect(pane.Spans{slice})) > 0
	})
	return log, append(others[:min(len(others), refillSources-1)], first), slice
}

// refilling brings what each holding wants up to date, and returns the sound ones that want anything.
func (h *holdings) refilling() map[plan.Source]bool {
	refilling := map[plan.Source]bool{}
	for source, held := range h.Sources {
		if len(held.wanted) == 0 {
			continue
		}
		held.wanted = held.wanted.Subtract(held.Have)
		if len(held.wanted) > 0 && held.isSound() {
			refilling[source] = true
		}
	}
	return refilling
}
