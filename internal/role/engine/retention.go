package engine

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
)

// pastRetention returns a notice if the raw store may have deleted samples at a time, and otherwise nil.
// No plan reaches that far, so an answer can depend on such a time only through a read of the store.
func (e *Engine) pastRetention(t int64) error {
	retention := e.follower.Catalog().Retention
	if retention == 0 || t >= e.clock.Now().UnixMilli()-retention {
		return nil
	}
	return fmt.Errorf("%w: the query reaches back further than the %v that the raw store keeps, and older samples may be missing",
		annotations.PromQLInfo, model.Duration(time.Duration(retention)*time.Millisecond))
}

// warningQuerier adds a notice to each read of samples.
type warningQuerier struct {
	storage.Querier
	notice error
}

func (q warningQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	set := q.Querier.Select(ctx, sorted, hints, matchers...)
	if hints != nil && hints.Func == "series" { // a look-up without a start means whatever there is
		return set
	}
	return warningSeriesSet{set, q.notice}
}

type warningSeriesSet struct {
	storage.SeriesSet
	notice error
}

func (s warningSeriesSet) Warnings() annotations.Annotations {
	notes := annotations.New()
	notes.Merge(s.SeriesSet.Warnings())
	return notes.Add(s.notice)
}
