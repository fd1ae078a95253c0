package agent

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// A refill reads slices that grow with their age, from minSlice to maxSlice: live panes need only the first.
	minSlice = int64(20 * time.Minute / time.Millisecond)
	maxSlice = int64(4 * time.Hour / time.Millisecond)
	// refillSources bounds the sources of one read, and refillBytes the samples held in memory.
	refillSources = 100
	refillBytes   = 1 << 20
	// A read that is too large for the store is cut in half: sourceCuts times in its sources, and then in its time.
	sourceCuts = 6
	maxCuts    = sourceCuts + 8
	// refillPatience is how long a read may go without yielding a series.
	refillPatience = 30 * time.Second
)

// refill copies the newest slice that any holding lacks from the raw store. It reports whether there was one.
//
// It runs beside the writer. Both add only what the raw store holds, so their order does not matter.
func (a *Agent) refill(ctx context.Context) (bool, error) {
	a.mu.Lock()
	gaps, older := a.holdings.missing(), a.holdings.Older
	a.mu.Unlock()
	gaps = slices.DeleteFunc(gaps, func(g gap) bool { return a.claims.awaitsBlank(g.source) })
	if len(gaps) == 0 {
		a.refillCuts = 0
		return false, nil
	}
	slice := slices.MaxFunc(gaps, func(a, b gap) int { return cmp.Compare(a.span.To, b.span.To) }).span
	end := min(slice.To, a.wall.now())
	slice.From = max(slice.From, end-min(max(a.wall.now()-end, minSlice), maxSlice)>>max(0, a.refillCuts-sourceCuts))
	var metrics []string
	if slice.To < older.Before {
		metrics = older.Metrics
	}
	gaps = slices.DeleteFunc(gaps, func(g gap) bool { return g.span.Intersect(slice).Empty() })
	// Those that set the slice go first, so that each pass makes progress on the newest gap.
	slices.SortStableFunc(gaps, func(a, b gap) int { return cmp.Compare(b.span.To, a.span.To) })
	gaps = gaps[:min(len(gaps), max(1, refillSources>>a.refillCuts))]

	copied, err := a.copySlice(a.guarded(ctx), sourcesOf(gaps), metrics, slice) // A copy of a hole would outlast it.
	if wire.Is(err, wire.TooLarge) && a.refillCuts < maxCuts {
		if a.refillCuts++; len(gaps) == 1 {
			a.refillCuts = max(a.refillCuts, sourceCuts+1)
		}
		return true, nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if err != nil {
		return false, err
	}
	for _, g := range gaps {
		a.holdings.gain(g.source, g.round, slice, copied[g.source]...)
		a.arrivals.addCopied(a.wall.now(), copied[g.source])
		if held, ok := a.holdings.Sources[g.source]; ok {
			held.Filled = a.wall.now()
			a.holdings.Sources[g.source] = held
		}
	}
	return true, nil
}

// copySlice streams the samples of sources in a span into the sample store, and returns where each had some.
// Unless metrics is empty, it copies only those.
func (a *Agent) copySlice(ctx context.Context, sources []plan.Source, metrics []string, slice pane.Span) (map[plan.Source]pane.Spans, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := time.AfterFunc(refillPatience, cancel)
	defer patience.Stop()

	out := portions{most: refillBytes, take: func(series []rawclient.Series) error {
		if len(a.tooMany(series)) > 0 {
			return errors.New(tooManySeries)
		}
		err := a.local.use(func(store Samples) error { return store.Add(series) })
		a.metrics.refilled.Add(float64(countSamples(series)))
		a.mu.Lock()
		defer a.mu.Unlock()
		a.unsynced += countSamples(series)
		return err
	}}
	copied := map[plan.Source]pane.Spans{}
	selectors := evaluate.Select(a.sourceLabels, sources)
	for i := range selectors {
		selectors[i] = slices.Concat(plan.MatchMetrics(metrics), selectors[i])
	}
	err := scan(ctx, a.opts.Raw, selectors, storage.SelectHints{Start: slice.From, End: slice.To}, func(series storage.Series) error {
		patience.Stop()
		defer patience.Reset(refillPatience)
		times, err := out.add(series, slice)
		if len(times) > 0 {
			source := a.sourceLabels.Of(series.Labels())
			copied[source] = pane.Spans{copied[source].Union(times).Hull()}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return copied, out.flush()
}

func sourcesOf(gaps []gap) []plan.Source {
	sources := make([]plan.Source, len(gaps))
	for i, g := range gaps {
		sources[i] = g.source
	}
	return sources
}
