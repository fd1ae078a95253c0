package aggregator

import (
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// A sender that works through a backlog straight into the raw store has no agent to see its samples arrive.
// The markers of plan.DirectWriter say which times have changed, and the store then shows whose newest sample has moved.

// backlogSearch bounds what a round spends on that. It may then miss the backlogs that are furthest behind.
const backlogSearch = time.Second

// directBacklogs returns the progress of a contributor's sources that such a sender is working on. recent is what the store shows of the last minutes.
func (s *shard) directBacklogs(ctx context.Context, c *contributor, answers map[*writer]answer, recent []pane.Progress) (backlogs []pane.Progress) {
	i := slices.IndexFunc(c.writers, func(w *writer) bool { return w.Name == plan.DirectWriter })
	if i < 0 {
		return nil
	}
	now := s.now().UnixMilli()
	var changed pane.Spans
	for _, change := range answers[c.writers[i]].Changed {
		changed = changed.Union(change.Spans.Intersect(pane.Set(pane.Span{From: now - plan.AgentsKeep, To: now - samples.Silence})))
	}
	quiet := slices.Clone(c.sourceNames())
	drop := func(p pane.Progress) {
		quiet = slices.DeleteFunc(quiet, func(source plan.Source) bool { return string(source) == p.Source })
	}
	for _, p := range recent {
		if samples.Newest(p) > now-samples.Silence {
			drop(p)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, backlogSearch)
	defer cancel()
	for len(changed) > 0 && len(quiet) > 0 {
		// A read of progress takes in two lookbacks on either side.
		at := changed.Hull().To
		changed = changed.Intersect(pane.Set(pane.Span{To: at - 2*samples.Silence}))
		found, err := s.standIns.behind(ctx, s.follower.Catalog().SourceLabels, quiet, time.UnixMilli(at))
		if err != nil {
			break
		}
		for _, p := range found {
			if drop(p); samples.Newest(p) > at+samples.Silence {
				continue // Its samples go on past what has changed, which is another source's.
			}
			if c.arrivals == nil {
				c.arrivals = map[string]*samples.Arrivals{}
			}
			if c.arrivals[p.Source] == nil {
				c.arrivals[p.Source] = new(samples.Arrivals)
			}
			if p, ok := c.arrivals[p.Source].Note(p, now); ok {
				backlogs = append(backlogs, p)
			}
		}
	}
	return backlogs
}
