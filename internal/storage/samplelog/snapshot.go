package samplelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// Snapshot is a log as of one record. It never changes, and is safe for concurrent use. What its methods return may
// share its memory, and must not be changed. Its blocks outlive it by objectlog.Options.DeleteAfter, and then reads fail.
type Snapshot struct {
	log   *Log
	state *state
	head  objectlog.Head
	// only has the sorted sources that it is confined to, if confined.
	only     []plan.Source
	confined bool
	// showsEmpty lets a read of samples return series that have none in its span, which spares decoding each twice.
	showsEmpty bool
	// trims overrules storage.SelectHints.DisableTrimming.
	trims bool
	// isForRepair lets a read pass over undescribed blocks.
	isForRepair bool
}

// Snapshot returns a snapshot that reflects every write that any owner acknowledged before the call.
func (l *Log) Snapshot(ctx context.Context) (*Snapshot, error) {
	_, err := l.objects.Head(ctx)
	if err != nil {
		return nil, err
	}
	return l.snapshot(), nil
}

// SnapshotAt returns a snapshot that reflects at least the records up to a position. It fails unless the log contains that.
func (l *Log) SnapshotAt(ctx context.Context, position objectlog.Position) (*Snapshot, error) {
	err := l.objects.Contains(ctx, position)
	if err != nil {
		return nil, err
	}
	s := l.snapshot()
	if s.head.Position.Seq < position.Seq {
		return l.Snapshot(ctx)
	}
	return s, nil
}

// Head returns the head of a new Snapshot.
func (l *Log) Head(ctx context.Context) (header.Head, error) {
	s, err := l.Snapshot(ctx)
	if err != nil {
		return header.Head{}, err
	}
	head := s.Head()
	head.Stalled = l.objects.Stalled().Milliseconds()
	return head, nil
}

// ForgottenBefore returns the time before which retention has deleted the samples, or math.MinInt64.
func (l *Log) ForgottenBefore() int64 { return l.current().Forgotten }

// snapshot reads the position before the state, and the gaps after it. So it never claims a record that it lacks,
// and never shows a record without the gaps before it. A gap is mended only if it was so before the state was read.
func (l *Log) snapshot() *Snapshot {
	before := l.objects.Applied()
	position := before.Position
	s := &Snapshot{log: l, state: l.current()}
	if s.state.applied.Seq > position.Seq {
		position = l.objects.Position(s.state.applied)
	}
	s.head = objectlog.Head{Position: position, Gaps: l.objects.Applied().Gaps}
	for i, gap := range s.head.Gaps {
		s.head.Gaps[i].Mended = gap.Mended && slices.Contains(before.Gaps, gap)
	}
	return s
}

// Head returns the position that the snapshot reflects, with the log's shards and gaps.
func (s *Snapshot) Head() header.Head {
	head := header.Head{Position: s.head.Position, ForgottenBefore: s.state.Forgotten, Gaps: s.head.Gaps}
	for _, shard := range s.state.shards {
		head.Shards = append(head.Shards, header.Shard{ID: shard.id, Region: shard.region, Position: s.log.objects.Position(shard.newest)})
	}
	return head
}

// Only returns the same snapshot, with no sources but the given ones.
func (s *Snapshot) Only(sources ...plan.Source) *Snapshot {
	c := *s
	c.confined = true
	c.only = slices.DeleteFunc(slices.Sorted(slices.Values(sources)), func(name plan.Source) bool { return s.source(name) == nil })
	c.only = slices.Compact(c.only)
	return &c
}

// source returns nil if the snapshot lacks it.
func (s *Snapshot) source(name plan.Source) *source {
	if _, found := slices.BinarySearch(s.only, name); s.confined && !found {
		return nil
	}
	return s.state.sources.get(name)
}

// candidates yields the sources that may have series in the tail which pass some matchers, in no fixed order.
func (s *Snapshot) candidates(matchers ...*labels.Matcher) iter.Seq[*source] {
	return func(yield func(*source) bool) {
		names, pinned := pinnedSources(s.log.sourceLabels, matchers)
		if !pinned {
			names = s.only
		}
		if !pinned && !s.confined {
			for _, src := range s.state.sources.unpacked() {
				if !yield(src) {
					return
				}
			}
		}
		for _, name := range names {
			if src := s.source(name); src != nil && !yield(src) {
				return
			}
		}
	}
}

// sourcesAfter yields the sources of some shards that have a record after seq, in no fixed order.
func (s *Snapshot) sourcesAfter(seq uint64, inShard func(int) bool) iter.Seq[*source] {
	return func(yield func(*source) bool) {
		if !s.confined {
			s.state.sources.after(seq, inShard)(func(_ plan.Source, src *source) bool { return yield(src) })
			return
		}
		for src := range s.candidates() {
			if inShard(src.home.shard) && src.newest().Seq > seq && !yield(src) {
				return
			}
		}
	}
}

// sourcesWhere yields the sources of some shards whose outlines pass a test, in no fixed order.
func (s *Snapshot) sourcesWhere(inShard func(int) bool, passes func(outline) bool) iter.Seq[*source] {
	return func(yield func(*source) bool) {
		if !s.confined {
			s.state.sources.whereIn(inShard, passes)(func(_ plan.Source, src *source) bool { return yield(src) })
			return
		}
		for src := range s.candidates() {
			if inShard(src.home.shard) && passes(src.outline()) && !yield(src) {
				return
			}
		}
	}
}

