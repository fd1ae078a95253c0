package samplelog

import (
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// Writers sums up the table of sources by shard. It leaves out the sources and agents that have not written for some
// time before the newest record.
func (s *Snapshot) Writers(within time.Duration) map[int]header.ShardWriters {
	since := s.Head().Position.Time - within.Milliseconds()
	regions := map[int]string{}
	sources := map[int]int{}
	agents := map[int]map[string]header.Agent{}
	count := func(shard int, region string) {
		regions[shard] = region
		sources[shard]++
		if agents[shard] == nil {
			agents[shard] = map[string]header.Agent{}
		}
	}
	noteAgents := func(src *source) {
		known := agents[src.home.shard]
		for _, w := range src.writers {
			if w.isHint() && w.wrote >= max(since, known[w.ID].Wrote) {
				known[w.ID] = header.Agent{Writer: w.Writer, Wrote: w.wrote}
			}
		}
	}
	for _, src := range s.state.sources.unpacked() {
		if src.newest().Time >= since {
			count(src.home.shard, src.home.region)
			noteAgents(src)
		}
	}
	// Controllers ask every few seconds while pods come and go. Of those with the same one writer, only the newest tells anything.
	type kind struct {
		shape *shape
		shard int
	}
	newest := map[kind]int64{}
	for name, p := range s.state.sources.packed.all() {
		if !p.shape.idle {
			continue
		}
		o, shard := p.outline(), int(p.shard)
		if o.wrote < since {
			continue
		}
		count(shard, p.shape.home.region)
		if len(p.shape.writers) > 1 || o.wrote > newest[kind{p.shape, shard}] {
			newest[kind{p.shape, shard}] = o.wrote
			noteAgents(p.unpack(name))
		}
	}
	shards := map[int]header.ShardWriters{}
	for shard, count := range sources {
		shards[shard] = header.ShardWriters{Region: regions[shard], Sources: count, Agents: slices.Collect(maps.Values(agents[shard]))}
	}
	return shards
}

// WrittenBy returns the sorted sources that an agent last wrote before some time, and may have owed samples of then,
// together with those that it may have written during some times.
func (s *Snapshot) WrittenBy(agent string, before int64, during pane.Spans) (names []plan.Source) {
	note := func(src *source) {
		for _, w := range src.writers {
			if w.ID == agent && (w.wrote < before && mayOwe(w.Writer, w.wrote, before) || src.mayHaveRecordOf(w, during)) {
				names = append(names, src.name)
			}
		}
	}
	for _, src := range s.state.sources.unpacked() {
		note(src)
	}
	for name, p := range s.state.sources.packed.all() {
		if slices.ContainsFunc(p.shape.writers, func(w *writerRow) bool { return w.ID == agent }) {
			note(p.unpack(name))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// mayHaveRecordOf reports whether a writer may have added samples to the source at some times.
func (s *source) mayHaveRecordOf(w *writerRow, times pane.Spans) bool {
	if len(times) == 0 || w.wrote < times[0].From {
		return false
	}
	return slices.ContainsFunc(s.history, func(e entry) bool {
		isOwn := e.writer.Value().ID == w.ID || s.mayHideWriter(e, w.ID)
		return isOwn && len(e.written) > 0 && len(times.Intersect(pane.Set(pane.Span{From: e.began, To: e.last.Time}))) > 0
	})
}
