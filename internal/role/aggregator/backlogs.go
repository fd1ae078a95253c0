package aggregator

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// A sender that works through a backlog is live, though its samples are old. Only the agent that it writes to sees them
// arrive, and that need not be the one that is asked for the source. If it writes straight to the raw store, none does.

// backlogSearch bounds what a census spends on reading the backlogs of direct writes. It may then miss those that are furthest behind.
const backlogSearch = time.Second

// backlog is what is known of the late samples that a source gets from others than the agent that is asked for it.
// The shard's lock guards it.
type backlog struct {
	// writers have written since the last census, and reports has what each last said.
	writers []*agent
	reports map[*agent]pane.Progress
	// direct has the times of the direct writes since the last census.
	direct   pane.Spans
	arrivals samples.Arrivals
}

// noteBacklog takes in a write by such a writer, which is nil for a direct one, at some time by the store's clock.
func (src *source) noteBacklog(writer *agent, times pane.Spans, at int64) {
	late := len(times) > 0 && times[0].From < at-punctualWithin
	if src.backlog == nil && !late {
		return
	}
	if src.backlog == nil {
		src.backlog = &backlog{reports: map[*agent]pane.Progress{}}
	}
	b := src.backlog
	_, reported := b.reports[writer]
	switch {
	case writer == nil:
		b.direct = b.direct.Union(times)
	case (late || reported) && !slices.Contains(b.writers, writer):
		b.writers = append(b.writers, writer)
	}
}

// takeWriters returns those to ask for their backlogs, beside the agent that is asked for all progress.
func (b *backlog) takeWriters(asked *agent) []*agent {
	if b == nil {
		return nil
	}
	writers := slices.DeleteFunc(b.writers, func(a *agent) bool { return a == asked })
	b.writers = nil
	delete(b.reports, asked)
	return writers
}

func (b *backlog) noteReport(writer *agent, report *pane.Progress) {
	delete(b.reports, writer)
	if report != nil {
		b.reports[writer] = *report
	}
}

// addBacklogs adds to some sources' fresh progress the backlogs that it does not show: those that other writers report,
// those of direct writes, and those that the last census knew.
func (s *shard) addBacklogs(ctx context.Context, cut objectlog.Position, fresh map[*source]*pane.Progress, now int64) error {
	reported, direct := s.backlogsOf(fresh, now)
	known := map[plan.Source][]pane.Progress{}
	for batch := range batches(slices.Sorted(maps.Keys(reported)), func(name plan.Source) plan.Source { return name }) {
		// Only the store shows whether the series of a backlog have gone on through another writer.
		tails, err := s.standIns.tails(ctx, s.scope(cut, batch), time.UnixMilli(now))
		if err != nil {
			return err
		}
		for _, name := range batch {
			seenUntil := tails.SeenUntil(reported[name])
			for _, p := range reported[name] {
				known[name] = append(known[name], p.LessOvertaken(seenUntil, now).Shared())
			}
		}
	}
	arrived := s.readDirect(ctx, cut, direct)

	s.mu.Lock()
	defer s.mu.Unlock()
	for src, progress := range fresh {
		older := known[src.name]
		if arrived[src.name] != nil {
			p, isBacklog := src.backlog.arrivals.Note(*arrived[src.name], now)
			if isBacklog {
				older = append(older, p)
			}
		}
		if len(older) == 0 {
			older = pane.WithoutPartial(listOf(src.progress)) // Only an agent can say that those go on.
		}
		fresh[src] = nil
		for _, p := range pane.KeepBacklogs(older, listOf(progress), now) {
			fresh[src] = &p
		}
	}
	return nil
}

func listOf(p *pane.Progress) []pane.Progress {
	if p == nil {
		return nil
	}
	return []pane.Progress{*p}
}

// backlogsOf returns what other writers have reported of some sources. For those that have had only old samples,
// written directly, it also returns the time of the newest.
func (s *shard) backlogsOf(fresh map[*source]*pane.Progress, now int64) (reported map[plan.Source][]pane.Progress, direct map[plan.Source]int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	reported, direct = map[plan.Source][]pane.Progress{}, map[plan.Source]int64{}
	for src, progress := range fresh {
		b := src.backlog
		if b == nil {
			continue
		}
		maps.DeleteFunc(b.reports, func(_ *agent, p pane.Progress) bool {
			return !slices.ContainsFunc(p.Lags, func(lag pane.Lag) bool { return lag.Spans.Hull().To >= now })
		})
		if len(b.reports) > 0 {
			reported[src.name] = slices.Collect(maps.Values(b.reports))
		}
		old := b.direct.Intersect(pane.Spans{{From: now - plan.AgentsKeep, To: now - samples.Silence}})
		b.direct = nil
		if len(old) > 0 && (progress == nil || samples.Newest(*progress) <= now-samples.Silence) {
			direct[src.name] = old.Hull().To
		}
	}
	return reported, direct
}

// readDirect returns the progress that the store shows of each source around a time, unless its samples go on past that.
func (s *shard) readDirect(ctx context.Context, cut objectlog.Position, times map[plan.Source]int64) map[plan.Source]*pane.Progress {
	ctx, cancel := context.WithTimeout(ctx, backlogSearch)
	defer cancel()
	arrived := map[plan.Source]*pane.Progress{}
	for len(times) > 0 {
		// A read of progress takes in two lookbacks on either side.
		at := slices.Max(slices.Collect(maps.Values(times)))
		var batch []plan.Source
		var size batchSize
		for _, name := range slices.Sorted(maps.Keys(times)) {
			if times[name] > at-samples.Silence && !size.full() {
				size.add(name)
				batch = append(batch, name)
			}
		}
		found, err := s.standIns.progress(ctx, s.scope(cut, batch), time.UnixMilli(at))
		if err != nil {
			break
		}
		for name, p := range bySource(found) {
			if samples.Newest(*p) <= times[name]+samples.Silence {
				arrived[name] = p
			}
		}
		for _, name := range batch {
			delete(times, name)
		}
	}
	return arrived
}
