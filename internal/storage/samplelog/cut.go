package samplelog

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

// Cut moves the samples that were acknowledged before the call from the tail to blocks. Writes and reads go on meanwhile.
func (l *Log) Cut(ctx context.Context) error {
	err := l.cutting.Enter(ctx)
	if err != nil {
		return err
	}
	defer l.cutting.Leave()
	err = l.resources.cuts.Enter(ctx)
	if err != nil {
		return err
	}
	defer l.resources.cuts.Leave()

	// A cut that failed has left a period that is over. That goes first, so the tail never has more than two.
	l.mu.Lock()
	from, to := l.state.Cut+1, l.period
	l.mu.Unlock()
	for period := from; period <= to; period++ {
		err := l.cutPeriod(ctx, period)
		if err != nil {
			return fmt.Errorf("cutting log %d: %w", l.number, err)
		}
	}
	return nil
}

func (l *Log) cutPeriod(ctx context.Context, period uint32) error {
	l.mu.Lock()
	l.period = period + 1
	l.mu.Unlock()
	err := l.drain(ctx)
	if err != nil {
		return err
	}

	store, done := l.newBlockStore()
	defer done()
	metas, err := l.writeBlocks(ctx, store, period)
	if err != nil {
		return err
	}
	err = l.rollUp(ctx, func(s *state) { s.finishCut(period, metas) })
	if err != nil {
		return err
	}
	l.resources.refused.Store(false)
	l.worthPacking.Store(false)
	l.evictAppenders()
	l.change(func(s *state) { l.placement.forgetRemoved(s) })
	return nil
}

// writeBlocks writes one block at a time, since each needs a copy of its series' labels in memory.
func (l *Log) writeBlocks(ctx context.Context, store blocks.Store, period uint32) (all []blocks.Meta, _ error) {
	ctx, _, end := l.maintenanceContext(ctx)
	defer end()
	s := l.current()
	starts, width := windowsOf(s, period)
	for _, start := range starts {
		span := pane.Span{From: max(start, s.Forgotten), To: start + width - 1}
		metas, err := store.Write(ctx, width, seriesOfPeriod(ctx, s, period, span))
		if err != nil {
			return nil, err
		}
		all = append(all, metas...)
	}
	return all, nil
}

// maxCutBlocks bounds the blocks of one cut.
const maxCutBlocks = 128

// windowsOf returns the windows that a period has samples in. Their width is blocks.Window, unless that makes too many.
// Only mending writes can do that.
func windowsOf(s *state, period uint32) (starts []int64, width int64) {
	for width = blocks.Window; ; width *= blocks.Day / blocks.Window {
		starts = windowStarts(s, period, width)
		if len(starts) <= maxCutBlocks {
			return starts, width
		}
	}
}

// windowStarts stops once it has found too many.
func windowStarts(s *state, period uint32, width int64) []int64 {
	starts := map[int64]bool{}
	for p := range s.parts(period) {
		for _, seg := range p.segments {
			for rest := seg.Times; len(rest) > 0 && len(starts) <= maxCutBlocks; {
				start := blocks.WindowStart(rest[0], width)
				starts[start] = true
				within, _ := slices.BinarySearch(rest, start+width)
				rest = rest[within:]
			}
		}
	}
	return slices.Sorted(maps.Keys(starts))
}

// parts yields each source's part of a period.
func (s *state) parts(period uint32) iter.Seq[*part] {
	return func(yield func(*part) bool) {
		for _, src := range s.sources.unpacked() {
			if p := src.part(period); p != nil && !yield(p) {
				return
			}
		}
	}
}

// finishCut puts blocks in the place of a period's samples, and removes the sources that retention has left none.
func (s *state) finishCut(period uint32, metas []blocks.Meta) {
	s.Cut = period
	s.Blocks = slices.Concat(s.Blocks, metas)
	for _, src := range s.sources.where(func(o outline) bool { return o.times.To < s.Forgotten }) {
		if len(src.parts) == 0 {
			s.remove(src)
		}
	}
	for _, src := range s.sources.unpacked() {
		if src.part(period) == nil {
			continue
		}
		src = src.copy()
		src.parts = slices.DeleteFunc(src.parts, func(p part) bool { return p.period == period })
		src.noteBlocks(period)
		s.put(src)
	}
}

// seriesOfPeriod yields the series that a period has within a span, in order. A long one comes in parts.
// It reuses its slice of samples.
func seriesOfPeriod(ctx context.Context, s *state, period uint32, span pane.Span) iter.Seq2[series.Series, error] {
	return func(yield func(series.Series, error) bool) {
		all := &selection{span: span}
		all.listed.Hold = memory.HoldOf(ctx)
		defer all.release()
		finder := newSearch(nil, all.span)
		for p := range s.parts(period) {
			_, err := all.add(finder, p, math.MaxInt)
			if err != nil {
				yield(series.Series{}, err)
				return
			}
		}
		all.sort(ctx)
		reader := &batchReader{span: span}
		for set := newTailSet(all); set.Next(); {
			reader.begin(set.current.matches[0])
			for !reader.done() {
				samples, err := reader.next()
				err = errors.Join(err, context.Cause(ctx))
				if !yield(series.Series{Labels: set.current.labels, Samples: samples}, err) || err != nil {
					return
				}
			}
		}
	}
}

// batchBytes is the size of decoded samples at which a batch takes no more.
const batchBytes = 1 << 20

// batchReader reads the samples of one series after another, in batches.
type batchReader struct {
	span    pane.Span
	merger  segment.CellMerger
	cells   []segment.Cell
	samples []series.Sample
}

func (r *batchReader) begin(m match) {
	for _, s := range m.part.segments {
		if s.Overlaps(r.span) {
			r.merger.Add(s, m.ref)
		}
	}
}

func (r *batchReader) done() bool { return len(r.cells) == 0 && r.merger.Done() }

// next returns samples that are valid until the next call.
func (r *batchReader) next() (_ []series.Sample, err error) {
	if len(r.cells) == 0 {
		r.cells, err = r.merger.Next(r.span)
	}
	r.samples = r.samples[:0]
	for bytes := 0; err == nil && len(r.cells) > 0 && bytes < batchBytes; r.cells = r.cells[1:] {
		var sample series.Sample
		sample, err = r.cells[0].Sample()
		r.samples = append(r.samples, sample)
		bytes += sample.Bytes()
	}
	return r.samples, err
}

// newBlockStore returns a place to write blocks in. Those that no checkpoint names when done is called are deleted.
func (l *Log) newBlockStore() (store blocks.Store, done func()) {
	var mu sync.Mutex
	var closers []func()
	store = l.blockStore()
	store.NewFolder = func() string {
		folder, closer := l.objects.NewFolder()
		mu.Lock()
		defer mu.Unlock()
		closers = append(closers, closer)
		return folder
	}
	return store, func() {
		for _, closer := range closers {
			closer()
		}
	}
}
