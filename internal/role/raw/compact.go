package raw

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/wlog"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

const (
	// Out-of-order samples move to blocks once there are lateHigh, or lateLow and a pause, or sooner if they crowd their share
	// of memory. That bounds the log that a restart reads.
	lateHigh, lateLow = 25_000_000, 1_000_000

	compactTick, compactEvery = 5 * time.Second, time.Minute
	// shedAfter is for how many ticks a store must be overfull, though its late samples have moved.
	shedAfter = 3
	// mapEvery is how often the head's full chunks go to disk while a backlog that is in order fills them. Otherwise each compaction sees to that.
	mapEvery = time.Second
)

// compactLoop stands in for the TSDB's own, which moves out-of-order samples to blocks only every two hours.
func (db *database) compactLoop(ctx context.Context, hasRoom func() bool) {
	tick, mapping := time.NewTicker(compactTick), time.NewTicker(mapEvery)
	defer tick.Stop()
	defer mapping.Stop()
	var before int64
	var overfull int // for how many ticks
	var due, notBefore time.Time
	canWrite := func() bool { return db.logs.failure() == nil && hasRoom() }
	for {
		var flush bool
		select {
		case <-ctx.Done():
			return
		case <-mapping.C:
			if db.unmapped.Load() > db.shares.late/4 && canWrite() {
				db.mapChunks()
			}
			continue
		case <-db.lateSamples.hurry:
			flush = db.census.crowded.Swap(false) && db.census.passing.Load() > 0
		case <-tick.C:
			late := db.late.Load()
			flush, before = late >= lateHigh || late >= lateLow && late-before < lateLow/10, late
			if overfull++; !db.overfull() {
				overfull = 0
			}
		}
		crowding, _, _ := db.lateSamples.state()
		crowding = crowding || overfull > 0 && db.late.Load() > 0 || overfull >= shedAfter
		if now := time.Now(); now.Before(notBefore) || !flush && !crowding && now.Before(due) || !canWrite() {
			continue
		}
		var err error
		if overfull >= shedAfter {
			overfull, err = 0, db.shed()
		}
		if err == nil {
			err = db.compact(ctx, flush || crowding)
		}
		before = db.late.Load()
		due = time.Now().Add(compactEvery)
		if err != nil && ctx.Err() == nil {
			db.log.Error("Compaction failed, and will be tried again", "err", err)
			notBefore = due
		}
		for i := range db.stripes {
			db.stripes[i].forgetIdle()
		}
	}
}

func (db *database) mapChunks() {
	db.unmapped.Store(0)
	db.ForceHeadMMap()
}

// compact moves the head's oldest hours to blocks, and merges blocks. Late samples move too, if
// the head's did or late is set.
func (db *database) compact(ctx context.Context, late bool) error {
	db.mapChunks()
	var failed error
	for failed == nil && db.window.hasBlockToCut() {
		failed, db.lateDue = db.cutHead(ctx), true
	}
	if (late || db.lateDue) && db.logs.failure() == nil {
		if err := db.moveLate(ctx); err != nil {
			return errors.Join(failed, err)
		}
		db.lateDue = false
	}
	if failed != nil {
		return failed
	}
	// A merge is charged as a query is, so that it leaves room for writes.
	db.merging = memory.Share{Hold: db.account.Open(memory.Query, func(error) {})}
	defer db.merging.Hold.Close()
	return db.Compact(ctx)
}

// cutHead moves the head's oldest samples to a block, up to the next multiple of a block's length.
func (db *database) cutHead(ctx context.Context) error {
	endOf := func(t int64) int64 { return (t/tsdb.DefaultBlockDuration + 1) * tsdb.DefaultBlockDuration }
	done, err := db.window.prepareCut(ctx, endOf(db.Head().MinTime())-1)
	defer done()
	if err != nil {
		return err
	}
	// A write in progress may have an older floor. It may also lower the head's oldest time, and what lies before the block is deleted with it.
	for i := range db.stripes {
		db.stripes[i].await()
	}
	db.Head().WaitForAppendersOverlapping(endOf(db.Head().MinTime()) - 1)
	from := db.Head().MinTime()
	return db.cut(from, endOf(from))
}

// cut moves the head's samples from its oldest up to an end to a block. No write before that end may be under way.
func (db *database) cut(from, end int64) error {
	err := db.CompactHead(tsdb.NewRangeHeadWithIsolationDisabled(db.Head(), from, end-1))
	if failure := db.rewriter().secureCheckpoint(); failure != nil {
		db.logs.fail(failure) // Opening the database again undoes the checkpoint.
		return failure
	}
	if _, corrupt := errors.AsType[*wlog.CorruptionErr](err); corrupt {
		db.logs.fail(err) // Opening it again deals with the damage, while agents still have the samples.
	}
	if err != nil {
		return err
	}
	return writeTime(filepath.Join(db.Dir(), headStartName), end)
}

