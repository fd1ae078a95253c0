package blocks

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunks"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// segmentBytes is how many bytes of chunks wait in memory before they are uploaded. Tests lower it.
var segmentBytes = 32 << 20

// Write stores series, and returns the blocks of each window of that width which has samples, oldest first. A window has
// one block, unless its index would take too much memory. They are
// durable by then. A Write that fails may leave objects that no Meta names.
//
// Series must come in the order of labels.Compare. A long one may come in parts, one after the other.
// Write keeps no samples after it has asked for the next series.
//
// It holds one segment, and indexes of a bounded size, whatever the series.
func (s Store) Write(ctx context.Context, width int64, all iter.Seq2[series.Series, error]) ([]Meta, error) {
	windows := &windowWriters{store: s, width: width, byStart: map[int64]*writer{}}
	defer windows.close()
	for one, err := range all {
		if err != nil {
			return nil, err
		}
		err := windows.add(ctx, one)
		if err != nil {
			return nil, fmt.Errorf("write %s to a block: %w", one.Labels, err)
		}
	}
	for _, start := range slices.Sorted(maps.Keys(windows.byStart)) {
		err := windows.finish(ctx, start)
		if err != nil {
			return nil, fmt.Errorf("write a block: %w", err)
		}
	}
	slices.SortStableFunc(windows.finished, func(a, b Meta) int {
		return cmp.Compare(WindowStart(a.MinTime, width), WindowStart(b.MinTime, width))
	})
	return windows.finished, nil
}

// windowWriters deals samples to a writer for each window. Together they hold one segment's bytes, and one index's.
type windowWriters struct {
	store   Store
	width   int64
	byStart map[int64]*writer
	waiting int
	// indexBytes is the sum of the writers', and finished has the blocks that have ended.
	indexBytes int64
	finished   []Meta
}

func (ws *windowWriters) add(ctx context.Context, one series.Series) error {
	if !slices.IsSortedFunc(one.Samples, byTime) {
		return errors.New("its samples are not in order of time")
	}
	err := ws.finishIfFull(ctx)
	if err != nil {
		return err
	}
	for rest := one.Samples; len(rest) > 0; {
		start := WindowStart(rest[0].T, ws.width)
		count := sort.Search(len(rest), func(i int) bool { return WindowStart(rest[i].T, ws.width) != start })
		encoded, err := Encode(rest[:count])
		if err != nil {
			return err
		}
		w, err := ws.at(ctx, start)
		if err != nil {
			return err
		}
		ws.count(w, -1)
		err = w.add(ctx, one.Labels, encoded)
		if err != nil {
			return err
		}
		ws.count(w, 1)
		rest = rest[count:]
	}
	if ws.waiting < segmentBytes {
		return nil
	}
	fullest := slices.MaxFunc(slices.Collect(maps.Values(ws.byStart)), func(a, b *writer) int {
		return cmp.Compare(len(a.segment), len(b.segment))
	})
	ws.waiting -= len(fullest.segment)
	return fullest.uploadSegment(ctx)
}

func (ws *windowWriters) count(w *writer, sign int) {
	ws.waiting += sign * len(w.segment)
	ws.indexBytes += int64(sign) * w.index.bytes
}

// finishIfFull ends the block with the largest index, once all together have reached their limit.
func (ws *windowWriters) finishIfFull(ctx context.Context) error {
	if ws.indexBytes < ws.store.Cache.maxIndexBytes() {
		return nil
	}
	largest := slices.MaxFunc(slices.Collect(maps.Keys(ws.byStart)), func(a, b int64) int {
		return cmp.Compare(ws.byStart[a].index.bytes, ws.byStart[b].index.bytes)
	})
	return ws.finish(ctx, largest)
}

func (ws *windowWriters) finish(ctx context.Context, start int64) error {
	w := ws.byStart[start]
	defer w.close()
	delete(ws.byStart, start)
	ws.count(w, -1)
	meta, err := w.finish(ctx)
	if err != nil {
		return err
	}
	ws.finished = append(ws.finished, meta)
	return nil
}

