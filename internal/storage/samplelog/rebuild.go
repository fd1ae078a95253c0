package samplelog

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

// rebuild makes a log whole that has opened without a piece of a roll-up, and has disowned its records from one on.
// It writes no record and one checkpoint, so after a crash the next owner begins it again.
//
// Invariant 3 of docs/design.md holds though a source may get a new shard: whoever knew the old one has a disowned position.
func (l *Log) rebuild(ctx context.Context, disownedFrom uint64) error {
	lostOldHeaders := disownedFrom == 1
	if lostOldHeaders {
		l.change(func(s *state) {
			s.describeTail()
			l.placement = newPlacement(l.number, l.logs, s)
		})
		for _, meta := range l.current().Blocks {
			err := l.describeBlock(ctx, meta)
			if errors.Is(err, blocks.ErrDamaged) {
				l.config.Logger.Error("A block cannot be read until it is repaired.", "block", meta.ID, "err", err)
				l.change(func(s *state) { s.setAside(meta) })
				continue
			}
			if err != nil {
				return err
			}
		}
	}
	l.change(func(s *state) {
		for _, src := range s.sources.after(disownedFrom-1, anyShard) {
			src = src.copy()
			src.moveRecords(disownedFrom, s.applied)
			s.put(src)
		}
		s.markTailUnsaved()
	})
	l.saved.rollUps = nil
	return l.rollUp(ctx, func(*state) {})
}

// moveRecords gives one record the headers of all from some Seq on, so that no disowned position is handed out.
func (s *source) moveRecords(from uint64, to objectlog.RecordID) {
	kept := s.history.after(from - 1)
	moved := s.history[kept]
	for _, e := range s.history[kept+1:] {
		moved.absorb(e)
	}
	moved.last = to
	if moved.first >= from {
		moved.first = to.Seq
	}
	s.history = slices.Concat(s.history[:kept], history{moved})
	s.historyBytes = s.history.shareAll()
	if s.first.Seq >= from {
		s.first = to
	}
}

func (s *state) markTailUnsaved() {
	for _, src := range s.sources.unpacked() {
		src = src.copy()
		for i := range src.parts {
			p := &src.parts[i]
			p.savedSeries, p.savedSegments, p.packed = 0, 0, 0
		}
		s.put(src)
	}
}

// addHeader adds to the header of a source's last record, which is then the state's last.
func (s *state) addHeader(src *source, e entry) {
	if len(src.history) == 0 {
		src.note(s.applied, importer, e)
		return
	}
	src.moveRecords(1, s.applied)
	only := &src.history[0]
	e.last, e.writer = only.last, only.writer
	only.absorb(e)
}

// describeTail gives every sample of the tail a header.
func (s *state) describeTail() {
	for _, src := range s.sources.unpacked() {
		src = src.copy()
		for _, p := range src.parts {
			for _, seg := range p.segments {
				e := entry{period: p.period}
				e.written, e.revised = describe(seg, false, func(_ uint32, ref segment.Ref) segment.Traits { return p.dictionary.Traits(ref) })
				s.addHeader(src, e)
			}
		}
		s.put(src)
	}
}

// describeBlock gives every sample of a block a header. Sources that the log has forgotten are placed as an import's are.
func (l *Log) describeBlock(ctx context.Context, meta blocks.Meta) error {
	found, err := l.sourcesInBlock(ctx, meta)
	if err != nil {
		return err
	}
	minShards := l.minShards(importer.Region)
	l.change(func(s *state) {
		for _, name := range slices.Sorted(maps.Keys(found)) {
			var h home
			if !s.sources.has(name) {
				h = l.placement.chooseForImport(name, minShards)
				l.placement.note(name, h)
			}
			src := s.edit(name, h)
			u := found[name].update(name)
			s.addHeader(src, entry{written: u.written, revised: u.revised})
			src.noteBlocks(s.Cut)
			s.put(src)
		}
	})
	return nil
}

// sourcesInBlock reads only the index, and so gives each source all the block's times.
func (l *Log) sourcesInBlock(ctx context.Context, meta blocks.Meta) (importedSources, error) {
	ctx, hold, end := l.maintenanceContext(ctx)
	defer end()
	querier := l.blockStore().Querier([]blocks.Meta{meta}, meta.MinTime, meta.MaxTime)
	defer querier.Close()
	found := importedSources{}
	charged := memory.Charge{Hold: hold}
	times := pane.Spans{{From: meta.MinTime, To: meta.MaxTime}}
	set := querier.Select(ctx, false, &storage.SelectHints{Start: meta.MinTime, End: meta.MaxTime, Func: "series"})
	for set.Next() {
		name := set.At().Labels()
		found.note(l.sourceLabels.Of(name), name, times)
		err := charged.Cover(foundSourceBytes * int64(len(found)))
		if err != nil {
			return nil, err
		}
	}
	return found, set.Err()
}

// foundSourceBytes is about what an importedSource of a few metrics takes.
const foundSourceBytes = 256
