package raw

import (
	"maps"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/encoding"
	"github.com/prometheus/prometheus/tsdb/record"
)

// Earlier versions could log two kinds of record that have a good checksum and still stop the TSDB, or change values:
//
//   - A staleness marker with the gauge hint. The TSDB adds it to a gauge's chunk, and can then not cut that chunk.
//   - A torn late histogram, whose spans and buckets disagree because a reader padded it while it was being logged.

// sampleKey names a sample in the logs.
type sampleKey struct{ series, t int64 }

// mendHistograms takes the hints off the staleness markers of a record, in place, and reports whether it had any or is torn.
// It calls visit, unless that is nil, for each histogram.
//
// The TSDB's decoder would not do, since it allocates whatever a torn record says.
func mendHistograms(rec []byte, visit func(sampleKey)) (mended, torn bool) {
	d := encoding.Decbuf{B: rec}
	if kind := record.Type(d.Byte()); kind != record.FloatHistogramSamples && kind != record.CustomBucketsFloatHistogramSamples || d.Len() == 0 {
		return false, false
	}
	spanned := func() (buckets uint64) {
		for n := d.Uvarint64(); n > 0 && d.Err() == nil; n-- {
			d.Varint64()
			buckets += d.Uvarint64()
		}
		return buckets
	}
	floats := func() uint64 {
		n := d.Uvarint64()
		d.Skip(8 * int(min(n, uint64(len(rec)))))
		return n
	}
	first := sampleKey{d.Be64int64(), d.Be64int64()}
	for d.Len() > 0 && d.Err() == nil {
		key := sampleKey{first.series + d.Varint64(), first.t + d.Varint64()}
		hint := len(rec) - d.Len()
		d.Byte()
		schema := d.Varint64()
		d.Skip(3 * 8) // the zero bucket and the count
		if value.IsStaleNaN(d.Be64Float64()) && d.Err() == nil && rec[hint] != byte(histogram.UnknownCounterReset) {
			rec[hint], mended = byte(histogram.UnknownCounterReset), true
		}
		if spans, buckets := [2]uint64{spanned(), spanned()}, [2]uint64{floats(), floats()}; spans != buckets {
			torn = true
		}
		if histogram.IsCustomBucketsSchema(int32(schema)) {
			floats()
		}
		if visit != nil {
			visit(key)
		}
	}
	return mended, torn || d.Err() != nil
}

// findHistograms calls use for the records of the in-order log that have some histograms, and reports whether it found them all.
// That log has a copy of each late sample, made before any reader could reach it. The other samples of those records are
// stored too, so it does no harm to store them again.
func (r rewriter) findHistograms(wanted map[sampleKey]bool, use func([]byte) error) (bool, error) {
	segments, err := r.inOrderLog()
	if err != nil {
		return false, err
	}
	missing := maps.Clone(wanted)
	for _, segment := range segments {
		_, err := readSegment(segment, func(rec []byte, _ bool) error {
			before := len(missing)
			if mendHistograms(rec, func(key sampleKey) { delete(missing, key) }); len(missing) == before {
				return nil
			}
			return use(rec)
		})
		if err != nil {
			return false, err
		}
	}
	return len(missing) == 0, nil
}
