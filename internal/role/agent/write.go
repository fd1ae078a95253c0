package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/steady"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

var errUnclaimed = errors.New("the agent must confirm its claims at the controller; retry")

// writer takes one batch at a time from senders to the raw store. One goroutine runs all its methods.
//
// It keeps three invariants:
//
//   - A sample is acknowledged only after the raw store has it, and then a marker that covers its time. So a reader
//     that cannot reach the agent still learns of the write.
//   - The log has a batch and its markers before the raw store hears of either. So after a crash the agent can finish
//     the batch, and a marker that the disk does not know proves that the disk is old.
//   - A position is published only once the agent's own copy has its samples. So panes at that position lack none.
//
// The steps for a batch are:
//
//  1. gather merges the requests that are waiting.
//  2. ownCopy.check takes out the samples that conflict with earlier ones, and vet makes sure that the raw store can tell the rest.
//  3. reserve takes a turn if other agents write the same sources. A batch that would have to wait for one goes back to its senders.
//     open issues markers, and syncs them to the log with the samples.
//  4. forward stores the samples, and then the markers. If that fails the senders are told to retry,
//     and settle keeps on until the store has decided, or shows that it takes all but this batch. No other batch starts meanwhile.
//  5. apply adds to the agent's copy what the store kept, and publishes the position.
type writer struct {
	writerEnv
	// batches is the number of the last batch.
	batches uint64
	// clockAhead means that positions go by the samples' times. See clock.
	clockAhead bool
	steady     steady.Clock
	// foundWhole is when the gate last let a batch pass, by ring.
	foundWhole map[int]time.Time
}

// writerEnv is all that a writer needs from outside.
type writerEnv struct {
	member       string
	sourceLabels plan.SourceLabels

	intake *intake
	log    *writeLog
	raw    upstream
	own    *ownCopy
	// store is what raw wraps.
	store rawclient.Store
	// gate may be nil.
	gate      Gate
	ownership *ownership
	claims    *claims
	// claim returns once the controller has confirmed a claim on each source.
	claim func(ctx context.Context, sources []plan.Source, newest int64) error
	// ahead says that a reader knows of a later position than the agent.
	ahead await.Signal

	wall    wall
	logger  *slog.Logger
	metrics metrics
}

// run commits batches until ctx ends.
func (w *writer) run(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case r := <-w.intake.first():
			w.commit(ctx, w.gather(r))
		case <-w.ahead:
			w.catchUp(ctx)
		case <-ctx.Done():
		}
	}
}

// gather makes a batch of a request and those that are waiting behind it. Sharing a batch must not change a request's
// outcome, so the first that could is left for the next one.
func (w *writer) gather(r *request) *batch {
	b := new(batch)
	for size := 0; ; {
		w.raw.canonicalize(r.series)
		size += rawclient.Bytes(r.series...)
		switch {
		case len(w.claims.touch(r.sources, r.newest)) > 0:
			r.done <- outcome{err: errUnclaimed}
		case len(b.requests) > 0 && (r.again || r.apart || size > rawclient.RequestBytes || b.contradicts(r)):
			w.intake.next <- r
			return b
		default:
			b.add(r)
		}
		if size >= rawclient.RequestBytes || b.again || r.apart && len(b.requests) > 0 {
			return b
		}
		select {
		case r = <-w.intake.queue:
		default:
			return b
		}
	}
}

// commit takes a batch through the log, the raw store and the sample store, and answers its requests.
// If the raw store does not decide at once they fail, and commit goes on until it has, or ctx ends.
func (w *writer) commit(ctx context.Context, b *batch) {
	if len(b.requests) == 0 {
		return
	}
	start := time.Now()
	spans := w.own.check(b, w.raw)
	if b.body = remotewrite.Encode(b.series); w.raw.repeats(b) {
		b.reply(nil)
		return
	}
	if err := w.vet(ctx, b); err != nil {
		b.reply(err)
		return
	}
	b.onlyOwn = len(b.spans) == 0
	for _, span := range spans {
		if !w.own.isResend(ctx, b, span) {
			b.spans = append(b.spans, span)
		}
	}
	reserving, cancel := w.intake.attempt(ctx, timeoutFor(b.weight()))
	err := w.raw.reserve(reserving, b)
	if cancel(); err == nil {
		err = w.open(b)
	}
	if err != nil {
		w.raw.release(ctx, b)
		b.reply(err)
		return
	}
	err = w.forward(ctx, b)
	if w.raw.release(ctx, b); err != nil {
		w.metrics.inDoubt.Inc()
		// Without this record, a restart takes the batch for one that may have been acknowledged.
		if b.unconfirmed = !b.again; b.unconfirmed {
			_ = w.log.append(record{Batch: b.number, Unconfirmed: true})
		}
		b.reply(fmt.Errorf("the raw store did not confirm the write; retry: %v", err)) //nolint:errorlint // its code would pass for a decision
		if w.settle(ctx, b) != nil {
			return
		}
	}
	w.apply(b)
	w.raw.committed(b)
	b.reply(b.failure)
	w.metrics.commitSeconds.Observe(time.Since(start).Seconds())
}

// open numbers a batch, issues its markers and syncs it to the log. From then on it is owed to the raw store.
func (w *writer) open(b *batch) error {
	w.batches++
	b.number = w.batches
	if b.body == nil {
		b.body = remotewrite.Encode(b.series)
	}
	err := w.logMarkers(b, record{Opens: true, Series: b.body})
	if err != nil {
		err = fmt.Errorf("the agent cannot write to its disk; free some space, and retry: %w", err)
		w.own.chores.Send()
	}
	w.intake.setDiskFailure(err)
	return err
}

// apply adds what the raw store kept to the sample store, and only then publishes the batch's position.
func (w *writer) apply(b *batch) {
	if err := w.log.append(record{Batch: b.number, Decides: true, Refusals: b.refusals, Unconfirmed: b.unconfirmed}); err != nil {
		w.logger.Warn("could not log the raw store's decision; a restart would forward the batch again", "err", err)
	}
	kept := without(b.series, b.refusals)
	if !b.again {
		w.metrics.stored.Add(float64(countSamples(kept)))
		w.own.store(kept)
	}
	w.raw.noteRefusals(b.refusals)
	w.claims.announced(b.sources, changedBy(b.markers))
	times, changes := clusters(kept), b.changes(w.wall.now())
	w.own.mu.Lock()
	defer w.own.mu.Unlock()
	if b.doubted {
		w.own.holdings.loseRefused(w.sourceLabels, b.series, b.refusals, w.raw.fences())
		w.own.chores.Send()
	}
	if b.again {
		w.own.arrivals.addResent(times, b.overtaken, b.markers)
	} else {
		w.own.arrivals.add(times, b.overtaken, b.markers)
	}
	w.own.sequence.publishOf(b.markers, changes)
	w.own.sequence.applied = max(w.own.sequence.applied, b.number)
}
