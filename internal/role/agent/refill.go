package agent

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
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
	// setAside is how long a refill waits that is no use trying again at once.
	setAside = 10 * time.Minute
)

// refill copies the newest slice that any holding or spare copy lacks from the raw store. It reports whether there was one.
//
// It runs beside the writer. Both add only what the raw store holds, so their order does not matter.
func (a *Agent) refill(ctx context.Context) (bool, error) {
	gaps := slices.DeleteFunc(a.gaps(), func(g gap) bool { return g.waits || g.spare && time.Since(a.spareFailed) < setAside })
	if len(gaps) == 0 {
		a.refillCuts = 0
		return false, nil
	}
	a.mu.Lock()
	older := a.holdings.Older
	a.mu.Unlock()
	newest := slices.MaxFunc(gaps, func(a, b gap) int { return cmp.Compare(a.span.To, b.span.To) })
	slice := newest.span
	end := min(slice.To, a.wall.now())
	slice.From = max(slice.From, end-min(max(a.wall.now()-end, minSlice), maxSlice)>>max(0, a.refillCuts-sourceCuts))
	var metrics []string
	if slice.To < older.Before && len(older.Metrics) > 0 {
		metrics = slices.Concat(older.Metrics, replica.ElectionMetrics())
	}
	gaps = slices.DeleteFunc(gaps, func(g gap) bool { return g.spare != newest.spare || g.span.Intersect(slice).Empty() })
	// Those that set the slice go first, so that each pass makes progress on the newest gap.
	slices.SortStableFunc(gaps, func(a, b gap) int { return cmp.Compare(b.span.To, a.span.To) })
	gaps = gaps[:min(len(gaps), max(1, refillSources>>a.refillCuts))]

	copied, err := a.copySlice(a.guarded(ctx), sourcesOf(gaps), metrics, slice, newest.spare) // A copy of a hole would outlast it.
	// One source that the store withholds fails the whole read, and must not hold up the others.
	withheld := errors.Is(err, rawclient.ErrForbidden) && a.claims.mayBeWithheld(sourcesOf(gaps))
	switch {
	case withheld && len(gaps) == 1:
		a.claims.withhold(gaps[0].source)
		return true, nil
	case (withheld || wire.Is(err, wire.TooLarge)) && a.refillCuts < maxCuts:
		if a.refillCuts++; len(gaps) == 1 {
			a.refillCuts = max(a.refillCuts, sourceCuts+1)
		}
		return true, nil
	case errors.Is(err, errNoSpareRoom):
		a.opts.Log.Warn(errNoSpareRoom.Error())
		a.spareFailed = time.Now()
		return true, nil
	case err != nil:
		return false, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, g := range gaps {
		if !g.spare {
			a.holdings.gain(g.source, g.round, slice, copied[g.source]...)
		} else if g.round == a.holdings.Debt.round {
			a.holdings.pay(g.source, slice, a.wall.now())
		}
		a.arrivals.addCopied(a.wall.now(), copied[g.source])
	}
	return true, nil
}

// mayBeWithheld reports whether the catalog may list no claim of the member on one of some sources.
// The embedded store then shows it none of that source's samples, if it knows agents by their certificates.
func (c *claims) mayBeWithheld(sources []plan.Source) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(sources, func(s plan.Source) bool { return c.Claims[s].Status != confirmed })
}

func (c *claims) withhold(source plan.Source) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.withheld, func(s plan.Source, _ time.Time) bool { return !c.isWithheld(s) })
	c.withheld[source] = time.Now()
}

// isWithheld reports whether the store has lately refused a source, and it has not been claimed since. The caller holds mu.
func (c *claims) isWithheld(source plan.Source) bool {
	at, ok := c.withheld[source]
	return ok && time.Since(at) < setAside && c.Claims[source].Status != confirmed
}

// copySlice streams the samples of sources in a span into the sample store, and returns where each had some.
// Unless metrics is empty, it copies only those.
func (a *Agent) copySlice(ctx context.Context, sources []plan.Source, metrics []string, slice pane.Span, spare bool) (map[plan.Source]pane.Spans, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := time.AfterFunc(refillPatience, cancel)
	defer patience.Stop()

	out := portions{most: refillBytes, take: func(series []rawclient.Series) error {
		if spare && !a.takeSpareRoom(series) {
			return errNoSpareRoom
		} else if len(a.tooMany(series)) > 0 {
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
