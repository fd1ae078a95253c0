package cortex

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/prometheus/prometheus/util/compression"
)

// A TSDB files late samples (wbl) and full chunks (chunks_head) under the numbers of their series, but only its main log (wal) says
// what each number means, and it gives new series the numbers after the highest in that log. A loss of power can take the end of the
// main log and leave the others. New series would then get the lost numbers, and at the next start the samples of the lost series.

var quiet = slog.New(slog.DiscardHandler)

// mendLogs makes sure that the main log of the TSDB in dir ends well, and has a number above any that its other files use.
// Cortex would repair a torn log itself, but would then not read the late samples at all.
func mendLogs(dir string, out io.Writer) (err error) {
	main := filepath.Join(dir, "wal")
	if logs, err := fs.Glob(os.DirFS(dir), "w[ab]l"); len(logs) == 0 {
		return err // It is no TSDB.
	}
	if err := os.MkdirAll(main, 0o750); err != nil {
		return err
	}
	used, err := highestInUse(dir)
	if err != nil {
		return err
	}
	known, torn, err := highestKnown(main)
	if err != nil || torn == nil && known >= used {
		return err
	}
	log, err := wlog.New(quiet, nil, main, compression.Snappy)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }() // Close syncs.
	if torn != nil {
		_, _ = fmt.Fprintf(out, "Cutting off the torn end of a log: %v\n", torn)
		if err := log.Repair(torn); err != nil {
			return err
		}
	}
	if known >= used {
		return nil
	}
	_, _ = fmt.Fprintf(out, "%s has lost the series after number %d. Reserving the numbers up to %d, under which samples remain.\n", main, known, used)
	// A series without samples is dropped from memory once the log has been read.
	reserved := record.RefSeries{Ref: used + 1, Labels: labels.FromStrings(model.MetricNameLabel, "__terrace_reserved")}
	return log.Log(new(record.Encoder).Series([]record.RefSeries{reserved}, nil))
}

// highestKnown returns the highest number that a start would read in the main log, and the damage at which it would stop.
func highestKnown(main string) (highest chunks.HeadSeriesRef, torn *wlog.CorruptionErr, _ error) {
	checkpoint, through, err := wlog.LastCheckpoint(main)
	if errors.Is(err, record.ErrNotFound) {
		through = -1
	} else if err != nil {
		return 0, nil, err
	} else if highest, err = highestIn(checkpoint, 0); err != nil {
		return 0, nil, err
	}
	after, err := highestIn(main, through+1)
	if torn, _ = errors.AsType[*wlog.CorruptionErr](err); torn != nil {
		err = nil
	}
	return max(highest, after), torn, err
}

// highestInUse returns the highest number under which samples lie outside the main log. A start drops what follows any damage.
func highestInUse(dir string) (highest chunks.HeadSeriesRef, err error) {
	highest, err = highestIn(filepath.Join(dir, wlog.WblDirName), 0)
	if _, torn := errors.AsType[*wlog.CorruptionErr](err); err != nil && !torn && !os.IsNotExist(err) {
		return 0, err
	}
	files, err := chunks.NewChunkDiskMapper(nil, filepath.Join(dir, "chunks_head"), chunkenc.NewPool(), chunks.DefaultWriteBufferSize, 0)
	if err != nil {
		return 0, err
	}
	err = files.IterateAllChunks(func(series chunks.HeadSeriesRef, _ chunks.ChunkDiskMapperRef, _, _ int64, _ uint16, _ chunkenc.Encoding, _ bool) error {
		highest = max(highest, series)
		return nil
	})
	if _, torn := errors.AsType[*chunks.CorruptionErr](err); torn {
		err = nil
	}
	return highest, errors.Join(err, files.Close())
}

// highestIn reads a log from a segment on. Of a main log it takes the series, and of a log of late samples their numbers.
func highestIn(dir string, first int) (highest chunks.HeadSeriesRef, _ error) {
	lowest, last, err := wlog.Segments(dir)
	if err != nil {
		return 0, err
	}
	late, decoder := filepath.Base(dir) == wlog.WblDirName, record.NewDecoder(labels.NewSymbolTable(), quiet)
	for i := max(first, lowest, 0); i <= last; i++ {
		segment, err := wlog.OpenReadSegment(wlog.SegmentName(dir, i))
		if err != nil {
			return highest, err
		}
		records := wlog.NewReader(wlog.NewSegmentBufReader(segment))
		for err == nil && records.Next() {
			var ref chunks.HeadSeriesRef
			if late || decoder.Type(records.Record()) == record.Series {
				if ref, err = highestOf(&decoder, records.Record()); err != nil {
					err = &wlog.CorruptionErr{Dir: dir, Segment: i, Offset: records.Offset(), Err: err}
				}
			}
			highest = max(highest, ref)
		}
		if err := errors.Join(err, records.Err(), segment.Close()); err != nil {
			return highest, err
		}
	}
	return highest, nil
}

func highestOf(d *record.Decoder, data []byte) (chunks.HeadSeriesRef, error) {
	switch d.Type(data) {
	case record.Series:
		return highestRef(d.Series, data, func(s record.RefSeries) chunks.HeadSeriesRef { return s.Ref })
	case record.Samples:
		return highestRef(d.Samples, data, func(s record.RefSample) chunks.HeadSeriesRef { return s.Ref })
	case record.HistogramSamples, record.CustomBucketsHistogramSamples:
		return highestRef(d.HistogramSamples, data, func(s record.RefHistogramSample) chunks.HeadSeriesRef { return s.Ref })
	case record.FloatHistogramSamples, record.CustomBucketsFloatHistogramSamples:
		return highestRef(d.FloatHistogramSamples, data, func(s record.RefFloatHistogramSample) chunks.HeadSeriesRef { return s.Ref })
	case record.MmapMarkers:
		return highestRef(d.MmapMarkers, data, func(m record.RefMmapMarker) chunks.HeadSeriesRef { return m.Ref })
	}
	return 0, nil
}

func highestRef[T any](decode func([]byte, []T) ([]T, error), data []byte, ref func(T) chunks.HeadSeriesRef) (highest chunks.HeadSeriesRef, _ error) {
	entries, err := decode(data, nil)
	if err != nil {
		return 0, err
	}
	for _, entry := range entries {
		highest = max(highest, ref(entry))
	}
	return highest, nil
}
