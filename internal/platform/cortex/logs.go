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

	"github.com/pellucid-freight/terrace/internal/storage/headlog"
)

// A TSDB files late samples (wbl) and full chunks (chunks_head) under the numbers of their series, but only its main log (wal) says
// what each number means, and it gives new series the numbers after the highest in that log. A loss of power can take the end of the
// main log and leave the others. New series would then get the lost numbers, and at the next start the samples of the lost series.

var quiet = slog.New(slog.DiscardHandler)

// mendLogs makes sure that both logs of the TSDB in dir can be read to their ends, and that the main one has a number above any
// that its other files use. Cortex would repair a log itself, but would drop all that follows the damage, and not read the late samples.
// It fills in how far the main log is whole.
func mendLogs(dir string, whole *extent, out io.Writer) (err error) {
	main := filepath.Join(dir, "wal")
	if logs, err := fs.Glob(os.DirFS(dir), "w[ab]l"); len(logs) == 0 {
		return err // It is no TSDB.
	}
	if err := os.MkdirAll(main, 0o750); err != nil {
		return err
	}
	inOrder, err := headlog.InOrder(main)
	if err != nil {
		return err
	}
	late, err := headlog.All(filepath.Join(dir, wlog.WblDirName))
	if err != nil {
		return err
	}
	known, err := mendSegments(dir, inOrder, whole, out)
	if err != nil {
		return err
	}
	used, err := mendSegments(dir, late, nil, out)
	if err != nil {
		return err
	}
	inChunks, err := highestInChunks(dir)
	if used = max(used, inChunks); err != nil || known >= used {
		return err
	}
	_, _ = fmt.Fprintf(out, "%s has lost the series after number %d. Reserving the numbers up to %d, under which samples remain.\n", main, known, used)
	log, err := wlog.New(quiet, nil, main, compression.Snappy)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }() // Close syncs.
	// A series without samples is dropped from memory once the log has been read.
	reserved := record.RefSeries{Ref: used + 1, Labels: labels.FromStrings(model.MetricNameLabel, "__terrace_reserved")}
	return log.Log(new(record.Encoder).Series([]record.RefSeries{reserved}, nil))
}

// mendSegments replaces those that have a flaw by their whole records. It returns the highest number of a series that a main log
// declares, or that a log of late samples uses. Only a main log has an extent.
//
// Cortex tears the record of a late gauge histogram that is read while it is logged. The main log has a good copy.
func mendSegments(dir string, segments []string, whole *extent, out io.Writer) (highest chunks.HeadSeriesRef, _ error) {
	late := whole == nil
	decoder, scratch := record.NewDecoder(labels.NewSymbolTable(), quiet), filepath.Join(dir, "repair")
	for _, segment := range segments {
		torn := map[headlog.Key]bool{}
		// usable reports whether a record can be decoded, and whether it was changed for that.
		usable := func(rec []byte) (ok, changed bool) {
			changed, isTorn := headlog.MendHistograms(rec, nil)
			if isTorn {
				headlog.MendHistograms(rec, func(key headlog.Key) { torn[key] = true })
				return false, true
			}
			if !late && decoder.Type(rec) != record.Series {
				return true, changed
			}
			ref, err := highestOf(&decoder, rec)
			highest = max(highest, ref)
			return err == nil, changed || err != nil
		}
		flawed := false
		found, err := headlog.Read(segment, func(rec []byte, afterDamage bool) error {
			_, changed := usable(rec)
			if flawed = flawed || changed; !late {
				whole.see(&decoder, rec, afterDamage)
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
		if !late {
			whole.endSegment(found)
		}
		if found == headlog.Whole && !flawed {
			continue
		}
		_, _ = fmt.Fprintf(out, "Mending %s, and keeping each of its whole records.\n", segment)
		if err := os.RemoveAll(scratch); err != nil {
			return 0, err
		}
		err = headlog.Replace(quiet, segment, scratch, func(keep func([]byte) error) error {
			keepUsable := func(rec []byte) error {
				if ok, _ := usable(rec); !ok {
					return nil
				}
				return keep(rec)
			}
			_, err := headlog.Read(segment, func(rec []byte, _ bool) error { return keepUsable(rec) })
			if err == nil && late && len(torn) > 0 { // After any restart, agents send again what neither log has.
				_, err = headlog.FindHistograms(filepath.Join(dir, "wal"), torn, keepUsable)
			}
			return err
		})
		if err := errors.Join(err, os.RemoveAll(scratch)); err != nil {
			return 0, err
		}
	}
	return highest, nil
}

// highestInChunks returns the highest number under which full chunks lie. A start drops what follows any damage.
func highestInChunks(dir string) (highest chunks.HeadSeriesRef, err error) {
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
