package export

import (
	"context"
	"math"
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// feed reads one source's part of a backlog, each series in order.
//
// A read also shows what was written after the backlog's heads. If a sender's late queue catches up meanwhile, the times
// that are due have its newest samples. Its older ones must go first, or the receiver refuses them.
type feed struct {
	store  *storeapi.Client
	source plan.Source
	log    int
	// cursor is where the backlog begins.
	cursor objectlog.Position
	// known is the position up to which the times of the source's writes are known.
	known objectlog.Position
	// planned has the times of the backlog that no stretch has taken yet, and due those that are to be read now.
	planned, due pane.Spans
	// unplanned has the times that were written after the backlog's heads, and have not been made due.
	unplanned pane.Spans
}

// sendDue can be called again after a failure.
func (f *feed) sendDue(ctx context.Context, sent *ledger, to *sender) error {
	for len(f.due) > 0 {
		err := f.sendInOrder(ctx, newBatcher(f, sent, to))
		if err != nil {
			return err
		}
	}
	return nil
}

// sendInOrder sends what is due, until it finds that older samples must go first. Those are then due too.
func (f *feed) sendInOrder(ctx context.Context, batches *batcher) error {
	defer batches.record()
	var older pane.Spans
	rest := f.due
	for len(rest) > 0 {
		var err error
		older, err = f.read(ctx, rest[0], batches)
		if err != nil {
			return err
		}
		if len(older) > 0 {
			break
		}
		rest = rest[1:]
	}
	err := batches.flush(ctx)
	if err != nil {
		return err
	}
	f.due = older.Union(rest)
	f.unplanned = f.unplanned.Subtract(older)
	return nil
}

// read adds the samples of a span to some batches, or else returns the older times that must be sent first.
func (f *feed) read(ctx context.Context, span pane.Span, into *batcher) (older pane.Spans, err error) {
	var view atomic.Pointer[storeapi.View]
	querier, err := replica.View(f.store.Queryable(storeapi.ReadOptions{
		Sources: []plan.Source{f.source},
		AtLeast: storeapi.Cut{f.log: f.known},
		Observe: func(_ int, v storeapi.View) { view.Store(&v) },
	})).Querier(span.From, span.To)
	if err != nil {
		return nil, err
	}
	defer querier.Close()
	// Which replica leads can change afterwards, so each one's own samples are sent.
	set := querier.Select(ctx, false, nil, labels.MustNewMatcher(labels.MatchRegexp, replica.ShownLabel, ".*"))
	if !set.Next() {
		return nil, set.Err()
	}
	older, err = f.olderWrites(ctx, span, view.Load().Newest[f.source])
	if err != nil || len(older) > 0 {
		return older, err
	}
	for more := true; more; more = set.Next() {
		samples, err := blocks.AppendSamples(nil, set.At().Iterator(nil))
		if err != nil {
			return nil, err
		}
		samples = slices.DeleteFunc(samples, func(s series.Sample) bool { return !span.Has(s.T) })
		err = into.add(ctx, set.At().Labels(), samples)
		if err != nil {
			return nil, err
		}
	}
	return nil, set.Err()
}

// olderWrites returns the unplanned times before a span, if the writes up to a position have any inside it.
func (f *feed) olderWrites(ctx context.Context, span pane.Span, newest objectlog.Position) (pane.Spans, error) {
	if f.known.Seq < newest.Seq {
		times, err := f.written(ctx, f.known, newest)
		if err != nil {
			return nil, err
		}
		f.unplanned = f.unplanned.Union(times)
		f.known = newest
	}
	if len(f.unplanned.Intersect(pane.Spans{span})) == 0 {
		return nil, nil
	}
	return f.unplanned.Subtract(pane.Spans{{From: span.From, To: math.MaxInt64}}), nil
}

// newestBeforeBacklog returns the newest time that was written before the cursor, or math.MinInt64.
func (f *feed) newestBeforeBacklog(ctx context.Context) (int64, error) {
	if f.cursor.IsZero() {
		return math.MinInt64, nil
	}
	times, err := f.written(ctx, objectlog.Position{}, f.cursor)
	if len(times) == 0 {
		return math.MinInt64, err
	}
	return times.Hull().To, nil
}

// written returns the times of the writes after one position, up to another.
func (f *feed) written(ctx context.Context, after, upTo objectlog.Position) (times pane.Spans, err error) {
	headers, err := f.store.Headers(ctx, f.log, storeapi.HeadersRequest{Sources: []plan.Source{f.source}, After: after, UpTo: upTo})
	for _, h := range headers {
		times = times.Union(h.Written.Times())
	}
	return times, err
}
