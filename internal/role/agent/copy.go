package agent

import (
	"context"
	"slices"
	"sync"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// ownCopy is an agent's copy of its sources' samples, with what says how far it can be trusted.
// The writer adds to it, the keeper refills and trims it, and panes are evaluated from it.
type ownCopy struct {
	// local is set before recovery, and never changes.
	local *local
	// chores wakes the keeper.
	chores await.Signal

	mu       sync.Mutex
	sequence sequence
	holdings holdings
	arrivals arrivals
	witness  witness
	// unsynced is about how many samples were added since the last checkpoint.
	unsynced int
}

// check takes out the samples that conflict with held ones, and notes the sources for which it cannot tell.
// It also takes out those that the raw store must not get, and returns the times of the samples that are left.
func (o *ownCopy) check(b *batch, raw upstream) pane.Spans {
	// The holdings come first: a refill that ends after the check has not informed it.
	spans := clusters(b.series)
	o.mu.Lock()
	for _, source := range b.sources {
		if o.holdings.touch(source); !o.holdings.has(source, spans...) {
			b.unchecked = append(b.unchecked, source)
		}
	}
	b.epochs = o.holdings.epochs(b.sources, spans)
	o.mu.Unlock()
	var conflicts []rawclient.Refusal
	err := o.local.use(func(store Samples) (err error) {
		if !b.again { // Those are its own samples, though they may have been made canonical since.
			conflicts, err = store.Check(b.series)
		}
		return err
	})
	if err != nil {
		conflicts, b.unchecked = nil, b.sources
	}
	conflicts = append(conflicts, raw.screen(b, conflicts)...)
	if b.drop(conflicts); len(conflicts) > 0 {
		return clusters(b.series)
	}
	return spans
}

// overtaken covers those of a batch's samples since a time that are older than a held one of their series.
func (o *ownCopy) overtaken(b *batch, since int64) pane.Spans {
	var span pane.Span
	err := o.local.use(func(store Samples) (err error) {
		span, err = store.Overtaken(b.series, since)
		return err
	})
	if err != nil {
		return clusters(b.series)
	}
	return pane.Set(span)
}

// isResend reports whether all the batch's samples of a span were marked before, and so need no marker now.
// That the sample store has them is not enough: a refill also copies batches that never got their marker.
func (o *ownCopy) isResend(ctx context.Context, b *batch, span pane.Span) bool {
	if span.From > o.holdings.wall.now()-oldAge {
		return false
	}
	o.mu.Lock()
	unsure := slices.ContainsFunc(b.sources, func(source plan.Source) bool {
		return !o.holdings.has(source, span) || len(o.holdings.Sources[source].Copied.Intersect(pane.Set(span))) > 0
	})
	o.mu.Unlock()
	if unsure {
		return false
	}
	sent := occupied(within(b.series, span))
	// For a load of new history, the first series settles it.
	for _, some := range [][]rawclient.Series{sent[:1], sent[1:]} {
		var held []rawclient.Held
		err := o.local.use(func(store Samples) (err error) {
			held, err = rawclient.Compare(ctx, store, some, span, false)
			return err
		})
		if err != nil || slices.ContainsFunc(held, func(h rawclient.Held) bool { return len(h.Absent) > 0 }) {
			return false
		}
	}
	return true
}

// store adds samples that the raw store holds. If it cannot, their times are refilled later.
func (o *ownCopy) store(series []rawclient.Series) {
	n := countSamples(series)
	if n == 0 {
		return
	}
	err := o.local.use(func(store Samples) error { return store.Add(occupied(series)) })
	o.mu.Lock()
	defer o.mu.Unlock()
	if err != nil {
		o.holdings.lose(clusters(series))
		o.holdings.lack(clusters(series))
	}
	if o.unsynced += n; err != nil || o.unsynced >= checkpointSamples {
		o.chores.Send()
	}
}
