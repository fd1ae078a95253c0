package agent

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// stallWait is how long a write waits for a writer that is stalled.
	stallWait = 2 * time.Second
	// groupSamples is the size at which a batch stops taking in more requests.
	groupSamples = 200_000
)

var errUnclaimed = errors.New("the agent must confirm its claims at the controller; retry")

// dropSignOfZero turns -0 into 0, as Cortex does on the way to its ingesters. Otherwise the agent's copy would
// differ from the store's, and the read-back would refuse the sample. It replaces samples, and does not edit them.
func dropSignOfZero(series []rawclient.Series) {
	negative := func(s rawclient.Sample) bool { return s.F == 0 && math.Signbit(s.F) }
	for i, s := range series {
		if slices.ContainsFunc(s.Samples, negative) {
			series[i].Samples = slices.Clone(s.Samples)
			for j, sample := range s.Samples {
				if negative(sample) {
					series[i].Samples[j].F = 0
				}
			}
		}
	}
}

// submit hands a request to the writer and waits for its outcome.
func (a *Agent) submit(ctx context.Context, r *request) ([]rawclient.Refusal, error) {
	if a.opts.Foreign {
		dropSignOfZero(r.series)
	}
	r.done = make(chan outcome, 1)
	a.waiting.Send()
	patience := time.NewTicker(stallWait)
	defer patience.Stop()
	for queue := a.queue; ; {
		select {
		case queue <- r:
			queue = nil
			patience.Stop()
		case out := <-r.done:
			return out.refusals, out.err
		case <-patience.C:
			a.mu.Lock()
			err := a.stalled
			a.mu.Unlock()
			if err != nil {
				return nil, err
			}
		case <-a.stopped:
			return nil, errStopped
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (a *Agent) runWriter(ctx context.Context) {
	audits := auditClock{agent: a}
	defer audits.stop()
	audits.start(ctx)
	for ctx.Err() == nil {
		select {
		case r := <-a.queue:
			a.commit(ctx, a.gather(r))
		case due := <-audits.due:
			audits.ring(ctx, due)
		case <-a.ahead:
			a.catchUp(ctx)
		case <-ctx.Done():
		}
	}
}

// gather makes a batch of a request and those that are waiting behind it.
func (a *Agent) gather(r *request) *batch {
	b := new(batch)
	for size := 0; ; {
		if len(a.claims.touch(r.sources, r.newest)) > 0 {
			r.done <- outcome{err: errUnclaimed}
		} else {
			b.add(r)
		}
		if size += countSamples(r.series); size >= groupSamples {
			return b
		}
		select {
		case r = <-a.queue:
		default:
			return b
		}
	}
}

// commit takes a batch through the log, the raw store and the sample store, and answers its requests.
// If the raw store does not decide at once they fail, and commit goes on until it has, or ctx ends.
func (a *Agent) commit(ctx context.Context, b *batch) {
	if len(b.requests) == 0 {
		return
	}
	start := time.Now()
	spans := a.check(b)
	if b.body = remotewrite.Encode(b.series); a.last.covers(b) {
		b.reply(nil)
		return
	}
	for _, span := range spans {
		if !a.isResend(ctx, b, span) {
			b.spans = append(b.spans, span)
		}
	}
	if err := a.open(b); err != nil {
		b.reply(err)
		return
	}
	if err := a.forward(ctx, b); err != nil {
		a.metrics.inDoubt.Inc()
		b.reply(fmt.Errorf("the raw store did not confirm the write; retry: %w", err))
		if a.settle(ctx, b) != nil {
			return
		}
	}
	a.apply(b)
	if a.opts.Foreign {
		a.last = receiptFor(b)
	}
	b.reply(nil)
	a.metrics.commitSeconds.Observe(time.Since(start).Seconds())
}

// check takes out the samples that conflict with held ones, and notes the sources for which it cannot tell.
// It returns the times of the samples that are left.
func (a *Agent) check(b *batch) pane.Spans {
	// The holdings come first: a refill that ends after the check has not informed it.
	spans := clusters(b.series)
	a.mu.Lock()
	for _, source := range b.sources {
		if a.holdings.touch(source); !a.holdings.has(source, spans...) {
			b.unchecked = append(b.unchecked, source)
		}
	}
	if a.opts.Foreign {
		b.epochs = a.holdings.epochs(b.sources, spans)
	}
	a.mu.Unlock()
	var conflicts []rawclient.Refusal
	err := a.local.use(func(store Samples) (err error) {
		conflicts, err = store.Check(b.series)
		return err
	})
	if err != nil {
		conflicts, b.unchecked = nil, b.sources
	}
	if b.drop(conflicts); len(conflicts) > 0 {
		return clusters(b.series)
	}
	return spans
}

// open numbers a batch, issues its markers and syncs it to the log. From then on it is owed to the raw store.
func (a *Agent) open(b *batch) error {
	a.batches++
	b.number = a.batches
	if b.body == nil {
		b.body = remotewrite.Encode(b.series)
	}
	err := a.logMarkers(b, record{Opens: true, Series: b.body})
	if err != nil {
		err = fmt.Errorf("the agent cannot write to its disk; free some space, and retry: %w", err)
		a.chores.Send()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.diskFailure = err
	return err
}

// apply adds what the raw store kept to the sample store, and only then publishes the batch's position.
func (a *Agent) apply(b *batch) {
	if err := a.log.append(record{Batch: b.number, Decides: true, Refusals: b.refusals}); err != nil {
		a.opts.Log.Warn("could not log the raw store's decision; a restart would forward the batch again", "err", err)
	}
	kept := without(b.series, b.refusals)
	a.metrics.stored.Add(float64(countSamples(kept)))
	a.store(kept)
	a.noteRefusals(b.refusals)
	a.claims.announced(b.sources, changedBy(b.markers))
	a.expect(b.number, b.latest)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sequence.publish(b.markers)
	a.sequence.applied = max(a.sequence.applied, b.number)
}

// store adds samples that the raw store holds. If it cannot, their times are refilled later.
func (a *Agent) store(series []rawclient.Series) {
	n := countSamples(series)
	if n == 0 {
		return
	}
	err := a.local.use(func(store Samples) error { return store.Add(occupied(series)) })
	a.mu.Lock()
	defer a.mu.Unlock()
	if err != nil {
		a.holdings.lose(clusters(series))
	}
	if a.unsynced += n; err != nil || a.unsynced >= checkpointSamples {
		a.chores.Send()
	}
}
