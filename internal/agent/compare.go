package agent

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/pane"
	"github.com/pellucid-freight/terrace/internal/plan"
	"github.com/pellucid-freight/terrace/internal/rawstore"
)

// oldAge parts live samples from those that are late or sent again, and so worth a closer look.
const oldAge = int64(time.Minute / time.Millisecond)

// errEnough ends a scan early without failing it.
var errEnough = errors.New("enough")

// scan visits each series that a selector matches. Its samples may reach beyond span.
func scan(ctx context.Context, store storage.Queryable, selectors [][]*labels.Matcher, span pane.Span, visit func(storage.Series) error) error {
	q, err := store.Querier(span.From, span.To)
	if err != nil {
		return err
	}
	defer q.Close()
	for _, matchers := range selectors {
		set := q.Select(ctx, false, &storage.SelectHints{Start: span.From, End: span.To}, matchers...)
		for set.Next() {
			if err := visit(set.At()); errors.Is(err, errEnough) {
				return nil
			} else if err != nil {
				return err
			}
		}
		if err := set.Err(); err != nil {
			return err
		}
	}
	return nil
}

// sampleAt returns the sample that an iterator has just moved to.
func sampleAt(it chunkenc.Iterator, kind chunkenc.ValueType) (s rawstore.Sample) {
	if kind == chunkenc.ValFloat {
		s.T, s.F = it.At()
	} else {
		s.T, s.H = it.AtFloatHistogram(nil)
	}
	return s
}

// readBack finds the conflicts that the sample store could not have known. A foreign raw store need not
// report them: Cortex answers 200 to an old sample and keeps the first value.
//
// Old samples are read back even if the holdings are whole, because an owner is not told when a second
// member starts to write its source. The store's client reads before it writes, so it misses a value that
// the other member stores in between.
func (a *Agent) readBack(ctx context.Context, b *batch) error {
	if !a.opts.Foreign {
		return nil
	}
	var doubtful []rawstore.Series
	var places []int
	for i, series := range without(b.series, b.refusals) {
		if isEmpty(series) {
			continue
		}
		source, _ := a.sourceLabels.Of(series.Labels)
		if _, unchecked := slices.BinarySearch(b.unchecked, source); unchecked || series.Samples[0].T <= a.wall.now()-oldAge {
			doubtful, places = append(doubtful, series), append(places, i)
		}
	}
	if len(doubtful) == 0 {
		return nil
	}
	held, err := rawstore.Compare(ctx, a.opts.Raw, doubtful, rawstore.Hull(doubtful), false)
	for i, h := range held {
		if len(h.Conflicts) > 0 {
			b.refusals = append(b.refusals, rawstore.Refusal{Series: places[i], Times: h.Conflicts, Cause: rawstore.Conflict})
		}
	}
	return err
}

// isResend reports whether all the batch's samples of a span were marked before, and so need no marker now.
// That the sample store has them is not enough: a refill also copies batches that never got their marker.
func (a *Agent) isResend(ctx context.Context, b *batch, span pane.Span) bool {
	if span.From > a.wall.now()-oldAge {
		return false
	}
	a.mu.Lock()
	unsure := slices.ContainsFunc(b.sources, func(source plan.Source) bool {
		return !a.holdings.has(source, span) || len(a.holdings.Sources[source].Copied.Intersect(pane.Set(span))) > 0
	})
	a.mu.Unlock()
	if unsure {
		return false
	}
	sent := occupied(within(b.series, span))
	// For a load of new history, the first series settles it.
	for _, some := range [][]rawstore.Series{sent[:1], sent[1:]} {
		var held []rawstore.Held
		err := a.local.use(func(store Samples) (err error) {
			held, err = rawstore.Compare(ctx, store, some, span, false)
			return err
		})
		if err != nil || slices.ContainsFunc(held, func(h rawstore.Held) bool { return len(h.Absent) > 0 }) {
			return false
		}
	}
	return true
}
