package scraper

import (
	"context"
	"math"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/scrape"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// A loop ends the series of a target that has gone only two intervals later, and not at all if the agent stops first.
// A node that is drained does just that, and its pods would count beside their successors for five minutes.

// endingPoll is how often a stop looks whether its markers are stored.
const endingPoll = 20 * time.Millisecond

// EndGoneTargets is for an agent that is about to stop. It ends the series of targets that have gone, and waits until ctx ends
// for the markers to be stored. Those that are not wait on disk like any scrape. The series of other targets go on after a restart.
func (s *Scraper) EndGoneTargets(ctx context.Context) {
	gone := s.collector.order.unendedOfGone(s.scrapes.TargetsActive)
	for target, markers := range gone {
		a := s.collector.newAppender(scrape.ContextWithTarget(ctx, target))
		a.scraped = markers
		_ = a.Commit() // It never fails.
	}
	for len(gone) > 0 && s.outbox.spool.bytes() > 0 {
		if !await.Sleep(ctx, endingPoll) {
			return
		}
	}
}

// unendedOfGone returns a staleness marker for each series whose last target is not active.
func (o *order) unendedOfGone(active func() map[string][]*scrape.Target) map[*scrape.Target][]scraped {
	// A target that is added meanwhile has later samples than this.
	now, isActive := time.Now().UnixMilli(), map[*scrape.Target]bool{}
	for _, targets := range active() {
		for _, target := range targets {
			isActive[target] = true
		}
	}
	marker := series.Sample{T: now, F: math.Float64frombits(value.StaleNaN)}
	gone := map[*scrape.Target][]scraped{}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, known := range o.series {
		if known.target != nil && !isActive[known.target] && known.name != nil {
			gone[known.target] = append(gone[known.target], scraped{name: known.name, seen: known, sample: marker})
		}
	}
	return gone
}
