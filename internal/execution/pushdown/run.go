package pushdown

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// batchTime is how long a batch should take. Starting one and merging its panes then cost little beside it.
const batchTime = 20 * time.Millisecond

// run is the evaluation of one request. Its workers take batches until no source is left.
type run struct {
	node      *Node
	log       Log
	request   pull.LogPanesRequest
	evaluator *evaluate.Evaluator
	progress  *progress
	total     *total

	mu sync.Mutex
	// pending are the sources that no worker has, and most is how many a batch may have.
	pending []plan.Source
	most    int
	workers int
}

func (r *run) evaluate(ctx context.Context, sources []plan.Source) ([]pull.Result, error) {
	if r.request.Narrow || len(sources) <= 1 {
		results, err := r.evaluateBatch(ctx, nil, len(sources) <= 1)
		if len(sources) <= 1 || !outgrew(err) {
			return results, err
		}
	}
	r.pending, r.most, r.workers = shuffled(sources), len(sources), min(r.node.workers, len(sources))
	group, ctx := errgroup.WithContext(ctx)
	for range r.workers {
		group.Go(func() error { return guard.Run(func() error { return r.work(ctx) }) })
	}
	err := group.Wait()
	if err != nil {
		return nil, err
	}
	return r.total.results()
}

// shuffled puts sources in an order that has nothing to do with their names, so that the first are a fair sample of all.
func shuffled(sources []plan.Source) []plan.Source {
	type drawn struct {
		lot    uint64
		source plan.Source
	}
	lots := make([]drawn, len(sources))
	for i, source := range sources {
		lots[i] = drawn{xxhash.Sum64String(string(source)), source}
	}
	slices.SortFunc(lots, func(a, b drawn) int { return cmp.Compare(a.lot, b.lot) })
	for i := range lots {
		sources[i] = lots[i].source
	}
	return sources
}

// outgrew reports whether a batch needed more memory than one call of the evaluator may have.
func outgrew(err error) bool { return wire.LessMayFit(err) || wire.Is(err, wire.OverBudget) }

func (r *run) work(ctx context.Context) error {
	for batch := r.take(); batch != nil; batch = r.take() {
		results, err := r.evaluateBatch(ctx, batch, len(batch) == 1)
		_, failedRead := errors.AsType[readFailure](err)
		switch {
		case err == nil:
			err = r.total.add(results)
		case outgrew(err) && len(batch) > 1:
			r.halve(batch)
			continue
		case failedRead && ctx.Err() == nil && r.resign(batch):
			// The other workers may have had the memory that it lacked.
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// take returns a worker's next batch. After nil, that worker counts as gone.
func (r *run) take() []plan.Source {
	size, least := r.progress.batchSize(batchTime), r.progress.batchSize(batchTime/10)
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.pending) == 0 {
		r.workers--
		return nil
	}
	// Batches shrink towards the end, so that the workers end together.
	fairShare := max(len(r.pending)/r.workers, least)
	size = min(size, r.most, fairShare, len(r.pending))
	batch := r.pending[:size]
	r.pending = r.pending[size:]
	return batch
}

func (r *run) halve(batch []plan.Source) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pending, r.most = slices.Concat(batch, r.pending), min(r.most, len(batch)/2)
}

// resign leaves a batch to the other workers. It reports false if there are none.
func (r *run) resign(batch []plan.Source) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.workers == 1 {
		return false
	}
	r.workers--
	r.pending = slices.Concat(batch, r.pending)
	return true
}

// readFailure is the evaluator's failure to read a batch, as opposed to a refusal of the whole request.
type readFailure struct{ error }

func (f readFailure) Unwrap() error { return f.error }

// evaluateBatch evaluates some sources, or with nil all. The wants succeed or fail together.
//
// An evaluator's usual share suits an agent. If one source outgrows that, as a cluster's exporter does, the engine would ask for
// ever fewer panes, and each call would scan all its series again. So one such source at a time may take what a whole request may.
func (r *run) evaluateBatch(ctx context.Context, sources []plan.Source, isOneSource bool) ([]pull.Result, error) {
	results, err := r.evaluateWithin(ctx, sources, 0)
	if !isOneSource || !wire.Is(err, wire.TooLarge) || r.evaluator.HoldsSeries() {
		return results, err
	}
	select {
	case r.node.large <- struct{}{}:
		defer r.node.large.Leave()
		return r.evaluateWithin(ctx, sources, maxBytes)
	default:
		return nil, err
	}
}

// evaluateWithin is one evaluation of a batch, which may grow to so many bytes if that is above the usual share.
func (r *run) evaluateWithin(ctx context.Context, sources []plan.Source, bytes int64) ([]pull.Result, error) {
	results, err := r.attempt(ctx, sources, bytes, 0)
	if errors.Is(err, errEvicted) {
		return r.attempt(ctx, sources, bytes, shortQuery)
	}
	return results, err
}

func (r *run) attempt(ctx context.Context, sources []plan.Source, bytes int64, leastCost time.Duration) ([]pull.Result, error) {
	t := newTurns(ctx, r.progress, leastCost)
	done := 0
	defer func() { t.end(done) }()
	err := t.take()
	if err != nil {
		return nil, err
	}
	results := r.evaluator.PanesOfAllWithin(t.ctx, t.slicing(r.log.Read(sources)), r.request.Wants, bytes)
	if t.ctx.Err() != nil {
		return nil, context.Cause(t.ctx)
	}
	for _, result := range results {
		switch {
		case result.Err == nil:
		case result.Err.Code == wire.Unavailable:
			return nil, readFailure{result.Err}
		default:
			return nil, result.Err
		}
	}
	done = len(sources)
	return results, nil
}
