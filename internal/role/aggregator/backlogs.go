package aggregator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// A sender that works through a backlog is live, though its samples are old. Headers show old samples arriving, whoever
// writes them, and the raw store shows whether any series ends there. An agent that gets all of a source's late samples
// knows both, so its word saves the read. That matters after an outage, when the whole fleet has a backlog.

const (
	// backlogSearch bounds what a census spends on those reads. A backlog that it has no time for counts until a later one has.
	backlogSearch = time.Second
	// searchAtOnce is how many sources one read has.
	searchAtOnce = 8
	// maxBacklogQueues is how many of a source's late queues are followed.
	maxBacklogQueues = 8
)

// backlog is what headers have shown of a source's late samples. The shard's lock guards it.
type backlog struct {
	queues []backlogQueue
	// writer sent the last of them, and is nil for a direct write. At is when, by the store's clock.
	writer *agent
	at     int64
	// otherAt is when another writer last sent any.
	otherAt int64
}

// backlogQueue is how far one queue of late samples has come.
type backlogQueue struct {
	samples.Advance
	metrics pane.Metrics
	// counted means that the source's progress reflects its last move.
	counted bool
}

// noteBacklog takes in a write. Its writer is nil for a direct one.
func (src *source) noteBacklog(writer *agent, h header.Header) {
	arrived := h.Position.Time
	for _, change := range h.Written {
		for _, span := range change.Spans {
			if span.From >= arrived-samples.Patience {
				break
			}
			if src.backlog == nil {
				src.backlog = &backlog{}
			}
			b := src.backlog
			if writer != b.writer {
				b.otherAt = b.at
			}
			b.writer, b.at = writer, arrived
			if span.To < arrived-samples.Patience {
				b.advance(span, change.Metrics, arrived)
			}
		}
	}
}

// advance moves the queue that a span of samples goes on from, or begins one.
func (b *backlog) advance(span pane.Span, metrics pane.Metrics, arrived int64) {
	f := backlogQueue{metrics: metrics}
	at := slices.IndexFunc(b.queues, func(f backlogQueue) bool {
		return span.From-samples.Silence < f.Newest() && f.Newest() < span.To+samples.Silence
	})
	if at >= 0 {
		f = b.queues[at]
		b.queues = slices.Delete(b.queues, at, at+1)
	}
	if len(b.queues) == maxBacklogQueues {
		b.queues = slices.Delete(b.queues, 0, 1)
	}
	if !slices.Equal(f.metrics, metrics) {
		f.metrics = f.metrics.Union(metrics)
	}
	f.Note(span.To, arrived)
	f.counted = false
	b.queues = append(b.queues, f)
}

// isDue reports whether a census must look at the queue. While PromQL still sees its samples, they count without it.
func (f *backlogQueue) isDue(now int64) bool {
	return !f.counted && f.LiveUntil() >= now && f.Newest()+samples.Silence < now+samples.Patience
}

func (b *backlog) isDue(now int64) bool {
	return b != nil && slices.ContainsFunc(b.queues, func(f backlogQueue) bool { return f.isDue(now) })
}

func (b *backlog) takeDue(now int64) (due []samples.Backlog) {
	if b == nil {
		return nil
	}
	for i, f := range b.queues {
		if f.isDue(now) {
			b.queues[i].counted = true
			due = append(due, samples.Backlog{Newest: f.Newest(), Until: f.LiveUntil(), Metrics: f.metrics})
		}
	}
	return due
}

// isOnlyOf reports whether no other writer has lately sent late samples.
func (b *backlog) isOnlyOf(writer *agent, now int64) bool {
	since := now - samples.Silence
	return b == nil || b.otherAt <= since && (b.writer == writer || b.at <= since)
}

// backlogCandidate is a source that may have backlogs beside those in its fresh progress.
type backlogCandidate struct {
	*source
	backlogs []samples.Backlog
	// witnessed means that the progress is from the one agent that gets its late samples.
	witnessed bool
}

// takeBacklogCandidates returns the sources of fresh that may have further backlogs, the longest unsearched first.
// fromAgent marks the sources whose progress came from an agent.
func (s *shard) takeBacklogCandidates(fresh map[*source]*pane.Progress, fromAgent map[*source]bool, now int64) (candidates []backlogCandidate) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for src, progress := range fresh {
		known := samples.BacklogsOf(src.progress, now)
		next := backlogCandidate{src, append(known, src.backlog.takeDue(now)...), fromAgent[src] && src.backlog.isOnlyOf(src.asked, now)}
		// An agent that restarts forgets a backlog, so the store must confirm that one has ended.
		ended := len(known) > 0 && len(samples.BacklogsOf(progress, now)) == 0
		if len(next.backlogs) > 0 && (ended || !next.witnessed) {
			candidates = append(candidates, next)
		}
	}
	slices.SortFunc(candidates, func(a, b backlogCandidate) int {
		return cmp.Or(cmp.Compare(a.searched, b.searched), cmp.Compare(a.name, b.name))
	})
	return candidates
}

// addBacklogs adds to some sources' fresh progress the backlogs that it does not show.
func (s *shard) addBacklogs(ctx context.Context, through objectlog.Position, fresh map[*source]*pane.Progress, fromAgent map[*source]bool, now int64) {
	ctx, cancel := context.WithTimeout(ctx, backlogSearch)
	defer cancel()
	for batch := range slices.Chunk(s.takeBacklogCandidates(fresh, fromAgent, now), searchAtOnce) {
		found, err := s.readBacklogs(ctx, through, batch, now)
		s.mu.Lock()
		for _, src := range batch {
			switch {
			case err == nil:
				fresh[src.source], src.searched = found[src.name], now
			case !src.witnessed:
				fresh[src.source], src.moved = samples.WithBacklogs(src.name, fresh[src.source], src.backlogs), true
			}
		}
		s.mu.Unlock()
	}
}

// readBacklogs returns some sources' progress in the raw store, with those of the suspected backlogs at which a series ends.
func (s *shard) readBacklogs(ctx context.Context, through objectlog.Position, candidates []backlogCandidate, now int64) (map[plan.Source]*pane.Progress, error) {
	type place struct {
		at   int64
		name plan.Source
	}
	var places []place
	backlogs := map[plan.Source][]samples.Backlog{}
	for _, src := range candidates {
		backlogs[src.name] = src.backlogs
		places = append(places, place{now, src.name})
		for _, b := range src.backlogs {
			places = append(places, place{b.Newest, src.name})
		}
	}
	slices.SortFunc(places, func(a, b place) int { return cmp.Compare(b.at, a.at) })

	tails := samples.NewTails(s.labels)
	for len(places) > 0 {
		// A read takes in two lookbacks on either side, so it serves the places in the one before it.
		at := places[0].at
		var near []plan.Source
		for len(places) > 0 && places[0].at > at-samples.Silence {
			near = append(near, places[0].name)
			places = places[1:]
		}
		slices.Sort(near)
		err := s.standIns.observe(ctx, s.scope(through, slices.Compact(near)), tails, time.UnixMilli(at))
		if err != nil {
			return nil, err
		}
	}
	tails.Await(backlogs)
	return bySource(tails.Progress(tails.Sources())), nil
}
