package blockimport

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/wlog"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/storage/blockimport/replay"
	"github.com/pellucid-freight/terrace/internal/storage/headlog"
	"github.com/pellucid-freight/terrace/internal/storage/lookup"
)

// This file reads the folder of the embedded store, which docs/formats/earlier-releases.md describes.

const (
	embeddedFormatFile = "raw.format"
	embeddedFormat     = "terrace-raw 1"
)

// IsEmbedded reports whether dir is the folder of an embedded store.
func IsEmbedded(files *lookup.Files, dir string) bool { return files.Exists(dir, embeddedFormatFile) }

// addEmbedded adds what the store would show after its next start.
func (p *Plan) addEmbedded(ctx context.Context, dir string) error {
	format, err := os.ReadFile(filepath.Join(dir, embeddedFormatFile))
	if err != nil {
		return err
	}
	if strings.TrimSpace(string(format)) != embeddedFormat {
		return fmt.Errorf("%s has the format %.40q, and this release reads only %q", dir, format, embeddedFormat)
	}
	err = p.lock(filepath.Join(dir, "raw.lock"))
	if err != nil {
		return err
	}
	from := origin{folder: filepath.Join(dir, "tsdb"), embedded: true}
	if !p.files.Exists(from.folder) {
		return fmt.Errorf("%s is missing", from.folder)
	}
	found, err := p.addBlocksIn(from)
	if err != nil {
		return err
	}
	head, err := p.findEmbeddedLogs(from.folder)
	if err != nil {
		return err
	}
	head.Start = max(head.Start, endOfCuts(found))
	err = p.addHead(ctx, head, from)
	if err != nil {
		return err
	}
	return p.addMetadata(filepath.Join(dir, "metadata.json"))
}

func (p *Plan) findEmbeddedLogs(dir string) (replay.Head, error) {
	head, err := p.findLogs(dir)
	if err != nil {
		return head, err
	}
	head.Judged = true
	head.InOrder, err = p.withoutDoubtfulCheckpoint(dir, head.InOrder)
	if err != nil {
		return head, err
	}
	for _, log := range []string{"wal", "wbl"} {
		short, err := shortSegments(filepath.Join(dir, log))
		if err != nil {
			return head, err
		}
		p.Damaged = append(p.Damaged, short...)
	}
	// The store has dropped damaged records, and was stopped before it could report that.
	if p.files.Exists(dir, "damaged") {
		p.Damaged = append(p.Damaged, filepath.Join(dir, "wal"))
	}
	head.Unfinished, err = readUnfinishedWrites(filepath.Join(dir, "redo"))
	return head, err
}

// withoutDoubtfulCheckpoint replaces a checkpoint that may not have reached the disk by the log that it was made of.
func (p *Plan) withoutDoubtfulCheckpoint(dir string, segments []string) ([]string, error) {
	held := filepath.Join(dir, "held")
	checkpoint, through, _ := wlog.LastCheckpoint(filepath.Join(dir, "wal"))
	if checkpoint == "" || p.files.Exists(checkpoint, "synced") || !p.files.Exists(wlog.SegmentName(held, through)) {
		return segments, nil
	}
	older, err := headlog.InOrder(held)
	older = slices.DeleteFunc(older, func(path string) bool {
		return filepath.Dir(path) == held && path > wlog.SegmentName(held, through)
	})
	newer := slices.DeleteFunc(segments, func(path string) bool { return filepath.Dir(path) == checkpoint })
	return append(older, newer...), err
}

// shortSegments returns the segments of a log that no longer end as they did when they were last synced.
func shortSegments(log string) (short []string, _ error) {
	text, err := readIfPresent(log + ".synced")
	if err != nil {
		return nil, err
	}
	_, last, err := wlog.Segments(log)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for line := range strings.Lines(strings.ReplaceAll(string(text), "\x00", "")) {
		var index int
		var size int64
		var sum uint32
		_, torn := fmt.Sscanf(line, "%d %d %x\n", &index, &size, &sum)
		if torn != nil || size < 0 {
			continue
		}
		segment := wlog.SegmentName(log, index)
		intact, err := endsWith(segment, size, sum)
		if errors.Is(err, fs.ErrNotExist) {
			intact, err = last > index, nil // A segment is deleted only after a later one has begun.
		}
		if err != nil {
			return nil, err
		}
		if !intact {
			short = append(short, segment)
		}
	}
	return short, nil
}

// endsWith reports whether a page's worth of bytes before a size has some checksum.
func endsWith(segment string, size int64, sum uint32) (bool, error) {
	file, err := os.Open(segment)
	if err != nil {
		return false, err
	}
	defer file.Close()
	end := make([]byte, min(size, headlog.PageBytes))
	_, err = file.ReadAt(end, size-int64(len(end)))
	if errors.Is(err, io.EOF) {
		return false, nil
	}
	return durable.Checksum(end) == sum, err
}

// readUnfinishedWrites returns writes of which the logs may have only a part. None of them was acknowledged.
func readUnfinishedWrites(dir string) (all []series.Series, _ error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		hadBegun := len(data) > 4 && binary.BigEndian.Uint32(data) == durable.Checksum(data[4:])
		if !hadBegun {
			continue
		}
		written, err := decodeRemoteWrite(data[4:])
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		all = append(all, written...)
	}
	return all, nil
}

func decodeRemoteWrite(body []byte) (all []series.Series, _ error) {
	message, err := snappy.Decode(nil, body)
	if err != nil {
		return nil, err
	}
	var request prompb.WriteRequest
	err = request.Unmarshal(message)
	var builder labels.ScratchBuilder
	for _, sent := range request.Timeseries {
		one := series.Series{Labels: sent.ToLabels(&builder, nil)}
		for _, s := range sent.Samples {
			one.Samples = append(one.Samples, series.Sample{T: s.Timestamp, F: s.Value})
		}
		for _, h := range sent.Histograms {
			one.Samples = append(one.Samples, series.Sample{T: h.Timestamp, H: h.ToFloatHistogram()})
		}
		all = append(all, one)
	}
	return all, err
}

// addMetadata goes without a file that is damaged, as the store does: senders repeat their metadata.
func (p *Plan) addMetadata(path string) error {
	text, err := readIfPresent(path)
	if err != nil {
		return err
	}
	damage := json.Unmarshal([]byte(cmp.Or(string(text), "{}")), &p.metadata)
	if damage != nil {
		p.skip(Block{Dir: path}, Unreadable)
	}
	delete(p.metadata, "")
	return nil
}

func readIfPresent(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}
