package samplelog

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// These bytes were written from docs/formats/sample-log.md. Every later release must still read them.
const (
	writerV1   = "\x01a" + "\x00" + "\x04east"
	sourceV1   = "\x06host=h" + "\x03\x04east\x01a"
	recordIDV1 = "\x07\x08\x12\x0a"
	additionV1 = "\x01\x00" + // period 1, with no series before
		"\x10" + "\x02\x00\x01a\x01b\x00\x04host\x01h" + "\x01\x02" + // two series, which share a label
		"\x06\xd0\x0f\x02\x02\x02\x02\x02" + // the times 1000 to 1005
		"\x01\x01\x01" + "\x1f" + // only the second series, whose cells take 31 bytes
		"\x04\x02" + "\x05\x32" + "\x00" + "\x01" + "\x02\x00\x00\x00\x00\x00\x00\xf0\x7f" +
		"\x03\x0e" + "\x01\x06\x01\x01\x03\x06" + "\x01\x02\x01" + "\x00" + "\x01\x03" + "\x00\x00"

	recordV1 = "\x01" + writerV1 + "\x01" + sourceV1 + "\x00" + "\x01" + additionV1 + "\x00" + "\x01\x03cpu\x05gauge\x00\x05Load."
	pieceV1  = sourceV1 + recordIDV1 + "\x00\x00" +
		"\x01" + recordIDV1 + writerV1 + "\x07\x12\x01" + "\x01" + "\x01\xd0\x0f\x0a" + "\x01\x01\x99\xd3\xe3\x8e\x05" + "\x00" +
		"\x01" + writerV1 + "\x12\x12" + "\x00" +
		"\x01" + additionV1
)

func TestVersion1IsReadAsItsPageSays(t *testing.T) {
	replayed := &state{}
	require.NoError(t, replayed.apply(objectlog.RecordID{Seq: 7, Nonce: 8, Time: 9, Digest: 10}, must(decodeRecord([]byte(recordV1)))))
	require.Equal(t, []description{{"cpu", metadata.Metadata{Type: "gauge", Help: "Load."}}}, replayed.families.list())
	loader := &rowLoader{state: &state{}, withHeaders: true, resources: NewResources(ResourceConfig{})}
	require.NoError(t, decodePiece([]byte(pieceV1), loader.load))

	gauge := &histogram.FloatHistogram{
		CounterResetHint: histogram.GaugeType, Schema: 3, Count: 2, Sum: 5,
		PositiveSpans: []histogram.Span{{Offset: 1, Length: 1}}, PositiveBuckets: []float64{2},
	}
	want := series.Series{Labels: labels.FromStrings("host", "h"), Samples: []series.Sample{
		{T: 1000, F: 1}, {T: 1001, F: 1.25}, {T: 1002, F: 1.25}, {T: 1003, F: math.Float64frombits(value.StaleNaN)}, {T: 1004, F: math.Inf(1)}, {T: 1005, H: gauge},
	}}
	for _, s := range []*state{replayed, loader.state} {
		var got []series.Series
		for one, err := range seriesOfPeriod(t.Context(), s, 1, allTime) {
			got = append(got, must(one, err))
		}
		requireSame(t, []series.Series{want}, got)
	}
	fromRecord, fromPiece := replayed.sources.get("host=h"), loader.state.sources.get("host=h")
	require.Equal(t, home{shard: 3, region: "east", founder: "a"}, fromPiece.home)
	require.Equal(t, fromRecord.history, fromPiece.history)
	fromRecord.writers[0].since = 0 // That is not stored.
	require.Equal(t, fromRecord.writers, fromPiece.writers)

	_, err := decodeRecord([]byte("\x03" + recordV1[1:]))
	require.ErrorContains(t, err, "format 3")
}

func (f *families) list() []description {
	return varint.ReadList(&varint.Reader{Rest: f.encode()}, readDescription)
}
