package raw

import (
	"context"
	"fmt"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/storewatch"
)

func newRouter(store storage.Querier, config schedule.Config) *Router {
	return NewRouter(&storage.MockQueryable{MockQuerier: store}, schedule.New(config), Limits{Timeout: 2 * time.Minute})
}

func anyKind() string { return "" }

// Each lane of the store is taken for 4 seconds, and the request is evicted whenever it has a turn.
func TestAnEvictionDoesNotRenewTheWaitForRaw(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRouter(storage.NoopQuerier(), schedule.Config{Store: schedule.Resource{Backlog: 8, Lanes: []schedule.Lane{{Slots: 1}}}})
		began := time.Now()
		err := r.Run(t.Context(), anyKind, func(_ context.Context, attempt *Attempt) error {
			other, err := r.Scheduler.Store.Enter(t.Context(), schedule.Work{})
			require.NoError(t, err)
			time.AfterFunc(4*time.Second, other.Leave)
			attempt.ShortenWaits(began)
			err = attempt.enter()
			if err == nil {
				attempt.cancel(errEvicted)
			}
			return err
		})
		require.Equal(t, eval.Unavailable, eval.FailureOf(err), "%v", err)
		require.LessOrEqual(t, time.Since(began), awayQueueWait)
		time.Sleep(4 * time.Second)
	})
}

// cutOffStore is behind a link that drops packets, so that no probe can make a connection.
type cutOffStore struct{ storage.Querier }

func (cutOffStore) Select(context.Context, bool, *storage.SelectHints, ...*labels.Matcher) storage.SeriesSet {
	time.Sleep(5 * time.Second)
	return storage.ErrSeriesSet(fmt.Errorf("cannot reach the raw store: %w", &net.OpError{Op: "dial", Err: os.ErrDeadlineExceeded}))
}

// An owner that is cut off from its bucket is silent, but for an error now and then.
func TestAQueryThatWaitedOutATakeoverDoesNotWaitForTheStoreAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRouter(cutOffStore{storage.NoopQuerier()}, schedule.Config{})
		r.Agents = func(context.Context) (Fleet, error) {
			time.Sleep(20 * time.Second)
			return Fleet{}, wire.Errorf(wire.Unavailable, "no heads")
		}
		var result Result
		err := r.Run(t.Context(), anyKind, func(ctx context.Context, attempt *Attempt) (err error) {
			result, err = attempt.Evaluate(ctx, Query{Expr: parse(t, "sum(up)"), Few: &Few{Sources: []plan.Source{"host=a"}}})
			return err
		})
		time.Sleep(storewatch.ProbeTimeout)
		require.ErrorIs(t, err, ErrSilent)
		require.Equal(t, FewAgents, result.Route)
	})
}

func parse(t *testing.T, text string) parser.Expr {
	expr, err := dialect.Parse(text)
	require.NoError(t, err)
	return expr
}
