package samplelog

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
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
	building, _, end := l.upkeep(ctx)
	s := l.current()
	metas, err := store.Write(building, blockWidth(s, period), seriesOfPeriod(building, s, period))
	end()
	if err != nil {
		return err
	}
	err = l.rollUp(ctx, func(s *state) { s.finishCut(period, metas) })
	if err != nil {
		return err
	}
	l.resources.refused.Store(false)
	l.tidyJudges()
	l.change(func(s *state) { l.placement.forgetRemoved(s) })
	return nil
}

// maxCutBlocks bounds the blocks of one cut, which are all built at once.
const maxCutBlocks = 128

// blockWidth is blocks.Window, unless a period's samples lie in too many of those. Only mending writes can do that.
func blockWidth(s *state, period uint32) int64 {
	width := blocks.Window
	for exceedsCut(s, period, width) {
		width *= blocks.Day / blocks.Window
	}
	return width
}

func exceedsCut(s *state, period uint32, width int64) bool {
	starts := map[int64]bool{}
	for p := range s.parts(period) {
		for _, segment := range p.segments {
			for rest := segment.times; len(rest) > 0 && len(starts) <= maxCutBlocks; {
				start := blocks.WindowStart(rest[0], width)
				starts[start] = true
				within, _ := slices.BinarySearch(rest, start+width)
				rest = rest[within:]
			}
		}
	}
	return len(starts) > maxCutBlocks
}

// parts yields each source's part of a period.
func (s *state) parts(period uint32) iter.Seq[*part] {
	return func(yield func(*part) bool) {
		for _, src := range s.sources.all() {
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
	for _, src := range s.sources.all() {
		if len(src.parts) == 0 && src.latestTime(math.MaxUint32) < s.Forgotten {
			s.remove(src)
		}
		if src.part(period) == nil {
			continue
		}
		src = src.copy()
		src.parts = slices.DeleteFunc(src.parts, func(p part) bool { return p.period == period })
		src.noteBlocks(period)
		s.put(src)
	}
}

// seriesOfPeriod yields the series of one period in order, and reuses its slice of samples.
func seriesOfPeriod(ctx context.Context, s *state, period uint32) iter.Seq2[series.Series, error] {
	return func(yield func(series.Series, error) bool) {
		all := &selection{span: allTime}
		all.span.From = s.Forgotten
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
		var b buffers
		for set := newTailSet(all); set.Next(); {
			err := errors.Join(context.Cause(ctx), set.current.decode(&b))
			if !yield(series.Series{Labels: set.current.labels, Samples: b.samples}, err) || err != nil {
				return
			}
		}
	}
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
