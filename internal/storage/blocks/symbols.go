package blocks

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/encoding"
	"github.com/prometheus/prometheus/tsdb/index"
)

// symbolRuns says where a block's symbols lie, so that a few can be read without the header.
// It has a run for each page in which a symbol begins, and then one that marks their end.
type symbolRuns []symbolRun

type symbolRun struct {
	// first is the number of the symbol that begins at start.
	first uint32
	start address
}

// runsOf takes the symbols of an index, and where the first begins.
func runsOf(symbols []string, at address) (runs symbolRuns) {
	var length [binary.MaxVarintLen64]byte
	for number, symbol := range symbols {
		if len(runs) == 0 || runs[len(runs)-1].start.page() != at.page() {
			runs = append(runs, symbolRun{uint32(number), at})
		}
		at += address(binary.PutUvarint(length[:], uint64(len(symbol))) + len(symbol))
	}
	return append(runs, symbolRun{uint32(len(symbols)), at})
}

// someSymbols has symbols by their numbers.
type someSymbols map[uint32]string

func (s someSymbols) symbol(_ context.Context, number uint32) (string, error) { return s[number], nil }

// readSymbols returns the first of some entries, and their symbols. Those take about so many bytes at most, unless one entry needs more.
func (r *reader) readSymbols(ctx context.Context, runs symbolRuns, records [][]byte, bytes int) ([][]byte, someSymbols, error) {
	for {
		wanted, err := runs.usedBy(records)
		if err != nil {
			return nil, nil, r.malformed(err)
		}
		if len(records) <= 1 {
			bytes = math.MaxInt
		}
		fit, err := r.fillSymbols(ctx, runs, wanted, bytes)
		if fit || err != nil {
			return records, wanted, err
		}
		records = records[:len(records)/2]
	}
}

// usedBy returns the symbols of some entries, with no text yet.
func (runs symbolRuns) usedBy(records [][]byte) (someSymbols, error) {
	used := someSymbols{}
	decoder := index.Decoder{LookupSymbol: func(_ context.Context, number uint32) (string, error) {
		if number >= runs[len(runs)-1].first {
			return "", errNoSymbol(number)
		}
		used[number] = ""
		return "", nil
	}}
	var builder labels.ScratchBuilder
	var metas []chunks.Meta
	for _, record := range records {
		err := decoder.Series(record, &builder, &metas)
		if err != nil {
			return nil, err
		}
	}
	return used, nil
}

// having returns the places of the runs that have any of some symbols, in order.
func (runs symbolRuns) having(symbols someSymbols) []int {
	places := map[int]bool{}
	for number := range symbols {
		after := sort.Search(len(runs), func(i int) bool { return runs[i].first > number })
		places[after-1] = true
	}
	return slices.Sorted(maps.Keys(places))
}

// fillSymbols gives some symbols their text. It stops once that takes over so many bytes.
func (r *reader) fillSymbols(ctx context.Context, runs symbolRuns, wanted someSymbols, bytes int) (fit bool, _ error) {
	for places := runs.having(wanted); len(places) > 0 && bytes >= 0; {
		var extents []extent
		for size := address(0); size < lookupBytes && len(extents) < len(places); {
			place := places[len(extents)]
			extents = append(extents, extent{runs[place].start, runs[place+1].start})
			size += runs[place+1].start - runs[place].start
		}
		pages, err := r.newPageSet(ctx)
		if err != nil {
			return false, err
		}
		encoded, err := pages.read(ctx, extents...)
		for i, run := range encoded {
			bytes -= wanted.fill(runs[places[i]].first, run)
		}
		pages.release()
		if err != nil {
			return false, err
		}
		places = places[len(extents):]
	}
	return bytes >= 0, nil
}

// fill copies its own symbols from a run, and returns their size.
func (s someSymbols) fill(first uint32, run []byte) (bytes int) {
	fields := encoding.Decbuf{B: run}
	for number := first; fields.Len() > 0 && fields.Err() == nil; number++ {
		text := fields.UvarintBytes()
		if _, wanted := s[number]; wanted {
			s[number] = string(text)
			bytes += len(text)
		}
	}
	return bytes
}

func errNoSymbol(number uint32) error { return fmt.Errorf("there is no symbol %d", number) }
