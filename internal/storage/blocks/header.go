package blocks

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/tsdb/encoding"
	"github.com/prometheus/prometheus/tsdb/index"
)

// tocBytes is the size of the table of contents, which ends an index.
const tocBytes = 6*8 + 4

// header is the two parts of an index that every read needs: the symbols, and the table of postings lists.
type header struct {
	// symbols are in order, and share one allocation.
	symbols []string
	runs    symbolRuns
	// labels has the values of each name. The empty name has one, whose list is of all series.
	labels map[string]labelTable
	// names are in order, without the empty one.
	names []string
}

type labelTable struct {
	// values are in order.
	values []string
	// The postings of values[i] lie from bounds[i] to bounds[i+1].
	bounds []address
}

func (t labelTable) list(i int) extent { return extent{t.bounds[i], t.bounds[i+1]} }

// byteSlice lets Prometheus's decoders read one part of an index.
type byteSlice []byte

func (b byteSlice) Len() int                    { return len(b) }
func (b byteSlice) Range(start, end int) []byte { return b[start:end] }

// section returns the content of a part of an index that starts with its length. Its page has been checked.
func section(data []byte) encoding.Decbuf { return encoding.NewDecbufAt(byteSlice(data), 0, nil) }

func (r *reader) header(ctx context.Context) (*header, error) {
	err := r.meta.Validate()
	if err != nil {
		return nil, err
	}
	return cached(r, headerItem, 0, func() (*header, int, error) {
		uncached := &reader{store: r.store, meta: r.meta, once: true}
		pages, err := uncached.newPageSet(ctx)
		if err != nil {
			return nil, 0, err
		}
		defer pages.release()
		return readHeader(ctx, pages)
	})
}

// headerBytes returns the size of an index's symbols and of its table of postings lists.
func headerBytes(file io.ReaderAt, size int64) (int64, error) {
	last := make([]byte, tocBytes)
	_, err := file.ReadAt(last, size-tocBytes)
	if err != nil {
		return 0, err
	}
	toc, err := index.NewTOCFromByteSlice(byteSlice(last))
	if err != nil {
		return 0, err
	}
	return int64(toc.Series-toc.Symbols) + size - int64(toc.PostingsTable), nil
}

// readHeader returns a header and its size.
func readHeader(ctx context.Context, pages *pageSet) (*header, int, error) {
	end := pages.end(addressOf(indexFile, 0))
	parts, err := pages.read(ctx, extent{end - tocBytes, end})
	if err != nil {
		return nil, 0, err
	}
	toc, err := index.NewTOCFromByteSlice(byteSlice(parts[0]))
	if err != nil {
		return nil, 0, pages.malformed(err)
	}
	tableStart := address(toc.PostingsTable)
	parts, err = pages.read(ctx, extent{address(toc.Symbols), address(toc.Series)}, extent{tableStart, end - tocBytes})
	if err != nil {
		return nil, 0, err
	}
	symbols, lists := section(parts[0]), section(parts[1])
	bytes := len(parts[0]) + 16*symbols.Be32int() + 24*lists.Be32int()
	// Only the parts are needed from now on, and not the pages that they were copied from.
	clear(pages.pages)
	pages.release()
	err = pages.charged.Grow(int64(len(parts[0]) + len(parts[1]) + bytes))
	if err != nil {
		return nil, 0, err
	}
	h := &header{labels: map[string]labelTable{}}
	err = h.decodeSymbols(parts[0])
	if err != nil {
		return nil, 0, pages.malformed(err)
	}
	const lengthAndCount = 8
	h.runs = runsOf(h.symbols, address(toc.Symbols)+lengthAndCount)
	err = h.decodeLists(parts[1], tableStart)
	if err != nil {
		return nil, 0, pages.malformed(err)
	}
	return h, bytes + 128*len(h.labels), nil
}

func (r *reader) malformed(err error) error {
	return fmt.Errorf("%w: block %s: %w", ErrDamaged, r.meta.ID, err)
}

func (h *header) decodeSymbols(data []byte) error {
	fields := section(data)
	count := fields.Be32int()
	if count > fields.Len() {
		return encoding.ErrInvalidSize
	}
	text := string(fields.Get())
	h.symbols = make([]string, count)
	for i := range h.symbols {
		length := len(fields.UvarintBytes())
		end := len(text) - fields.Len()
		h.symbols[i] = text[end-length : end]
	}
	return fields.Err()
}

// decodeLists reads the table of postings lists. The lists lie one after the other, up to end.
func (h *header) decodeLists(data []byte, end address) error {
	fields := section(data)
	count := min(fields.Be32int(), len(data))
	values := make([]string, 0, count)
	bounds := make([]address, 0, count+1)
	var names []string
	var firsts []int
	err := index.ReadPostingsOffsetTable(byteSlice(data), 0, func(name, value []byte, offset uint64, _ int) error {
		if len(names) == 0 || names[len(names)-1] != string(name) {
			names = append(names, h.intern(name))
			firsts = append(firsts, len(values))
		}
		values = append(values, h.intern(value))
		bounds = append(bounds, address(offset))
		return nil
	})
	bounds = append(bounds, end)
	firsts = append(firsts, len(values))
	for i, name := range names {
		from, to := firsts[i], firsts[i+1]
		h.labels[name] = labelTable{values: values[from:to], bounds: bounds[from : to+1]}
	}
	h.names = slices.DeleteFunc(names, func(name string) bool { return name == "" })
	return err
}

// intern returns text as a string, which takes no memory if it is a symbol.
func (h *header) intern(text []byte) string {
	i := sort.Search(len(h.symbols), func(i int) bool { return h.symbols[i] >= string(text) })
	if i < len(h.symbols) && h.symbols[i] == string(text) {
		return h.symbols[i]
	}
	return string(text)
}

func (h *header) symbol(_ context.Context, number uint32) (string, error) {
	if int(number) >= len(h.symbols) {
		return "", errNoSymbol(number)
	}
	return h.symbols[number], nil
}