func (ws *windowWriters) at(ctx context.Context, start int64) (*writer, error) {
	if w, ok := ws.byStart[start]; ok {
		return w, nil
	}
	w, err := newWriter(ctx, ws.store)
	if err == nil {
		ws.byStart[start] = w
	}
	return w, err
}

func (ws *windowWriters) close() {
	for _, w := range ws.byStart {
		w.close()
	}
}

func byTime(a, b series.Sample) int { return cmp.Compare(a.T, b.T) }

// writer writes one block.
type writer struct {
	store  Store
	meta   Meta
	chunks uint64
	index  *indexBuilder
	// segment is the one being filled, and tables are of those before it.
	segment []byte
	tables  []table
	charged memory.Charge
	// last is the newest series, which may get more chunks. The index does not have it yet.
	last entry
}

func newWriter(ctx context.Context, store Store) (*writer, error) {
	id, err := ulid.New(ulid.Now(), rand.Reader)
	if err != nil {
		return nil, err
	}
	hold := memory.HoldOf(ctx)
	index, err := newIndexBuilder(store.Scratch, hold)
	if err != nil {
		return nil, err
	}
	meta := Meta{Version: version, ID: id.String(), MinTime: math.MaxInt64, MaxTime: math.MinInt64}
	if store.NewFolder != nil {
		meta.Folder = store.NewFolder()
	}
	return &writer{store: store, meta: meta, index: index, charged: memory.Charge{Hold: hold}}, nil
}

func (w *writer) close() {
	w.charged.Release()
	w.index.close()
}

func (w *writer) isFull() bool { return w.index.bytes >= w.store.Cache.maxIndexBytes() }