// amongShards returns a test for some shards, which all pass if none is given.
func amongShards(shards []int) func(int) bool {
	shards = slices.Sorted(slices.Values(shards))
	return func(shard int) bool {
		_, wanted := slices.BinarySearch(shards, shard)
		return wanted || len(shards) == 0
	}
}

// inShards returns the sources of some shards, or of all if none is given, that have a record after seq. They are sorted.
func (s *Snapshot) inShards(shards []int, seq uint64) (found []*source) {
	found = slices.Collect(s.sourcesAfter(seq, amongShards(shards)))
	slices.SortFunc(found, func(a, b *source) int { return cmp.Compare(a.name, b.name) })
	return found
}

// Sources returns the sources of some shards, or of all if none is given, in order.
func (s *Snapshot) Sources(shards ...int) (rows []header.Source) {
	for _, src := range s.inShards(shards, 0) {
		rows = append(rows, s.row(src))
	}
	return rows
}

// Source returns one row of the table of sources.
func (s *Snapshot) Source(name plan.Source) (header.Source, bool) {
	src := s.source(name)
	if src == nil {
		return header.Source{}, false
	}
	return s.row(src), true
}

func (s *Snapshot) row(src *source) header.Source {
	objects := s.log.objects
	row := header.Source{Source: src.name, Shard: src.home.shard, First: objects.Position(src.first), Newest: objects.Position(src.newest())}
	row.Mended, row.MendedAt = int64(src.mended.samples), src.mended.at
	var spans []pane.Span
	for i := range src.history {
		for _, change := range src.history[i].written {
			if len(spans) == 0 {
				row.Metrics = change.Metrics
			}
			row.Metrics = unionOfMetrics(row.Metrics, change.Metrics)
			spans = append(spans, change.Spans...)
		}
	}
	row.Spans = joinSpans(pane.Set(spans...)).Intersect(pane.Spans{{From: s.state.Forgotten, To: allTime.To}})
	for _, w := range src.writers {
		if w.isHint() {
			row.Hints = append(row.Hints, w.Writer)
		}
	}
	return row
}

// HasWritten reports whether a writer is among the 256 that last wrote a source, repeats included.
func (s *Snapshot) HasWritten(writerID string, name plan.Source) bool {
	src := s.source(name)
	return src != nil && slices.ContainsFunc(src.writers, func(w *writerRow) bool { return w.ID == writerID })
}

// ErrAhead means that a snapshot was asked for a position that it is too old for.
var ErrAhead = errors.New("the position is later than the snapshot")

const (
	// headerBytes is about what a header.Header takes.
	headerBytes = 320
	// Past mostUnmergedBytes, a reply has one header for each source. Otherwise it would grow with the caller's lag,
	// and a caller that had once found no room for it would never catch up.
	mostUnmergedBytes = 8 << 20
)

// Headers returns the headers of some shards, or of all if none is given, for the records after one position and up to another.
// A zero after is the log's start, and a zero upTo the snapshot's position. They come by source, oldest first.
// A merged header may also cover records outside those bounds, so its position may be later than upTo.
func (s *Snapshot) Headers(ctx context.Context, shards []int, after, upTo objectlog.Position) ([]header.Header, error) {
	return s.HeadersFor(ctx, "", shards, after, upTo)
}

// HeadersFor is Headers for an agent, which is also told of the merged ones that may have records of its own.
func (s *Snapshot) HeadersFor(ctx context.Context, agent string, shards []int, after, upTo objectlog.Position) ([]header.Header, error) {
	objects := s.log.objects
	upTo = cmp.Or(upTo, s.head.Position)
	for _, position := range []objectlog.Position{after, upTo} {
		err := objects.Contains(ctx, position)
		if err != nil {
			return nil, err
		}
	}
	if max(after.Seq, upTo.Seq) > s.head.Position.Seq {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, ErrAhead)
	}
	if after.Seq >= upTo.Seq {
		return nil, nil
	}
	sources, bytes := s.inShards(shards, after.Seq), 0
	for _, src := range sources {
		_, wanted := src.history.between(after.Seq, upTo.Seq)
		bytes += wanted.replyBytes()
	}
	var headers []header.Header
	for _, src := range sources {
		before, wanted := src.history.between(after.Seq, upTo.Seq)
		if bytes > mostUnmergedBytes {
			wanted = wanted.merged()
		}
		err := memory.HoldOf(ctx).Add(int64(headerBytes * len(wanted)))
		if err != nil {
			return nil, err
		}
		var previous objectlog.Position
		if len(before) > 0 {
			previous = objects.Position(before[len(before)-1].last)
		}
		for _, e := range wanted {
			position := objects.Position(e.last)
			headers = append(headers, header.Header{
				Source: src.name, Shard: src.home.shard, Position: position, Previous: previous,
				Writer: e.writer.Value(), Written: e.written, Revised: e.revised, MayHideAgent: src.mayHideWriter(e, agent),
			})
			previous = position
		}
	}
	return headers, nil
}

// Metadata returns the descriptions of one metric family, or of all if metric is empty. The latest comes first.
func (s *Snapshot) Metadata(metric string) map[string][]header.Description {
	found := map[string][]header.Description{}
	if metric == "" {
		for name, family := range s.state.families.byName.all() {
			found[name] = slices.Clip(family.variants)
		}
		return found
	}
	variants := s.state.families.byName.get(metric).variants
	if len(variants) > 0 {
		found[metric] = slices.Clip(variants)
	}
	return found
}

var allTime = pane.Span{From: math.MinInt64, To: math.MaxInt64}
