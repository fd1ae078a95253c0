package agent

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// Cortex loses samples if a series has over rawclient.MostInBlock late ones in a block, and their chunks overlap.
// They do after any repeat, and whenever they come out of order.

var denseCause = fmt.Sprintf("the series would have over %d samples in two hours, and the raw store can lose late ones past that; "+
	"thin them out, or deal them to several series", rawclient.MostInBlock)

// tooDense returns the late samples of a batch that are past that limit.
func (f *foreign) tooDense(batch []rawclient.Series) (refusals []rawclient.Refusal) {
	var excess map[int][]int64
	// A copy that is damaged knows nothing.
	_ = f.own.local.use(func(store Samples) (err error) {
		excess, err = store.Excess(batch, f.wall.now()-surelyLate, rawclient.MostInBlock)
		return err
	})
	for _, i := range slices.Sorted(maps.Keys(excess)) {
		refusals = append(refusals, rawclient.Refusal{Series: i, Times: excess[i], Cause: denseCause})
	}
	return refusals
}

// sendable cuts a span down to the samples of a series that may go to the store again: the last rawclient.MostInBlock of each block.
// A series can have more if it is live, or comes from the embedded store. The iterator covers wholeBlocks of the span.
func sendable(it chunkenc.Iterator, span pane.Span) pane.Spans {
	spans, block := pane.Set(span), nothing
	var times []int64
	for more := true; more; {
		if more = it.Next() != chunkenc.ValNone; !more || !block.Has(it.AtT()) {
			if extra := len(times) - rawclient.MostInBlock; extra > 0 {
				spans = spans.Subtract(pane.Set(pane.Span{From: times[0], To: times[extra-1]}))
			}
			times = times[:0]
		}
		if more {
			block, times = rawclient.BlockOf(it.AtT()), append(times, it.AtT())
		}
	}
	return spans
}

func wholeBlocks(span pane.Span) storage.SelectHints {
	return storage.SelectHints{Start: rawclient.BlockOf(span.From).From, End: rawclient.BlockOf(min(span.To, rawclient.EndOfTime)).To}
}

// mayBeDense returns those of some places in a batch whose late samples, or the agent's own share of them, come near the limit.
func (f *foreign) mayBeDense(batch []rawclient.Series, places []int) []int {
	const share, run = 8, 10
	var near map[int][]int64
	before := f.wall.now() - surelyLate
	if len(places) > 0 {
		_ = f.own.local.use(func(store Samples) (err error) { // as in tooDense
			near, err = store.Excess(batch, before, rawclient.MostInBlock/share)
			return err
		})
	}
	return slices.DeleteFunc(slices.Clone(places), func(i int) bool {
		s := batch[i].Samples
		quick := len(s) >= run && s[0].T < before && s[run-1].T-s[0].T < run*rawclient.BlockSpan/rawclient.MostInBlock
		return !quick && near[i] == nil
	})
}

// tooDenseInStore is tooDense for series of which the agent's copy has only a part. It reads a block's series together, as the writer waits.
func (f *foreign) tooDenseInStore(ctx context.Context, batch []rawclient.Series, places []int) (refusals []rawclient.Refusal, _ error) {
	before, parts, placesOf := f.wall.now()-surelyLate, map[pane.Span][]rawclient.Series{}, map[pane.Span][]int{}
	for _, place := range places {
		for block, part := range samples.LateByBlock(batch[place], before) {
			parts[block], placesOf[block] = append(parts[block], part), append(placesOf[block], place)
		}
	}
	excess := map[int][]int64{}
	for block, series := range parts {
		times := make([][]int64, len(series))
		for i, s := range series {
			times[i] = samples.Past(s.Samples, nil, block, rawclient.MostInBlock)
		}
		err := rawclient.ReadNarrowly(ctx, f.Store, series, block, func(i int, it chunkenc.Iterator) error {
			var held []rawclient.Sample
			for it.Next() != chunkenc.ValNone {
				held = append(held, rawclient.Sample{T: it.AtT()})
			}
			times[i] = samples.Past(series[i].Samples, held, block, rawclient.MostInBlock)
			return it.Err()
		})
		if err != nil {
			return nil, err
		}
		for i, place := range placesOf[block] {
			if len(times[i]) > 0 {
				excess[place] = append(excess[place], times[i]...)
			}
		}
	}
	for _, place := range slices.Sorted(maps.Keys(excess)) {
		refusals = append(refusals, rawclient.Refusal{Series: place, Times: slices.Sorted(slices.Values(excess[place])), Cause: denseCause})
	}
	return refusals, nil
}