// add appends chunks to the segment. It leaves uploading to the caller.
func (w *writer) add(ctx context.Context, name labels.Labels, encoded []chunks.Meta) error {
	err := ctx.Err()
	if err != nil {
		return err
	}
	order := labels.Compare(name, w.last.labels)
	if order < 0 {
		return fmt.Errorf("it follows %s, which sorts after it", w.last.labels)
	}
	if order > 0 {
		err := w.endSeries()
		if err != nil {
			return err
		}
		w.last.labels = name.Copy()
	}
	for _, chunk := range encoded {
		err := w.addChunk(chunk)
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) addChunk(chunk chunks.Meta) error {
	if chunk.MinTime == math.MinInt64 || chunk.MaxTime == math.MaxInt64 {
		return errors.New("a sample's time is out of range")
	}
	if before := w.last.chunks; len(before) > 0 && chunk.MinTime <= before[len(before)-1].MaxTime {
		return errors.New("its parts are not in order of time")
	}
	data := chunk.Chunk.Bytes()
	err := w.reserve(len(data) + 32)
	if err != nil {
		return err
	}
	if len(w.segment) == 0 {
		w.segment = binary.BigEndian.AppendUint32(w.segment, chunks.MagicChunks)
		w.segment = append(w.segment, 1, 0, 0, 0) // the version, and padding
	}
	ref := chunks.NewBlockChunkRef(uint64(w.meta.Segments), uint64(len(w.segment)))
	w.segment = binary.AppendUvarint(w.segment, uint64(len(data)))
	checked := len(w.segment)
	w.segment = append(w.segment, byte(chunk.Chunk.Encoding()))
	w.segment = append(w.segment, data...)
	w.segment = binary.BigEndian.AppendUint32(w.segment, durable.Checksum(w.segment[checked:]))

	w.last.chunks = append(w.last.chunks, chunks.Meta{Ref: chunks.ChunkRef(ref), MinTime: chunk.MinTime, MaxTime: chunk.MaxTime})
	w.chunks++
	w.meta.Samples += int64(chunk.Chunk.NumSamples())
	w.meta.MinTime = min(w.meta.MinTime, chunk.MinTime)
	w.meta.MaxTime = max(w.meta.MaxTime, chunk.MaxTime)
	return nil
}

// reserve makes room for more bytes in the segment.
func (w *writer) reserve(more int) error {
	needed := len(w.segment) + more
	if needed <= cap(w.segment) {
		return nil
	}
	size := max(min(2*needed, segmentBytes), needed) * 9 / 8
	err := w.charged.Cover(int64(size))
	if err != nil {
		return err
	}
	w.segment = append(make([]byte, 0, size), w.segment...)
	return nil
}

func (w *writer) endSeries() error {
	if len(w.last.chunks) == 0 {
		return nil
	}
	w.meta.Series++
	err := w.index.add(w.last)
	w.last.chunks = w.last.chunks[:0]
	return err
}

func (w *writer) uploadSegment(ctx context.Context) error {
	if len(w.segment) == 0 {
		return nil
	}
	w.meta.Segments++
	sums, err := w.upload(ctx, w.meta.key(w.meta.Segments), bytes.NewReader(w.segment), int64(len(w.segment)))
	w.tables = append(w.tables, sums)
	w.segment = nil
	w.charged.Release()
	return err
}

// upload stores a file that is read by pages, and returns their checksums.
func (w *writer) upload(ctx context.Context, key string, body io.ReaderAt, size int64) (table, error) {
	sums, err := tableOf(io.NewSectionReader(body, 0, size), size)
	if err != nil {
		return table{}, err
	}
	w.meta.Bytes += size
	return sums, w.store.Bucket.Put(ctx, key, body, size)
}

// finish uploads the rest of the block.
func (w *writer) finish(ctx context.Context) (Meta, error) {
	if w.isFull() {
		w.meta.Full = true
		w.meta.Version = versionWithFull
	}
	err := w.endSeries()
	if err != nil {
		return Meta{}, err
	}
	err = w.uploadSegment(ctx)
	if err != nil {
		return Meta{}, err
	}
	index, err := w.uploadIndex(ctx)
	if err != nil {
		return Meta{}, err
	}
	err = w.uploadDescription(ctx)
	if err != nil {
		return Meta{}, err
	}
	object, checksum := encodeChecksums(slices.Concat([]table{index}, w.tables))
	err = w.put(ctx, w.meta.checksumsKey(), object)
	if err != nil {
		return Meta{}, err
	}
	w.meta.IndexBytes = index.size
	w.meta.Checksum = checksum
	return w.meta, w.meta.Validate()
}

func (w *writer) uploadIndex(ctx context.Context) (table, error) {
	file, err := w.index.build(ctx)
	if err != nil {
		return table{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return table{}, err
	}
	w.meta.HeaderBytes, err = headerBytes(file, info.Size())
	if err != nil {
		return table{}, err
	}
	return w.upload(ctx, w.meta.key(indexFile), file, info.Size())
}

// uploadDescription writes meta.json, which only Prometheus's tools read.
func (w *writer) uploadDescription(ctx context.Context) error {
	id := ulid.MustParse(w.meta.ID)
	text, err := json.Marshal(tsdb.BlockMeta{
		Version:    1,
		ULID:       id,
		MinTime:    w.meta.MinTime,
		MaxTime:    w.meta.MaxTime + 1,
		Stats:      tsdb.BlockStats{NumSamples: uint64(w.meta.Samples), NumSeries: uint64(w.meta.Series), NumChunks: w.chunks},
		Compaction: tsdb.BlockMetaCompaction{Level: 1, Sources: []ulid.ULID{id}},
	})
	if err != nil {
		return err
	}
	return w.put(ctx, w.meta.descriptionKey(), text)
}

func (w *writer) put(ctx context.Context, key string, data []byte) error {
	w.meta.Bytes += int64(len(data))
	return bucket.PutBytes(ctx, w.store.Bucket, key, data)
}
