package replica

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
)

// FromSenders selects the stored series that this store's rules have not written: plain ones, replicas' copies, and drafts from an export.
func FromSenders() *labels.Matcher {
	return labels.MustNewMatcher(labels.MatchRegexp, Label, "|.*/.*|"+foreignSign+".*")
}

// SendersView is View for only the series that FromSenders selects.
func SendersView(store storage.Queryable) storage.Queryable {
	return View(storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
		q, err := store.Querier(from, to)
		return sendersQuerier{q, FromSenders()}, err
	}))
}

// sendersQuerier adds a matcher to each select.
type sendersQuerier struct {
	storage.Querier
	added *labels.Matcher
}

func (q sendersQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return q.Querier.Select(ctx, sorted, hints, and(matchers, q.added)...)
}
