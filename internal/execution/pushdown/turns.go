package pushdown

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// slice is how long a batch keeps its core before it queues again. It is above batchTime, so only a very large source takes several.
const slice = 2 * batchTime

var (
	errEvicted       = errors.New("the batch gave way to others")
	errWaitedTooLong = wire.Errorf(wire.Busy, "the raw store is overloaded: the query has waited over %v there for its turn. "+
		"Try again shortly, or add the busiest queries to the plan", schedule.LongestWait)
)

// turns is the turns of one attempt at a batch. One goroutine uses it.
type turns struct {
	// ctx ends, with the cause, if the request is refused or the batch evicted.
	ctx  context.Context
	stop context.CancelCauseFunc

	progress *progress
	// leastCost is set for a batch that was evicted. It is then never evicted again.
	leastCost time.Duration
	// held is nil between turns.
	held  *schedule.Turn
	began time.Time
	spent time.Duration
	// isOpening is set if the batch has had a turn before any batch of the request had ended.
	isOpening bool
}

func newTurns(ctx context.Context, p *progress, leastCost time.Duration) *turns {
	t := &turns{progress: p, leastCost: leastCost}
	t.ctx, t.stop = context.WithCancelCause(ctx)
	return t
}

func (t *turns) take() error {
	cost, err := t.progress.review()
	if err != nil {
		return err
	}
	work := schedule.Work{Cost: max(cost, t.leastCost)}
	var began atomic.Pointer[time.Time]
	if t.leastCost == 0 {
		// A batch that reads series leaves within a slice anyway. Only one that computes for long on a few must be stopped.
		work.Evict = func(time.Duration) {
			if since := began.Load(); since != nil && time.Since(*since) > shortQuery/2 {
				t.stop(errEvicted)
			}
		}
	}
	t.held, err = t.await(work)
	t.began = time.Now()
	began.Store(new(t.began))
	return err
}

// await waits for a core, for as long as the request's patience lasts. Later and cheaper requests go first,
// so no estimate bounds the wait.
func (t *turns) await(work schedule.Work) (*schedule.Turn, error) {
	waiting, stopWaiting := context.WithCancel(t.ctx)
	defer stopWaiting()
	watch := time.AfterFunc(t.progress.patienceLeft(), func() {
		for t.progress.patienceLeft() > 0 { // Its other batches have had turns meanwhile.
			if !await.Sleep(waiting, max(t.progress.patienceLeft(), slice)) {
				return
			}
		}
		t.stop(errWaitedTooLong)
	})
	defer watch.Stop()
	turn, err := t.progress.node.turns.Enter(schedule.With(t.ctx, t.progress.priority), work)
	if err != nil {
		return nil, cmp.Or(context.Cause(t.ctx), err)
	}
	t.isOpening = t.progress.beginTurn() || t.isOpening
	return turn, nil
}

func (t *turns) leave() {
	if t.held == nil {
		return
	}
	took := time.Since(t.began)
	t.spent += took
	t.progress.endTurn(took)
	t.held.Leave()
	t.held = nil
}

// end ends the attempt, which has done so many sources.
func (t *turns) end(sources int) {
	t.leave()
	t.progress.endBatch(sources, t.spent, t.isOpening)
	t.stop(nil)
}

// yield queues again once a slice has passed. If that fails, it ends the attempt's context.
func (t *turns) yield() {
	if t.held == nil || time.Since(t.began) < slice {
		return
	}
	t.leave()
	err := t.take()
	if err != nil {
		t.stop(err)
	}
}

// slicing returns a store that yields before each series.
func (t *turns) slicing(store storage.Queryable) storage.Queryable {
	return storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
		q, err := store.Querier(from, to)
		return slicingQuerier{q, t}, err
	})
}

type slicingQuerier struct {
	storage.Querier
	turns *turns
}

func (q slicingQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return slicingSet{q.Querier.Select(ctx, sorted, hints, matchers...), q.turns}
}

type slicingSet struct {
	storage.SeriesSet
	turns *turns
}

func (s slicingSet) Next() bool {
	s.turns.yield()
	return s.SeriesSet.Next()
}
