package raw

import (
	"context"
	"errors"
	"fmt"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/native"
)

// normalSeries shows the Prometheus engine the native histograms of a raw series in the form in which agents
// evaluate them, whatever padding the store has added.
type normalSeries struct {
	storage.Series
	// ctx is that of the read.
	ctx context.Context
}

func (s normalSeries) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	it, ok := reuse.(*normalIterator)
	if !ok {
		it = new(normalIterator)
	}
	it.series, it.Iterator = s, s.Series.Iterator(it.Iterator)
	return it
}

type normalIterator struct {
	chunkenc.Iterator
	series normalSeries
}

// Err is a failure of the store, which may fetch a series' chunks only as they are read.
func (it *normalIterator) Err() error { return storeError(it.series.ctx, it.Iterator.Err()) }

func (it *normalIterator) Next() chunkenc.ValueType { return asFloats(it.Iterator.Next()) }

func (it *normalIterator) Seek(t millis) chunkenc.ValueType { return asFloats(it.Iterator.Seek(t)) }

// asFloats makes the engine read every histogram through AtFloatHistogram.
func asFloats(kind chunkenc.ValueType) chunkenc.ValueType {
	if kind == chunkenc.ValHistogram {
		return chunkenc.ValFloatHistogram
	}
	return kind
}

func (it *normalIterator) AtFloatHistogram(into *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	if into == nil {
		into = new(histogram.FloatHistogram) // given nil, an iterator may share its own slices
	}
	t, h := it.Iterator.AtFloatHistogram(into)
	if err := native.Normalize(h); err != nil {
		// The engine does not ask for Err before it uses a sample. It returns an error that is raised like this.
		panic(fmt.Errorf("the native histogram of %.1000s at %s cannot be evaluated, so leave that series or time out of the query: %w",
			it.series.Labels().String(), eval.FormatTime(t), err))
	}
	if eval.NeedsRehearsal(h) && isUnrehearsed(it.series.ctx) {
		panic(errUnrehearsed)
	}
	return t, h
}

var errUnrehearsed = errors.New("the query has met a large native histogram")

type unrehearsedKey struct{}

// isUnrehearsed reports whether a read must fail with errUnrehearsed at a large histogram.
func isUnrehearsed(ctx context.Context) bool { return ctx.Value(unrehearsedKey{}) != nil }

// millis keeps go vet from taking Seek for that of io.Seeker.
type millis = int64
