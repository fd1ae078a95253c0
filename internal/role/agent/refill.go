package agent

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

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
	// refillSources bounds the sources of one read, and refillSamples the samples held in memory.
	refillSources = 100
	refillSamples = 32_768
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

	copied, err := a.copySlice(ctx, sourcesOf(gaps), metrics, slice)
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

	var pending []rawclient.Series
	size := 0
	flush := func() error {
		if size == 0 {
			return nil
		}
		err := a.local.use(func(store Samples) error { return store.Add(pending) })
		a.metrics.refilled.Add(float64(size))
		a.mu.Lock()
		defer a.mu.Unlock()
		a.unsynced, pending, size = a.unsynced+size, nil, 0
		return err
	}
	copied := map[plan.Source]pane.Spans{}
	var it chunkenc.Iterator
	selectors := evaluate.Select(a.sourceLabels, sources)
	for i := range selectors {
		selectors[i] = slices.Concat(plan.MatchMetrics(metrics), selectors[i])
	}
	err := scan(ctx, a.opts.Raw, selectors, storage.SelectHints{Start: slice.From, End: slice.To}, func(series storage.Series) error {
		patience.Stop()
		defer patience.Reset(refillPatience)
		it = series.Iterator(it)
		run, err := samplesIn(it, slice)
		if err != nil || len(run) == 0 {
			return err
		}
		source := a.sourceLabels.Of(series.Labels())
		copied[source] = pane.Spans{copied[source].Union(pane.Spans{{From: run[0].T, To: run[len(run)-1].T}}).Hull()}
		pending = append(pending, rawclient.Series{Labels: series.Labels().Copy(), Samples: run})
		if size += len(run); size < refillSamples {
			return nil
		}
		return flush()
	})
	if err != nil {
		return nil, err
	}
	return copied, flush()
}

func sourcesOf(gaps []gap) []plan.Source {
	sources := make([]plan.Source, len(gaps))
	for i, g := range gaps {
		sources[i] = g.source
	}
	return sources
}
