package samplelog

import (
	"encoding/binary"
	"math"
	"runtime"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

// exampleRecord has every field, and every code of a cell.
func exampleRecord() *record {
	u := newUntidy(1)
	builder := segment.NewBuilder(every(1, 0, 99), 0, 0)
	var defined segment.DefinitionWriter
	for ref := range segment.Ref(3) {
		cells := []segment.Cell{{Histogram: segment.AppendHistogram(nil, u.histogram())}}
		for _, t := range every(5, 40, 99) {
			cells = append(cells, segment.Cell{Time: t, Float: u.float()})
		}
		builder.Add(ref, cells)
		defined.Add(u.labels())
	}
	a := addition{period: 1, defined: defined.Definitions, segment: builder.Finish()}
	written, _ := describe(a.segment, false, func(uint32, segment.Ref) segment.Traits { return segment.TraitsOf(u.labels()) })
	return &record{
		writer:       agent("a"),
		updates:      []update{{source: "host=a", home: home{1, "east", "a"}, addition: a}, {source: "host=b", written: written, revised: written.Times()}},
		adopted:      []string{"1-1/"},
		descriptions: []description{{"cpu", metadata.Metadata{Type: "gauge", Help: "Load."}}},
	}
}

// exercise does to a state all that a log would. Errors are fine, and panics are not.
func exercise(t *testing.T, s *state) {
	var piece pieceWriter
	for _, src := range s.sources.all() {
		for _, p := range src.parts {
			for id := range p.dictionary.CountPairs() {
				require.NotEmpty(t, slices.Collect(p.dictionary.Having(segment.PairID(id))))
			}
			for range seriesOfPeriod(t.Context(), s, p.period, allTime) {
			}
		}
		rolled := rollSource(src, 0, true, 1<<40, 300)
		err := rolled.merge()
		if err != nil {
			return
		}
		piece.add(rolled.row)
	}
	require.NoError(t, decodePiece(slices.Concat(piece.body()...), func(row) error { return nil }))
}

// requireBounded checks that what a reader allocates is in proportion to its input, whatever lengths that states.
func requireBounded(t *testing.T, input []byte, read func()) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	read()
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1<<20+4096*len(input)))
}

// addWithHugeNumbers seeds a fuzzer with some data, and with a huge varint in the place of each of its bytes.
func addWithHugeNumbers(f *testing.F, data []byte) {
	f.Add(data)
	for i := range data {
		f.Add(slices.Concat(data[:i], binary.AppendUvarint(nil, 1<<27), data[min(i+4, len(data)):]))
	}
}

func FuzzRecord(f *testing.F) {
	addWithHugeNumbers(f, exampleRecord().encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		requireBounded(t, data, func() {
			r, err := decodeRecord(data)
			if err != nil {
				return
			}
			s := &state{}
			err = s.apply(objectlog.RecordID{Seq: 1}, r)
			if err == nil {
				exercise(t, s)
			}
		})
	})
}

func FuzzPiece(f *testing.F) {
	s := &state{}
	require.NoError(f, s.apply(objectlog.RecordID{Seq: 1}, exampleRecord()))
	var piece pieceWriter
	first := rollSource(s.sources.get("host=a"), 0, true, 0, math.MaxInt).row
	piece.add(first)
	first.additions[0].known, first.additions[0].defined = first.additions[0].defined.Count, segment.Definitions{}
	piece.add(first)
	addWithHugeNumbers(f, slices.Concat(piece.body()...))
	f.Fuzz(func(t *testing.T, data []byte) {
		requireBounded(t, data, func() {
			loader := &rowLoader{state: &state{}, withHeaders: true, resources: NewResources(ResourceConfig{})}
			err := decodePiece(data, loader.load)
			if err != nil {
				return
			}
			for p := range loader.state.parts(1) {
				p.savedSegments = 0
			}
			exercise(t, loader.state)
		})
	})
}

func FuzzMetadata(f *testing.F) {
	addWithHugeNumbers(f, varint.AppendList(nil, exampleRecord().descriptions, appendDescription))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second families
		requireBounded(t, data, func() { _ = first.decode(data) })
		require.NoError(t, second.decode(first.encode()))
		require.ElementsMatch(t, first.list(), second.list())
	})
}

func FuzzCheckpoint(f *testing.F) {
	f.Add(must(cbor.Marshal(checkpoint{Version: checkpointVersion, RollUps: []rollUp{{Folders: [2]string{"1-1/", "1-2/"}, Pieces: 2}}})))
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := decodeCheckpoint(data)
		if err == nil {
			again := must(cbor.Marshal(c))
			require.Equal(t, again, must(cbor.Marshal(must(decodeCheckpoint(again)))))
		}
	})
}

func FuzzFloatsKeepTheirBits(f *testing.F) {
	f.Add(0.1+0.2, 0.3)
	f.Add(float64(1<<53-1), -0.000001)
	f.Add(math.NaN(), math.Copysign(0, -1))
	f.Fuzz(func(t *testing.T, first, next float64) {
		written := []segment.Cell{{Time: 0, Float: first}, {Time: 1, Float: next}}
		builder := segment.NewBuilder([]int64{0, 1}, 0, 0)
		builder.Add(0, written)
		got := must(segment.AppendCells(nil, []*segment.Segment{builder.Finish()}, 0, allTime))
		for i, c := range written {
			require.Equal(t, math.Float64bits(c.Float), math.Float64bits(got[i].Float))
		}
	})
}

// A sample that was accepted, and that no block can hold, would fail every cut.
func FuzzAnyHistogramThatIsAcceptedSurvivesACut(f *testing.F) {
	u := newUntidy(1)
	for range 20 {
		one := segment.AppendHistogram(nil, u.histogram())
		f.Add(one, one)
		f.Add(one, segment.AppendHistogram(nil, u.histogram()))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var accepted, inTail []series.Sample
		for i, data := range [][]byte{first, second, first} {
			h, err := segment.DecodeHistogram(data)
			if err == nil {
				h, err = segment.NormalHistogram(h)
			}
			if err != nil {
				return
			}
			accepted = append(accepted, series.Sample{T: int64(i), H: h})
			inTail = append(inTail, must(segment.Cell{Time: int64(i), Histogram: segment.AppendHistogram(nil, h)}.Sample()))
		}
		var inBlock []series.Sample
		for _, chunk := range must(blocks.Encode(inTail)) {
			inBlock = must(blocks.AppendSamples(inBlock, chunk.Chunk.Iterator(nil)))
		}
		requireSame(t, []series.Series{{Samples: accepted}}, []series.Series{{Samples: inBlock}})
	})
}
