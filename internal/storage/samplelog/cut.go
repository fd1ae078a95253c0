package samplelog

import (
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
)

// Cut moves the samples that were acknowledged before the call from the tail to blocks. Writes and reads go on meanwhile.
func (l *Log) Cut(ctx context.Context) error {
	if err := l.cutting.Enter(ctx); err != nil {
		return err
	}
	defer l.cutting.Leave()
	if err := l.resources.cuts.Enter(ctx); err != nil {
		return err
	}
	defer l.resources.cuts.Leave()

	// A cut that failed has left a period that is over. That goes first, so the tail never has more than two.
	l.mu.Lock()
	from, to := l.state.Cut+1, l.period
	l.mu.Unlock()
	for period := from; period <= to; period++ {
		if err := l.cutPeriod(ctx, period); err != nil {
			return fmt.Errorf("cutting log %d: %w", l.number, err)
		}
	}
	return nil
}

func (l *Log) cutPeriod(ctx context.Context, period uint32) error {
	l.mu.Lock()
	l.period = period + 1
	l.mu.Unlock()
	if err := l.drain(ctx); err != nil {
		return err
	}

	store, done := l.newBlockStore()
	defer done()
	building, _, end := l.upkeep(ctx)
	metas, err := store.Write(building, blocks.Window, seriesOfPeriod(building, l.current(), period))
	end()
	if err != nil {
		return err
	}
	err = l.rollUp(ctx, func(s *state) { s.finishCut(period, metas) })
	if err != nil {
		return err
	}
	l.resources.refused.Store(false)
	l.dropIdleJudges(time.Now().Add(-judgeIdleAfter).UnixMilli())
	return nil
}

// judgeIdleAfter is how long a source with no tail keeps its judge.
const judgeIdleAfter = 10 * time.Minute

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
		src.blockChanges++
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
		var probe prober
		for _, src := range s.sources.all() {
			p := src.part(period)
			if p == nil {
				continue
			}
			if err := all.search(p, nil, &probe); err != nil {
				yield(series.Series{}, err)
				return
			}
		}
		slices.SortFunc(all.found, func(a, b match) int { return labels.Compare(a.labels, b.labels) })
		var b buffers
		for i, m := range all.found {
			err := tailSeries{all, all.found[i : i+1]}.decode(&b)
			if !yield(series.Series{Labels: m.labels, Samples: b.samples}, err) || err != nil {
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
