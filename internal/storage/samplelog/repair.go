package samplelog

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
)

// ErrNoBlock means that the log has no block with that id.
var ErrNoBlock = errors.New("no such block")

// repairBatch is how many series a repair lists before it reads them.
const repairBatch = 50_000

// RepairBlock gives up the samples of a block that cannot be read, keeps the others, and returns how many are lost.
// Reads and late writes that the damage failed then work again, and a gap covers the block's times.
// If none is lost, there is no gap. Only an admin may decide on this, since a missing object may yet be put back.
func (l *Log) RepairBlock(ctx context.Context, id string) (lost int64, err error) {
	err = l.merging.Enter(ctx)
	if err != nil {
		return 0, err
	}
	defer l.merging.Leave()
	all := l.current().Blocks
	at := slices.IndexFunc(all, func(m blocks.Meta) bool { return m.ID == id })
	if at < 0 {
		return 0, fmt.Errorf("%w: %.100q", ErrNoBlock, id)
	}
	damaged := all[at : at+1]
	// The block may be one that only a record has adopted so far.
	err = l.RollUp(ctx)
	if err != nil {
		return 0, err
	}

	store, done := l.newBlockStore()
	defer done()
	kept, err := store.Write(ctx, blocks.Day, readableSeries(ctx, store, damaged[0]))
	if err != nil {
		return 0, err
	}
	l.unmergeable = nil
	lost = damaged[0].Samples
	for _, meta := range kept {
		lost -= meta.Samples
	}
	if lost > 0 {
		detail := fmt.Sprintf("block %s was damaged, and has lost %d of its %d samples", id, lost, damaged[0].Samples)
		err = l.objects.WriteGap(ctx, detail, damaged[0].MinTime, damaged[0].MaxTime)
	}
	if err != nil {
		return 0, err
	}
	// Damage may lie in a part of the index that this read did not need, so the block is replaced in any case.
	err = l.changeArchive(ctx, func(a *archive) { a.Blocks = append(without(a.Blocks, damaged), kept...) })
	if err != nil {
		return 0, err
	}
	l.change(func(s *state) {
		// Otherwise a judge could take a lost sample that is sent again for a repeat.
		for _, src := range s.sources.all() {
			src = src.copy()
			src.noteBlocks(s.Cut)
			s.put(src)
		}
	})
	return lost, nil
}

// readableSeries yields the series of a block that damage has spared. Damage in its index ends them.
func readableSeries(ctx context.Context, store blocks.Store, meta blocks.Meta) iter.Seq2[series.Series, error] {
	return func(yield func(series.Series, error) bool) {
		for from := 0; ; from += repairBatch {
			querier := store.Querier([]blocks.Meta{meta}, meta.MinTime, meta.MaxTime)
			var again bool
			from, again = yieldUntilDamage(querier.Select(ctx, true, nil), from, yield)
			_ = querier.Close()
			if !again {
				return
			}
		}
	}
}

// yieldUntilDamage yields a set's series from a number on. A set lists no more once it has met damaged chunks. So it
// stops after that batch, returns the number at which the batch starts, and reports that a new set must go on.
func yieldUntilDamage(set storage.SeriesSet, from int, yield func(series.Series, error) bool) (_ int, again bool) {
	for range from {
		set.Next()
	}
	for ; ; from += repairBatch {
		var batch []storage.Series
		for len(batch) < repairBatch && set.Next() {
			batch = append(batch, set.At())
		}
		if set.Err() != nil && !errors.Is(set.Err(), blocks.ErrDamaged) {
			yield(series.Series{}, set.Err())
			return 0, false
		}
		for _, one := range batch {
			samples, err := blocks.AppendSamples(nil, one.Iterator(nil))
			if errors.Is(err, blocks.ErrDamaged) {
				continue
			}
			if !yield(series.Series{Labels: one.Labels(), Samples: samples}, err) || err != nil {
				return 0, false
			}
		}
		if len(batch) < repairBatch || set.Err() != nil {
			return from, len(batch) == repairBatch
		}
	}
}
