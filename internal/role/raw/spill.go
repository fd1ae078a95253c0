package raw

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/prometheus/prometheus/util/compression"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/storage/headlog"
)

// A start holds every series of the log at once. If the ceiling has been lowered so far that they would pass it, the logs are first
// made into blocks, a share of the series at a time. The TSDB passes over the samples of a series that its log does not name.
//
// The logs go only once all those blocks are in place, so a crash at any step leaves at worst some samples twice.

// spill leaves a closed and repaired TSDB whose logs can be read within a ceiling. It returns the names of the blocks that it adds.
func (r rewriter) spill(ctx context.Context, ceiling int64, options tsdb.Options) (added []string, err error) {
	scratch := filepath.Join(r.dir, "spill.tmp")
	if err := os.RemoveAll(scratch); err != nil || ceiling == 0 {
		return nil, err
	}
	segments, err := headlog.InOrder(r.wal())
	if err != nil {
		return nil, err
	}
	bytes, err := r.replayBytes(segments)
	if err != nil || bytes <= ceiling {
		return nil, err
	}
	parts := uint64(bytes/max(sharesOf(ceiling).series, 1<<20) + 1)
	r.log.Error("The raw store's log has more series than its memory can hold. It moves them all to disk, and will refuse those past its limit; raise its --max-memory", "parts", parts)
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	var blocks []string
	for part := range parts {
		dir := filepath.Join(scratch, fmt.Sprint(part))
		if err := r.copyPart(ctx, segments, dir, part, parts); err != nil {
			return nil, err
		}
		if err := guard.Run(func() error { return r.makeBlocks(ctx, dir, options) }); err != nil {
			return nil, err
		}
		made, err := listBlocks(dir)
		for path := range made {
			blocks, err = append(blocks, path), errors.Join(err, markLate(filepath.Join(path, "meta.json")))
		}
		if err = errors.Join(err, os.RemoveAll(filepath.Join(dir, "wal")), os.RemoveAll(filepath.Join(dir, "chunks_head"))); err != nil {
			return nil, err
		}
	}
	for _, path := range blocks {
		if err := os.Rename(path, filepath.Join(r.dir, filepath.Base(path))); err != nil {
			return added, err
		}
		added = append(added, filepath.Base(path))
	}
	// The late log names series by their numbers in the other, so it must not outlast that.
	for _, log := range []string{"wbl", "wal"} {
		if err := durable.Sync(r.dir); err != nil {
			return added, err
		}
		if err := os.Rename(filepath.Join(r.dir, log), filepath.Join(scratch, log)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return added, err
		}
	}
	return added, durable.Sync(r.dir)
}

// replayBytes returns the most that the series of a log take at any point of it, by the census's count.
func (r rewriter) replayBytes(segments []string) (most int64, _ error) {
	var (
		decoder = record.NewDecoder(nil, r.log)
		sizes   = map[storage.SeriesRef]int32{}
		buckets = map[storage.SeriesRef]int32{}
		series  []record.RefSeries
		bytes   int64
	)
	for _, segment := range segments {
		if _, err := headlog.Read(segment, func(rec []byte, _ bool) error {
			// The TSDB reports a record that cannot be decoded.
			if kind := decoder.Type(rec); kind == record.Series {
				series, _ = decoder.Series(rec, series[:0])
				for _, s := range series {
					ref, size := storage.SeriesRef(s.Ref), sizeOfSeries(s.Labels)
					bytes, sizes[ref] = bytes+size-int64(sizes[ref]), int32(size)
				}
			} else if kind == record.Tombstones {
				stones, _ := decoder.Tombstones(rec, nil)
				for _, stone := range stones {
					if len(stone.Intervals) == 1 && stone.Intervals[0].Mint == math.MinInt64 && stone.Intervals[0].Maxt == math.MaxInt64 {
						bytes -= int64(sizes[stone.Ref]) + int64(buckets[stone.Ref])
						delete(sizes, stone.Ref)
						delete(buckets, stone.Ref)
					}
				}
			} else if kind != record.Samples {
				histograms, _ := decoder.FloatHistogramSamples(rec, nil) // none, from a record of another kind
				for _, h := range histograms {
					ref, size := storage.SeriesRef(h.Ref), int32(histogramBytes+bucketBytes*(len(h.FH.PositiveBuckets)+len(h.FH.NegativeBuckets)))
					if sizes[ref] > 0 && size > buckets[ref] {
						bytes, buckets[ref] = bytes+int64(size-buckets[ref]), size
					}
				}
			}
			most = max(most, bytes)
			return nil
		}); err != nil {
			return 0, err
		}
	}
	return most, nil
}

// copyPart makes logs in dir that name only one part of the series.
func (r rewriter) copyPart(ctx context.Context, segments []string, dir string, part, parts uint64) (err error) {
	log, err := wlog.New(r.log, nil, filepath.Join(dir, "wal"), compression.Snappy)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	decoder := record.NewDecoder(nil, r.log)
	for _, segment := range segments {
		if _, err := headlog.Read(segment, func(rec []byte, _ bool) error {
			if decoder.Type(rec) == record.Series {
				series, err := decoder.Series(rec, nil)
				if err != nil {
					return err
				}
				rec = new(record.Encoder).Series(slices.DeleteFunc(series, func(s record.RefSeries) bool { return s.Labels.Hash()%parts != part }), nil)
			}
			return errors.Join(ctx.Err(), log.Log(rec))
		}); err != nil {
			return err
		}
	}
	if err := os.CopyFS(filepath.Join(dir, "wbl"), os.DirFS(filepath.Join(r.dir, "wbl"))); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// makeBlocks moves all that the logs in dir have to blocks there.
func (r rewriter) makeBlocks(ctx context.Context, dir string, options tsdb.Options) (err error) {
	failures := newLogs(nil, dir)
	log := tsdbLog{Handler: r.log.With("part", "tsdb").Handler(), fail: failures.fail, skipsBlock: func() {},
		cutsLog: func() error { return errors.New("the copy of a log is damaged") }}
	options.BlocksToDelete = expiring(math.MaxInt64)
	db, err := log.open(dir, prometheus.NewRegistry(), &options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close(), failures.failure()) }()
	defer guardChunks(db.Head(), failures.fail)()
	db.DisableCompactions()
	if err := db.CompactOOOHead(ctx); err != nil {
		return err
	}
	if head := db.Head(); head.MinTime() <= head.MaxTime() {
		return db.CompactHead(tsdb.NewRangeHeadWithIsolationDisabled(head, head.MinTime(), head.MaxTime()))
	}
	return nil
}
