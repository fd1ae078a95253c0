package replicas

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// A request that is held also holds up the rest of its queue. If each replica leads some groups, each can come to wait for a sample
// that is behind a held request of the other. A scraped sample waits for an earlier one, which makes no cycle, but a rule's waits for
// one of its own time, and a stamped one for a later scrape. Only a timeout would end that, and it passes the lead and tears evaluations.
//
// The leader's sample before it is all that a 2xx needs. So a request that has that much is answered, and the filter retries it
// in the sender's stead. It goes on waiting, and is judged as if it were still held.

// isStoodFor reports whether an earlier stored sample lets some that wait be acknowledged. Scraped ones make no cycle, and stay held.
func (h *hearing) isStoodFor(waiting []rawclient.Sample, p point) bool {
	reach := h.interval
	if !h.isRules() { // The gaps of a stamped series are no scrape interval.
		reach = min(reach, h.target.every())
	}
	anothers := p.by != nobody && p.by != h.from || p.T == h.track.agreed || p.read && p.by != nobody && !h.group.leads(h.from, p.T)
	return anothers && !p.Stale() && distance(p, waiting[len(waiting)-1]) <= reach && (h.isRules() || h.isStamped(waiting[0].T))
}

// isNewest reports whether its replica has sent no later live sample of the series. One that was released must leave the wait of such a sample alone.
func (e *entry) isNewest() bool { return e.sent[len(e.sent)-1].T >= e.track.cadenceOf(e.from).last }

// release hands the open entries of a request to Run, if that needs none of them stored. It reports whether it has.
func (f *Filter) release(open []*entry) bool {
	if slices.ContainsFunc(open, func(e *entry) bool { return !e.heeded || e.waits != store && !e.stoodFor }) {
		return false
	}
	retry := &share{replica: open[0].from, released: true}
	for i, e := range open {
		retry.series, retry.places = append(retry.series, rawclient.Series{Labels: e.labels, Samples: e.sent}), append(retry.places, i)
	}
	select {
	case f.released <- retry:
	default: // Run has ended, or is busy. Holding is always right.
		return false
	}
	for _, e := range open {
		e.released = true
	}
	return true
}

// runReleased retries each share that is released until it has been judged, or ctx ends.
func (f *Filter) runReleased(ctx context.Context) {
	var retries sync.WaitGroup
	defer retries.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case s := <-f.released:
			retries.Go(func() {
				for began := time.Now(); time.Since(began) < idleAfter; {
					if _, err := f.writeShares(ctx, s); err == nil || !await.Sleep(ctx, postponedCheck) {
						return
					}
				}
			})
		}
	}
}
