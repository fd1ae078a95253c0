package ruler

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
)

// A read for holes goes back by one lookback, which is too little to show the interval of a slow series.
// So the series of which it has under two samples are read again, from further back.

const (
	// mostSparse bounds those series. Past it, each is taken to have assumedInterval.
	mostSparse = 1000
	// slowestSeries is the longest interval that is looked for.
	slowestSeries = time.Hour
)

// readSparse follows the first read of a feed, and corrects the holes of its slow series.
func (f *feedHoles) readSparse(ctx context.Context, fleet Fleet, first Read, sourceLabels plan.SourceLabels, dueBy time.Time) error {
	err := f.listUnseen(ctx, fleet, first)
	if err != nil || len(f.sparse) == 0 || len(f.sparse) > mostSparse {
		return err
	}
	from := first.From.Add(-2 * min(slowestSeries, f.reach))
	again := feed{selector: f.selector, carried: rulegroup.AllBut()}.readFor(slices.Collect(maps.Values(f.sparse)), sourceLabels, from, first.To)
	found := &feedHoles{feed: f.feed, only: f.sparse}
	err = found.read(ctx, fleet, again, dueBy)
	if errors.Is(err, errTooManySeries) {
		return nil
	}
	f.all = append(slices.DeleteFunc(f.all, func(h *hole) bool { return f.sparse.has(h.series) }), found.all...)
	return err
}

// listUnseen adds to the sparse series those that the feed's window reaches, and the first read did not.
func (f *feedHoles) listUnseen(ctx context.Context, fleet Fleet, first Read) error {
	if f.reach <= dialect.Lookback {
		return nil
	}
	before := first
	before.From, before.To, before.LabelsOnly = first.From.Add(-min(slowestSeries, f.reach)), first.From, true
	unseen := seriesSet{}
	err := fleet.Read(ctx, before, func(_ plan.Source, s storage.Series) error {
		if !f.seen[s.Labels().Hash()] {
			unseen.add(s.Labels().Copy())
		}
		if len(unseen)+len(f.sparse) > mostSparse {
			return errTooManySeries
		}
		return nil
	})
	if errors.Is(err, errTooManySeries) {
		return nil
	}
	maps.Copy(f.sparse, unseen)
	return err
}
