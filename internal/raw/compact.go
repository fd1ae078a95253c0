package raw

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/prometheus/tsdb"
)

const (
	// Out-of-order samples move to blocks once there are lateHigh, or lateLow and a pause.
	// That bounds their index in memory, and the log that a restart reads.
	lateHigh, lateLow = 100_000_000, 1_000_000

	compactTick, compactEvery = 5 * time.Second, time.Minute

	// walkEnded is what the TSDB logs between listing the out-of-order chunks and writing them to blocks.
	walkEnded = "out-of-order compaction started"
)

// compactLoop stands in for the TSDB's own, which moves out-of-order samples to blocks only every two hours.
func (db *database) compactLoop(ctx context.Context, hasRoom func() bool) {
	tick := time.NewTicker(compactTick)
	defer tick.Stop()
	var before int64
	var due, notBefore time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		late := db.late.Load()
		flush := late >= lateHigh || late >= lateLow && late-before < lateLow/10
		before = late
		if now := time.Now(); now.Before(notBefore) || !flush && now.Before(due) || db.logs.failure() != nil || !hasRoom() {
			continue
		}
		err := db.compact(ctx, flush)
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

// compact moves the head's oldest hours to blocks, and merges blocks. Late samples move too, if
// the head's did or late is set.
func (db *database) compact(ctx context.Context, late bool) error {
	db.ForceHeadMMap()
	// The head takes no sample in order that is over half a block older than its newest.
	const block = tsdb.DefaultBlockDuration
	for head := db.Head(); head.MinTime() <= head.MaxTime() && head.MaxTime()-head.MinTime() > block/2*3; late = true {
		oldest := tsdb.NewRangeHeadWithIsolationDisabled(head, head.MinTime(), head.MinTime()/block*block+block-1)
		head.WaitForAppendersOverlapping(oldest.MaxTime())
		if err := db.CompactHead(oldest); err != nil {
			return err
		}
	}
	if late {
		if err := db.moveLate(ctx); err != nil {
			return err
		}
	}
	return db.Compact(ctx)
}

// moveLate moves out-of-order samples to blocks.
//
// The TSDB first walks the series to list their chunks, and in the end deletes every chunk up to the
// last one listed. A chunk that a series outside the list fills during the walk would be deleted
// unwritten. So late writes wait until the walk has ended, or else until the move has.
func (db *database) moveLate(ctx context.Context) error {
	db.lateWrites.Lock()
	moving := db.late.Load()
	admit := sync.OnceFunc(db.lateWrites.Unlock)
	db.admitLate.Store(&admit)
	defer admit()
	err := db.CompactOOOHead(ctx)
	if err == nil {
		db.late.Add(-moving)
	}
	return err
}
