package raw

import (
	"context"
	"errors"
	"math"
	"reflect"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/tombstones"
	"github.com/prometheus/prometheus/tsdb/wlog"
)

// A load of history passes any number of series through the head. But the in-order log has a copy of each late sample,
// and a start would replay them all at once, as series that are live. This file keeps them from counting as such.

// mark counts a new series as one with only late samples.
func (c *census) mark(ref chunks.HeadSeriesRef, series labels.Labels) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, marked := c.lateOnly[ref]; ref != 0 && !marked {
		c.lateOnly[ref] = series
		c.passing.Add(sizeOfSeries(series))
	}
}

// unmark needs the lock, and reports whether the series was marked.
func (c *census) unmark(ref chunks.HeadSeriesRef) bool {
	series, marked := c.lateOnly[ref]
	if marked {
		delete(c.lateOnly, ref)
		c.passing.Add(-sizeOfSeries(series))
	}
	return marked
}

// liveness tells which of the head's series have a sample in order at or above the floor.
type liveness struct {
	tsdb.IndexReader
	builder labels.ScratchBuilder
	chunks  []chunks.Meta
}

func (db *database) liveness() (*liveness, error) {
	_, floor := db.window.advance()
	reader, err := tsdb.NewRangeHead(db.Head(), floor, math.MaxInt64).Index()
	return &liveness{IndexReader: reader}, err
}

func (l *liveness) has(ref storage.SeriesRef) bool {
	return l.Series(ref, &l.builder, &l.chunks) == nil && len(l.chunks) > 0
}

// settlePassing follows a move of late samples. A marked series that is still there stays marked if the next move will take it.
// Those that have left are ended in the log, so a start drops each as it reads on.
func (db *database) settlePassing(ctx context.Context) error {
	c := &db.census
	c.mu.Lock()
	none := len(c.lateOnly)+len(c.left) == 0
	c.mu.Unlock()
	if none {
		return nil
	}
	defer db.holdWrites()()
	live, err := db.liveness()
	if err != nil {
		return err
	}
	defer live.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	for ref := range c.lateOnly {
		if !db.lateSamples.has(storage.SeriesRef(ref)) || live.has(storage.SeriesRef(ref)) {
			c.unmark(ref)
		}
	}
	app := db.Head().AppenderV2(ctx)
	var ended []tombstones.Stone
	for ref, series := range c.left {
		// A replay joins a series that was made again to its first record, and would end both.
		if again, _ := app.(storage.GetRef).GetRef(series, series.Hash()); again == 0 {
			ended = append(ended, tombstones.Stone{Ref: storage.SeriesRef(ref), Intervals: tombstones.Intervals{{Mint: math.MinInt64, Maxt: math.MaxInt64}}})
		}
	}
	c.left = map[chunks.HeadSeriesRef]labels.Labels{}
	return errors.Join(db.logs.rollBack(app), db.logEnded(ended))
}

// logEnded writes the record with which the TSDB ends a series that it has evicted. It offers no way to, so the log is taken
// from a private field. Should a later version lack that, a test fails.
func (db *database) logEnded(ended []tombstones.Stone) error {
	log := private[*wlog.WL](reflect.ValueOf(db.Head()), "wal")
	for some := range slices.Chunk(ended, 100_000) {
		if log == nil || db.logs.failure() != nil {
			break
		}
		if err := db.logs.write(func() error { return (*log).Log(new(record.Encoder).Tombstones(some, nil)) }); err != nil {
			return err
		}
	}
	return nil
}

// evictIdle moves to blocks the series that have no sample at or above the floor, unless they are too few to matter.
// It is for a start, whose replay has taken the copies of the last late samples for ones in order.
func (db *database) evictIdle(ctx context.Context) error {
	few := db.shares.series / 100
	if db.census.bytes(db.Head()) <= few {
		return nil
	}
	live, err := db.liveness()
	if err != nil {
		return err
	}
	defer live.Close()
	all, err := allSeries(ctx, live)
	if err != nil {
		return err
	}
	var idle []storage.SeriesRef
	for all.Next() {
		if !live.has(all.At()) {
			idle = append(idle, all.At())
		}
	}
	if all.Err() != nil || int64(len(idle))*seriesBytes <= few {
		return all.Err()
	}
	return db.CompactSelectedSeries(idle)
}
