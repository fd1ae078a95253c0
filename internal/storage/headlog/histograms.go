package headlog

import (
	"maps"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/encoding"
	"github.com/prometheus/prometheus/tsdb/record"
)

// Cortex, and earlier versions of the embedded store, can log two kinds of record that have a good checksum and still stop the TSDB, or change values:
//
//   - A staleness marker with the gauge hint. The TSDB adds it to a gauge's chunk, and can then not cut that chunk.
//   - A torn late histogram, whose spans and buckets disagree because a reader padded it while it was being logged.

// Key names a sample in the logs.
type Key struct{ series, t int64 }

// MendHistograms takes the hints off the staleness markers of a record, in place, and reports whether it had any or is torn.
// It calls visit, unless that is nil, for each histogram.
//
// The TSDB's decoder would not do, since it allocates whatever a torn record says.
func MendHistograms(rec []byte, visit func(Key)) (mended, torn bool) {
	d := encoding.Decbuf{B: rec}
	kind := record.Type(d.Byte())
	withStartTimes := kind == record.HistogramSamplesV2 || kind == record.FloatHistogramSamplesV2
	integers := kind == record.HistogramSamples || kind == record.CustomBucketsHistogramSamples || kind == record.HistogramSamplesV2
	if !integers && !withStartTimes && kind != record.FloatHistogramSamples && kind != record.CustomBucketsFloatHistogramSamples || d.Len() == 0 {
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
	counts := floats
	if integers {
		counts = func() uint64 {
			n := d.Uvarint64()
			for i := uint64(0); i < n && d.Err() == nil; i++ {
				d.Varint64()
			}
			return n
		}
	}
	readKeys := plainKeys
	if withStartTimes {
		readKeys = keysWithStartTimes
	}
	nextKey := readKeys(&d)
	for d.Len() > 0 && d.Err() == nil {
		key := nextKey()
		hint := len(rec) - d.Len()
		d.Byte()
		schema := d.Varint64()
		d.Skip(8)
		if integers { // the zero bucket's width, its count and the whole count
			d.Uvarint64()
			d.Uvarint64()
		} else {
			d.Skip(2 * 8)
		}
		if value.IsStaleNaN(d.Be64Float64()) && d.Err() == nil && rec[hint] != byte(histogram.UnknownCounterReset) {
			rec[hint], mended = byte(histogram.UnknownCounterReset), true
		}
		if spans, buckets := [2]uint64{spanned(), spanned()}, [2]uint64{counts(), counts()}; spans != buckets {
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

// plainKeys reads the head of a record, and returns a function that reads what precedes each histogram.
func plainKeys(d *encoding.Decbuf) func() Key {
	first := Key{d.Be64int64(), d.Be64int64()}
	return func() Key { return Key{first.series + d.Varint64(), first.t + d.Varint64()} }
}

// keysWithStartTimes is plainKeys for the second version of those records.
func keysWithStartTimes(d *encoding.Decbuf) func() Key {
	const lastImplicitStart = 1
	first := Key{d.Varint64(), d.Varint64()}
	d.Varint64()
	key, begun := first, false
	return func() Key {
		if !begun {
			begun = true
			return first
		}
		key = Key{key.series + d.Varint64(), first.t + d.Varint64()}
		marker := d.Byte()
		if marker > lastImplicitStart {
			d.Varint64()
		}
		return key
	}
}

// FindHistograms calls use for the records of the in-order log in dir that have some histograms, and reports whether it found them all.
// That log has a copy of each late sample, made before any reader could reach it. The other samples of those records are
// stored too, so it does no harm to store them again.
func FindHistograms(dir string, wanted map[Key]bool, use func([]byte) error) (bool, error) {
	segments, err := InOrder(dir)
	if err != nil {
		return false, err
	}
	missing := maps.Clone(wanted)
	for _, segment := range segments {
		_, err := Read(segment, func(rec []byte, _ bool) error {
			before := len(missing)
			MendHistograms(rec, func(key Key) { delete(missing, key) })
			if len(missing) == before {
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
