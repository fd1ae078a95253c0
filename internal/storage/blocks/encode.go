package blocks

import (
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// A chunk takes no more samples once it has reached one of these.
const (
	chunkSamples        = 240
	floatChunkBytes     = chunkenc.MaxBytesPerXORChunkBeforeAppend
	histogramChunkBytes = 8 << 10
)

// Encode returns chunks of samples, which must be in rising order of time. It does not change them.
//
// Prometheus pads a histogram with the buckets of the others in its chunk, and gives a staleness marker the type of
// the sample before it. Encode starts a chunk wherever the type or the layout changes, so any reader gets each sample
// back as it was. Only these differ:
//
//   - A hint of a counter's reset is worked out from the samples, as in Prometheus. That of a gauge stays.
//   - A histogram that is a staleness marker keeps only its sum.
//   - A zero threshold or a custom bound of -0 becomes 0.
func Encode(samples []series.Sample) ([]chunks.Meta, error) {
	var e encoder
	for i, sample := range samples {
		if i > 0 && sample.T <= samples[i-1].T {
			return nil, fmt.Errorf("the sample at %d follows one at %d", sample.T, samples[i-1].T)
		}
		if sample.H == nil {
			e.addFloat(sample)
			continue
		}
		err := e.addHistogram(sample)
		if err != nil {
			return nil, fmt.Errorf("the histogram at %d: %w", sample.T, err)
		}
	}
	return e.chunks, nil
}

type encoder struct {
	chunks []chunks.Meta

	// These are of the last chunk.
	encoding chunkenc.Encoding
	appender chunkenc.Appender
	count    int
	last     series.Sample
}

func (e *encoder) addFloat(sample series.Sample) {
	if e.encoding != chunkenc.EncXOR || e.full(floatChunkBytes) {
		e.startEmpty(chunkenc.NewXORChunk(), sample.T)
	}
	e.appender.Append(0, sample.T, sample.F)
	e.added(sample)
}

func (e *encoder) addHistogram(sample series.Sample) error {
	if sample.Stale() {
		sample.H = &histogram.FloatHistogram{Sum: sample.H.Sum}
	}
	err := sample.H.Validate()
	if err != nil {
		return err
	}
	integers := asIntegers(sample.H)
	continues := sameLayout(e.last, sample) && !e.full(histogramChunkBytes)
	switch {
	case integers == nil && (!continues || e.encoding != chunkenc.EncFloatHistogram):
		e.startEmpty(chunkenc.NewFloatHistogramChunk(), sample.T)
	case !continues:
		e.startEmpty(chunkenc.NewHistogramChunk(), sample.T)
	}

	var afterReset chunkenc.Chunk
	if e.encoding == chunkenc.EncHistogram {
		afterReset, _, e.appender, err = e.appender.AppendHistogram(nil, 0, sample.T, integers, false)
	} else {
		afterReset, _, e.appender, err = e.appender.AppendFloatHistogram(nil, 0, sample.T, sample.H, false)
	}
	if err != nil {
		return err
	}
	if afterReset != nil {
		e.start(afterReset, sample.T)
	}
	e.added(sample)
	return nil
}

func (e *encoder) full(bytes int) bool {
	return e.count >= chunkSamples || len(e.chunks[len(e.chunks)-1].Chunk.Bytes()) >= bytes
}

func (e *encoder) startEmpty(chunk chunkenc.Chunk, t int64) {
	e.appender, _ = chunk.Appender() // fails only if the chunk has samples
	e.start(chunk, t)
}

func (e *encoder) start(chunk chunkenc.Chunk, t int64) {
	e.chunks = append(e.chunks, chunks.Meta{Chunk: chunk, MinTime: t})
	e.encoding = chunk.Encoding()
	e.count = 0
}

func (e *encoder) added(sample series.Sample) {
	e.chunks[len(e.chunks)-1].MaxTime = sample.T
	e.count++
	e.last = sample
}

// sameLayout reports whether histogram b can follow sample a in a chunk, with neither of them changed.
func sameLayout(a, b series.Sample) bool {
	return a.H != nil &&
		a.Stale() == b.Stale() &&
		(a.H.CounterResetHint == histogram.GaugeType) == (b.H.CounterResetHint == histogram.GaugeType) &&
		a.H.Schema == b.H.Schema &&
		a.H.ZeroThreshold == b.H.ZeroThreshold &&
		slices.Equal(a.H.PositiveSpans, b.H.PositiveSpans) &&
		slices.Equal(a.H.NegativeSpans, b.H.NegativeSpans) &&
		slices.Equal(a.H.CustomValues, b.H.CustomValues)
}

// asIntegers returns h with integer counts, which take less room, or nil if those cannot hold the same bits.
func asIntegers(h *histogram.FloatHistogram) *histogram.Histogram {
	if needsFloat(h.Count) || needsFloat(h.ZeroCount) ||
		slices.ContainsFunc(h.PositiveBuckets, needsFloat) || slices.ContainsFunc(h.NegativeBuckets, needsFloat) {
		return nil
	}
	integers := &histogram.Histogram{
		CounterResetHint: h.CounterResetHint,
		Schema:           h.Schema,
		ZeroThreshold:    h.ZeroThreshold,
		ZeroCount:        uint64(h.ZeroCount),
		Count:            uint64(h.Count),
		Sum:              h.Sum,
		PositiveSpans:    h.PositiveSpans,
		NegativeSpans:    h.NegativeSpans,
		PositiveBuckets:  deltas(h.PositiveBuckets),
		NegativeBuckets:  deltas(h.NegativeBuckets),
		CustomValues:     h.CustomValues,
	}
	// Integer counts must also add up.
	if integers.Validate() != nil {
		return nil
	}
	return integers
}

// needsFloat is true of -0 too, with which package native marks an empty side.
func needsFloat(count float64) bool {
	return math.Signbit(count) || count > 1<<53 || count != math.Trunc(count)
}

func deltas(counts []float64) []int64 {
	steps := make([]int64, len(counts))
	previous := int64(0)
	for i, count := range counts {
		steps[i] = int64(count) - previous
		previous = int64(count)
	}
	return steps
}

// AppendSamples appends the rest of an iterator's samples to dst.
func AppendSamples(dst []series.Sample, it chunkenc.Iterator) ([]series.Sample, error) {
	for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
		dst = append(dst, sampleAt(it, kind))
	}
	return dst, it.Err()
}

func sampleAt(it chunkenc.Iterator, kind chunkenc.ValueType) series.Sample {
	if kind == chunkenc.ValFloat {
		t, f := it.At()
		return series.Sample{T: t, F: f}
	}
	// Given nil, an iterator would share slices between the samples that it returns.
	t, h := it.AtFloatHistogram(&histogram.FloatHistogram{})
	return series.Sample{T: t, H: h}
}
