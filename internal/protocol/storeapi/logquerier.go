package storeapi

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/protocol/remoteread"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// LocalView is a snapshot of a log that this process owns.
type LocalView struct {
	storage.Queryable
	View View
}

// logQuerier is a querier's reads of one log.
type logQuerier struct {
	client   *Client
	request  Envelope[Scope]
	from, to int64
	observe  func(log int, view View)

	opening sync.Once
	// local is set if this process owns the log. Otherwise the reads are in remote.
	local  storage.Querier
	remote remoteread.Reads

	mu   sync.Mutex
	gaps []objectlog.Gap
	// forgotten is the latest ForgottenBefore of its views.
	forgotten int64
}

// open finds out whether the log is local. That may wait for the bucket.
func (q *logQuerier) open(ctx context.Context) {
	q.opening.Do(func() {
		if q.client.config.Local == nil {
			return
		}
		own, ok := q.client.config.Local(ctx, q.request.Log, q.request.Request)
		if !ok {
			return
		}
		// After an error the read goes by a connection, which meets the error again or finds the next owner.
		local, err := own.Querier(q.from, q.to)
		if err == nil {
			q.local = local
			q.saw(own.View)
		}
	})
}

func (q *logQuerier) saw(view View) {
	q.mu.Lock()
	q.forgotten = max(q.forgotten, view.ForgottenBefore)
	for _, gap := range view.Gaps {
		if !slices.Contains(q.gaps, gap) {
			q.gaps = append(q.gaps, gap)
		}
	}
	q.mu.Unlock()
	if q.observe != nil {
		q.observe(q.request.Log, view)
	}
}

func (q *logQuerier) forgottenBefore() int64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.forgotten
}

func (q *logQuerier) seenGaps() []objectlog.Gap {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Clone(q.gaps)
}

// selectSeries sends nothing until the set is used, so that all selectors of a query share one snapshot of the log.
func (q *logQuerier) selectSeries(ctx context.Context, sorted bool, hints storage.SelectHints, matchers []*labels.Matcher) storage.SeriesSet {
	q.open(ctx)
	if q.local != nil {
		return q.local.Select(ctx, sorted, &hints, slices.Clone(matchers)...)
	}
	query := remoteread.NewQuery(hints.Start, hints.End, matchers)
	if hints.Func == "series" {
		query.Hints = &prompb.ReadHints{Func: hints.Func}
	}
	if hints.Limit > 0 {
		return remoteread.SelectAlone(ctx, sorted, query, q.fetcher(hints.Limit))
	}
	return q.remote.Select(ctx, sorted, query, q.fetcher(0))
}

func (q *logQuerier) fetcher(limit int) remoteread.Fetch {
	request := q.request
	request.Request.Limit = limit
	return func(ctx context.Context, options string, queries ...*prompb.Query) storage.SeriesSet {
		view, resp, err := q.client.read(ctx, request, options, queries) //nolint:bodyclose // Stream takes it over
		if err != nil {
			return storage.ErrSeriesSet(err)
		}
		q.saw(view)
		return q.remote.Stream(resp, q.from, q.to)
	}
}

func (q *logQuerier) lookUp(ctx context.Context, request LookUpRequest, matchers []*labels.Matcher) ([]string, error) {
	q.open(ctx)
	if q.local != nil {
		return request.Ask(ctx, q.local, slices.Clone(matchers))
	}
	request.Sources, request.AtLeast = q.request.Request.Sources, q.request.Request.AtLeast
	request.Shown = q.request.Request.Shown
	request.From, request.To = q.from, q.to
	for _, m := range matchers {
		request.Matchers = append(request.Matchers, Matcher{m.Type, []byte(m.Name), []byte(m.Value)})
	}
	reply, err := call(ctx, q.client, LookUp, q.request.Log, request)
	if err == nil {
		q.saw(reply.View)
	}
	return reply.Strings, err
}

// Ask puts the look-up to a querier, with its matchers compiled.
func (r LookUpRequest) Ask(ctx context.Context, q storage.LabelQuerier, matchers []*labels.Matcher) (found []string, err error) {
	hints := &storage.LabelHints{Limit: r.Limit}
	if r.Names {
		found, _, err = q.LabelNames(ctx, hints, matchers...)
	} else {
		found, _, err = q.LabelValues(ctx, string(r.Label), hints, matchers...)
	}
	return found, err
}

func (q *logQuerier) close() error {
	q.opening.Do(func() {})
	if q.local != nil {
		return errors.Join(q.local.Close(), q.remote.Close())
	}
	return q.remote.Close()
}
