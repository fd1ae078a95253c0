package blocks

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/index"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// What building an index holds in memory: the buffers of Prometheus's writer, its postings for each series, and for
// each symbol an entry in its map and in ours.
const (
	indexWriterBytes = 24 << 20
	bytesPerSeries   = 24
	bytesPerSymbol   = 160
)

var errScratch = errors.New("a scratch file is damaged; check the local disk")

// entry is a series as the index has it. Its chunks have references, and no data.
type entry struct {
	labels labels.Labels
	chunks []chunks.Meta
}

// indexBuilder builds an index in a scratch folder. An index starts with its symbols, which are known only after
// the last series. So entries wait in a file, each after its length and checksum.
type indexBuilder struct {
	dir     string
	file    *os.File
	out     *bufio.Writer
	count   int
	symbols map[string]struct{}
	// bytes is what the symbols and series count towards Cache.maxIndexBytes.
	bytes int64
	// record has room for the longest entry.
	record  []byte
	charged memory.Charge
}

func newIndexBuilder(scratch string, hold *memory.Hold) (*indexBuilder, error) {
	err := os.MkdirAll(cmp.Or(scratch, os.TempDir()), 0o750)
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(scratch, "block-")
	if err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(dir, "entries"))
	if err != nil {
		return nil, errors.Join(err, os.Remove(dir))
	}
	return &indexBuilder{
		dir:     dir,
		file:    file,
		out:     bufio.NewWriterSize(file, 64<<10),
		symbols: map[string]struct{}{"": {}},
		charged: memory.Charge{Hold: hold},
	}, nil
}

func (b *indexBuilder) close() {
	b.charged.Release()
	b.file.Close()
	os.RemoveAll(b.dir)
}

func (b *indexBuilder) add(e entry) error {
	if name, twice := e.labels.HasDuplicateLabelNames(); twice {
		return fmt.Errorf("%s has the label %q twice", e.labels, name)
	}
	b.record = append(b.record[:0], make([]byte, 8)...)
	b.record = binary.AppendUvarint(b.record, uint64(e.labels.Len()))
	err := e.labels.Validate(func(l labels.Label) error {
		return errors.Join(b.addSymbol(l.Name), b.addSymbol(l.Value))
	})
	if err != nil {
		return err
	}
	for _, chunk := range e.chunks {
		b.record = binary.AppendUvarint(b.record, uint64(chunk.Ref))
		b.record = binary.AppendVarint(b.record, chunk.MinTime)
		b.record = binary.AppendVarint(b.record, chunk.MaxTime)
	}
	binary.BigEndian.PutUint32(b.record, uint32(len(b.record)-8))
	binary.BigEndian.PutUint32(b.record[4:], durable.Checksum(b.record[8:]))
	b.count++
	b.bytes += bytesPerSeries
	_, err = b.out.Write(b.record)
	return err
}

// addSymbol appends a label's name or value to the record.
func (b *indexBuilder) addSymbol(symbol string) error {
	b.record = binary.AppendUvarint(b.record, uint64(len(symbol)))
	b.record = append(b.record, symbol...)
	if _, known := b.symbols[symbol]; known {
		return nil
	}
	err := b.charged.Grow(int64(len(symbol) + bytesPerSymbol))
	if err != nil {
		return err
	}
	b.symbols[strings.Clone(symbol)] = struct{}{}
	b.bytes += int64(2*len(symbol) + bytesPerSymbol) // A header has each value twice.
	return nil
}

// build returns the index, which the caller must close.
func (b *indexBuilder) build(ctx context.Context) (*os.File, error) {
	defer b.charged.Release()
	err := b.charged.Grow(int64(indexWriterBytes + b.count*bytesPerSeries))
	if err != nil {
		return nil, err
	}
	err = b.out.Flush()
	if err != nil {
		return nil, err
	}
	path := filepath.Join(b.dir, "index")
	out, err := index.NewWriter(ctx, path)
	if err != nil {
		return nil, err
	}
	err = b.copyTo(out)
	err = errors.Join(err, out.Close())
	if err != nil {
		return nil, err
	}
	err = checkIndex(ctx, path, b.count)
	if err != nil {
		return nil, fmt.Errorf("read a new index back: %w", err)
	}
	return os.Open(path)
}

func (b *indexBuilder) copyTo(out *index.Writer) error {
	for _, symbol := range slices.Sorted(maps.Keys(b.symbols)) {
		err := out.AddSymbol(symbol)
		if err != nil {
			return err
		}
	}
	b.symbols = nil
	_, err := b.file.Seek(0, io.SeekStart)
	if err != nil {
		return err
	}
	in := bufio.NewReaderSize(b.file, 64<<10)
	var builder labels.ScratchBuilder
	var metas []chunks.Meta
	for i := range b.count {
		record, err := b.readRecord(in)
		if err != nil {
			return err
		}
		fields := varint.Reader{Rest: record}
		builder.Reset()
		for range fields.Count() {
			builder.Add(string(fields.Bytes()), string(fields.Bytes()))
		}
		metas = metas[:0]
		for len(fields.Rest) > 0 {
			metas = append(metas, chunks.Meta{Ref: chunks.ChunkRef(fields.Uint()), MinTime: fields.Int(), MaxTime: fields.Int()})
		}
		err = out.AddSeries(storage.SeriesRef(i), builder.Labels(), metas...)
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *indexBuilder) readRecord(in io.Reader) ([]byte, error) {
	head := b.record[:8]
	_, err := io.ReadFull(in, head)
	if err != nil {
		return nil, err
	}
	end := 8 + int(binary.BigEndian.Uint32(head))
	if end > cap(b.record) {
		return nil, errScratch
	}
	record := b.record[8:end]
	_, err = io.ReadFull(in, record)
	if err != nil {
		return nil, err
	}
	if durable.Checksum(record) != binary.BigEndian.Uint32(head[4:]) {
		return nil, errScratch
	}
	return record, nil
}

// checkIndex has Prometheus verify the checksum of each part of an index. The checksums of pages are taken from
// the file, so they would vouch for whatever the local disk has done to it.
func checkIndex(ctx context.Context, path string, count int) error {
	in, err := index.NewFileReader(path, index.DecodePostingsRaw)
	if err != nil {
		return err
	}
	defer in.Close()
	_, err = in.PostingsRanges()
	if err != nil {
		return err
	}
	name, value := index.AllPostingsKey()
	all, err := in.Postings(ctx, name, value)
	if err != nil {
		return err
	}
	refs, err := index.ExpandPostings(all)
	if err != nil {
		return err
	}
	if len(refs) != count {
		return errScratch
	}
	_, err = in.LabelNamesFor(ctx, index.NewListPostings(refs))
	return err
}
