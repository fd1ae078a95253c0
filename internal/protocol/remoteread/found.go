package remoteread

import (
	"context"
	"fmt"
	"net/http"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
)

// DespiteLoss reports whether a client wants an answer even if that should have a warning.
func DespiteLoss(r *http.Request) bool { return r.URL.Query().Get("despite_loss") == "true" }

// CannotWarn returns the refusal of a read that should have a warning.
func CannotWarn(warning error) error {
	return fmt.Errorf("%w. Remote Read cannot warn of that; to read what the store has, add ?despite_loss=true to the URL", warning)
}

// AnswerWith is Answer for series that have been read already. found has those of each selection, sorted.
func (s *Server) AnswerWith(ctx context.Context, w http.ResponseWriter, request Request, found [][]storage.Series) error {
	return s.Answer(ctx, w, request, Chunked(storage.QueryableFunc(func(_, _ int64) (storage.Querier, error) {
		return &foundQuerier{storage.NoopQuerier(), found}, nil
	})))
}

// foundQuerier relies on a sender to select once for each selection, in their order.
type foundQuerier struct {
	storage.Querier
	rest [][]storage.Series
}

func (q *foundQuerier) Select(context.Context, bool, *storage.SelectHints, ...*labels.Matcher) storage.SeriesSet {
	set := &foundSet{all: q.rest[0]}
	q.rest = q.rest[1:]
	return set
}

type foundSet struct {
	all  []storage.Series
	seen int
}

func (s *foundSet) Next() bool {
	s.seen++
	return s.seen <= len(s.all)
}

func (s *foundSet) At() storage.Series              { return s.all[s.seen-1] }
func (*foundSet) Err() error                        { return nil }
func (*foundSet) Warnings() annotations.Annotations { return nil }
