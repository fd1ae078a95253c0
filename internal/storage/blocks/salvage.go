package blocks

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/index"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// Salvage yields the samples that damage has spared in a block, in the order that Write asks for.
//
// A sample is spared if the symbols, the pages of its series' entry and those of its chunk are sound. A failure of
// the bucket is an error, and never a loss. It reuses its slice of samples.
func (s Store) Salvage(ctx context.Context, meta Meta) iter.Seq2[series.Series, error] {
	return func(yield func(series.Series, error) bool) {
		v := &salvager{reader: &reader{store: s, meta: meta, once: true}, charged: memory.Charge{Hold: memory.HoldOf(ctx)}}
		defer v.charged.Release()
		err := v.open(ctx)
		if err == nil {
			err = v.walk(ctx, yield)
		}
		if isFailure(err) {
			yield(series.Series{}, err)
		}
	}
}

func isFailure(err error) bool { return err != nil && !errors.Is(err, ErrDamaged) }

// salvager reads the entries of a block one after the other, and so needs no postings.
type salvager struct {
	*reader
	charged       memory.Charge
	index, chunks pageWindow
	header        header
	// entries is the part of the index that has them.
	entries extent
}

// pageWindow is some consecutive pages. Those that are damaged are nil.
type pageWindow struct {
	*pageSet
	extent
}

func (v *salvager) open(ctx context.Context) error {
	err := v.mendChecksums(ctx)
	if isFailure(err) {
		return err
	}
	const start = index.HeaderLen
	length, err := v.read(ctx, &v.index, extent{start, start + 4})
	if err != nil {
		return err
	}
	end := start + 4 + address(binary.BigEndian.Uint32(length)) + crc32.Size
	// The symbols are copied twice, and each takes a string's header.
	err = v.charged.Grow(4 * int64(end))
	if err != nil {
		return err
	}
	symbols, err := v.read(ctx, &v.index, extent{start, end})
	if err != nil {
		return err
	}
	err = v.header.decodeSymbols(symbols)
	if err != nil {
		return err
	}

	v.entries = extent{alignEntry(end), address(v.meta.IndexBytes)}
	last, err := v.read(ctx, &v.index, extent{v.entries.end - tocBytes, v.entries.end})
	if errors.Is(err, ErrDamaged) {
		return nil
	}
	if err != nil {
		return err
	}
	toc, err := index.NewTOCFromByteSlice(byteSlice(last))
	if err == nil {
		v.entries.end = address(toc.Postings)
	}
	return err
}

func alignEntry(a address) address { return (a + entryAlignment - 1) &^ (entryAlignment - 1) }

// mendChecksums works the checksums out from the files, if their object is damaged. The Meta still vouches for them.
func (v *salvager) mendChecksums(ctx context.Context) error {
	files, err := v.directory(ctx)
	for file := 0; err == nil && file < len(files); file++ {
		_, err = v.pageSums(ctx, file, files[file])
	}
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	tables := make([]table, v.meta.files())
	for file := range tables {
		key := v.meta.key(file)
		listed, err := bucket.ListAll(ctx, v.store.Bucket, key)
		if err != nil || len(listed) == 0 {
			return err
		}
		tables[file], err = v.tableOfObject(ctx, key, listed[0].Size)
		if err != nil {
			return err
		}
	}
	object, checksum := encodeChecksums(tables)
	if checksum == v.meta.Checksum {
		v.checksums = object
	}
	return nil
}

// walk visits each entry. After damage it tries every aligned offset, until one has a record whose own checksum fits.
func (v *salvager) walk(ctx context.Context, yield func(series.Series, error) bool) error {
	decoder := index.Decoder{LookupSymbol: v.header.symbol}
	var builder labels.ScratchBuilder
	var metas []chunks.Meta
	var samples []series.Sample
	for at, found := v.entries.start, int64(0); at < v.entries.end && found < v.meta.Series; {
		record, end, err := v.readRecord(ctx, &v.index, at, 0)
		if isFailure(err) {
			return err
		}
		if err != nil {
			at += entryAlignment
			continue
		}
		at = alignEntry(end)
		found++
		err = decoder.Series(record, &builder, &metas)
		if err != nil {
			return err
		}
		name := builder.Labels()
		for _, chunk := range metas {
			samples, err = v.appendSamples(ctx, samples[:0], chunk)
			if isFailure(err) {
				return err
			}
			if err == nil && !yield(series.Series{Labels: name, Samples: samples}, nil) {
				return nil
			}
		}
	}
	return nil
}

func (v *salvager) appendSamples(ctx context.Context, dst []series.Sample, meta chunks.Meta) ([]series.Sample, error) {
	record, _, err := v.readRecord(ctx, &v.chunks, chunkAddress(meta), chunks.ChunkEncodingSize)
	if err != nil {
		return nil, err
	}
	chunk, err := chunkenc.FromData(chunkenc.Encoding(record[0]), record[1:])
	if err != nil {
		return nil, err
	}
	return AppendSamples(dst, chunk.Iterator(nil))
}

// maxRecordBytes is more than any entry or chunk takes. It bounds what a length that is read at a wrong offset can cost.
const maxRecordBytes = 16 << 20

// readRecord returns an entry or a chunk, as readRecords does, and where it ends.
func (v *salvager) readRecord(ctx context.Context, w *pageWindow, start, extra address) (_ []byte, end address, _ error) {
	head, err := v.read(ctx, w, extent{start, start + binary.MaxVarintLen32})
	if err != nil {
		return nil, 0, err
	}
	length, width := binary.Uvarint(head)
	if length == 0 || length > maxRecordBytes {
		return nil, 0, ErrDamaged
	}
	end = start + address(width) + address(length) + extra + crc32.Size
	whole, err := v.read(ctx, w, extent{start, end})
	if err != nil {
		return nil, 0, err
	}
	record, checksum := whole[width:len(whole)-crc32.Size], whole[len(whole)-crc32.Size:]
	if durable.Checksum(record) != binary.BigEndian.Uint32(checksum) {
		return nil, 0, ErrDamaged
	}
	return record, end, nil
}

// read returns an extent whose pages are all sound, and moves a window to it if need be.
func (v *salvager) read(ctx context.Context, w *pageWindow, e extent) ([]byte, error) {
	if e.start < w.start || e.end > w.extent.end {
		err := v.move(ctx, w, e)
		if err != nil {
			return nil, err
		}
	}
	for page := e.start.page(); page < e.end; page += pageBytes {
		if w.pages[page] == nil {
			return nil, ErrDamaged
		}
	}
	return w.bytes(e), nil
}

// move reads an extent and the pages after it together, or one by one if any is damaged.
func (v *salvager) move(ctx context.Context, w *pageWindow, e extent) error {
	pages, err := v.newPageSet(ctx)
	if err != nil {
		return err
	}
	defer pages.release()
	if e.end > pages.end(e.start) {
		return ErrDamaged
	}
	*w = pageWindow{pages, extent{e.start.page(), min(max(e.end, e.start.page()+maxRangeBytes), pages.end(e.start))}}
	err = pages.load(ctx, []extent{w.extent})
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	for page := w.start; page < w.extent.end; page += pageBytes {
		err := pages.fetch(ctx, []address{page})
		if isFailure(err) {
			return err
		}
	}
	return nil
}