func (db *database) rewriter() rewriter {
	return rewriter{dir: db.Dir(), log: db.log, workers: 1, open: true}
}

// moveLate moves out-of-order samples to blocks.
//
// The TSDB first walks the series to list their chunks, and in the end deletes every chunk up to the
// last one listed. A chunk that a series outside the list fills during the walk would be deleted
// unwritten. So late writes wait until the first block is begun, or else until the move has ended.
//
// Last it sweeps the head, and deletes every chunk in order that ends before the head's oldest time as the sweep began.
// A young head takes older samples than that in order. So all writes wait for the sweep.
func (db *database) moveLate(ctx context.Context) error {
	db.lateWrites.Lock()
	moving := db.late.Load()
	admit := sync.OnceFunc(db.lateWrites.Unlock)
	defer admit()
	walked := sync.OnceFunc(func() {
		db.lateSamples.free()
		admit()
	})
	db.walked.Store(&walked)
	defer db.walked.Store(nil)
	resume := func() {}
	sweeping := sync.OnceFunc(func() {
		walked() // A late write holds its stripes while it waits.
		resume = db.holdWrites()
	})
	db.sweeping.Store(&sweeping)
	err := db.CompactOOOHead(ctx)
	db.sweeping.Store(nil)
	if resume(); err != nil {
		return err
	}
	walked()
	db.late.Add(-moving)
	return db.settlePassing(ctx)
}

func (db *database) beforeSweep() {
	if sweeping := db.sweeping.Load(); sweeping != nil {
		(*sweeping)()
	}
}

// compactor is the TSDB's own, kept from losing samples.
type compactor struct {
	tsdb.Compactor
	db *database
}

func (db *database) newCompactor(ctx context.Context, r prometheus.Registerer, log *slog.Logger, ranges []int64, pool chunkenc.Pool, o *tsdb.Options) (tsdb.Compactor, error) {
	inner, err := tsdb.NewLeveledCompactorWithOptions(ctx, r, log, ranges, pool, tsdb.LeveledCompactorOptions{
		MaxBlockChunkSegmentSize: o.MaxBlockChunkSegmentSize, EnableOverlappingCompaction: true,
	})
	return compactor{inner, db}, err
}

// Write is first called by a move of late samples once its walk has ended. A block from the head is followed by a checkpoint.
func (c compactor) Write(dest string, b tsdb.BlockReader, from, to int64, base *tsdb.BlockMeta) ([]ulid.ULID, error) {
	if walked := c.db.walked.Load(); walked != nil {
		(*walked)()
	}
	if base != nil && base.Compaction.FromSelectedSeries() { // Such blocks would never be merged with the others.
		base = &tsdb.BlockMeta{}
		base.Compaction.SetOutOfOrder()
	}
	written, err := c.db.produce(nil, func() ([]ulid.ULID, error) { return c.Compactor.Write(dest, b, from, to, base) })
	if _, fromHead := b.(*tsdb.RangeHead); fromHead && err == nil {
		if err := c.db.rewriter().holdLog(); err != nil { // as on a file system without hard links
			c.db.log.Warn("Cannot keep the log until its checkpoint is known to be on disk", "err", err)
		}
	}
	return written, err
}

// Plan puts off a merge that there is no memory for, since it cannot be stopped once it has begun. Reads are only slower without it.
func (c compactor) Plan(dir string) ([]string, error) {
	merge, err := c.Compactor.Plan(dir)
	// A merge holds the symbols and the postings of the new index.
	const postingsBytes, symbolCopies = 192, 3
	var bytes uint64
	for _, b := range c.db.Blocks() {
		if slices.Contains(merge, b.Dir()) {
			bytes += postingsBytes*b.Meta().Stats.NumSeries + symbolCopies*b.GetSymbolTableSize()
		}
	}
	c.db.merging.Release()
	if short := c.db.merging.Cover(int64(bytes)); short != nil {
		c.db.log.Warn("Blocks are left unmerged for now", "err", short)
		return nil, err
	}
	return merge, err
}

// Compact does not tell the TSDB which block it has made. The TSDB finds it all the same, and wants its name only to delete
// it if anything then fails. By that time it may have deleted the blocks that were merged, too.
func (c compactor) Compact(dest string, dirs []string, open []*tsdb.Block) ([]ulid.ULID, error) {
	_, err := c.db.produce(dirs, func() ([]ulid.ULID, error) { return c.Compactor.Compact(dest, dirs, open) })
	return nil, err
}
