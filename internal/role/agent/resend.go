package agent

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// resendBytes is the size of the batches that are sent again.
const resendBytes = 1 << 20

var errNoRoom = errors.New("the raw store cannot take some series yet")

// rest is what is left of a resend, and which losses it was for.
type rest struct {
	// starts has, by ring, when the first of the lost writes arrived. notices are the resender's at that time.
	starts  map[int]int64
	notices map[noticeID]bool
	// series are the hashes of those that the store cannot take yet.
	series map[uint64]bool
	// refused has the rings that would not take a sample back, or could not be sent one.
	refused map[int]bool
}

// covers reports whether nothing has been lost since. A start moves a little with the clocks.
func (r rest) covers(starts map[int]int64, notices map[noticeID]bool) bool {
	return len(r.series) > 0 && maps.Equal(r.notices, notices) && maps.EqualFunc(r.starts, starts, func(a, b int64) bool { return b > a-oldAge })
}

// sourcesSince returns those that the agent may have written in a loss that begins at a time.
func (r *resender) sourcesSince(arrived int64) []plan.Source {
	r.claims.mu.Lock()
	defer r.claims.mu.Unlock()
	return r.claims.where(func(_ plan.Source, cl claim) bool {
		return cl.Status != released || cl.Released >= arrived-r.exposure.late.Milliseconds()
	})
}

// hasRivals reports whether another agent may have written one of the sources that this one takes for its own. It has then
// judged the order of samples by its own copy, and any of them may have reached the store behind the other's.
func (r *resender) hasRivals(ctx context.Context, arrived int64) bool {
	written := r.sourcesSince(arrived)
	request := controlapi.OwnsRequest{Member: r.member}
	r.mu.Lock()
	for _, source := range written {
		if held, ok := r.holdings.Sources[source]; ok { // any other is read back, which shows the true order
			request.Epochs = append(request.Epochs, controlapi.Epoch{Source: source, Number: held.Epoch})
		}
	}
	r.mu.Unlock()
	if r.opts.Owns == nil || len(request.Epochs) == 0 {
		return false
	}
	for failures := 1; failures <= 3; failures++ {
		limited, cancel := context.WithTimeout(ctx, enrolTimeout)
		owns, err := r.opts.Owns(limited, request)
		if cancel(); err == nil {
			return !owns
		}
		r.pause(ctx, failures, nil)
	}
	return true
}

// resend sends a ring the samples that arrived in some spans. They go the way of any write, with claims and new markers:
// a source may have moved to another agent meanwhile, and readers may have read the store while it lacked them.
// With allLate, any sample may have been a late one. Unless only is empty, it sends just the series with those hashes.
func (r *resender) resend(ctx context.Context, ring int, arrived pane.Spans, allLate bool, only map[uint64]bool) error {
	var times pane.Spans
	r.mu.Lock()
	for _, span := range arrived {
		if times = times.Union(r.arrivals.times(span, r.exposure.late)); allLate {
			times = times.Union(pane.Set(liveAt(pane.Span{From: span.From - r.exposure.late.Milliseconds(), To: span.To})))
		}
	}
	owed := r.holdings.resendable()[0].From // Older samples that were live are sent only because a plan has kept them.
	if late := since(r.arrivals.Late, arrived[0].From-r.exposure.late.Milliseconds()); len(late) > 0 {
		owed = min(owed, late[0].From)
	}
	r.mu.Unlock()
	sources := r.sourcesSince(arrived[0].From)

	var marks pane.Spans
	sent := 0
	out := portions{most: resendBytes, take: func(series []rawclient.Series) error {
		sent += countSamples(series)
		return r.insist(ctx, func(ctx context.Context) error { return r.sendAgain(ctx, ring, series, owed) })
	}}
	elsewhere := portions{most: resendBytes, take: func([]rawclient.Series) error { return nil }}
	collect := func(span pane.Span, series storage.Series) error {
		to := &out
		if rawclient.RingOf(r.opts.Raw, rawclient.Origin(series.Labels())) != ring || len(only) > 0 && !only[series.Labels().Hash()] {
			to = &elsewhere
		}
		parts := pane.Set(span)
		if to == &out && r.opts.Foreign {
			parts = sendable(series.Iterator(nil), span)
			r.rest.refused[ring] = r.rest.refused[ring] || !slices.Equal(parts, pane.Set(span))
		}
		for _, part := range parts {
			times, err := to.add(series, part)
			if marks = coarsen(marks.Union(times)); err != nil {
				return err
			}
		}
		return nil
	}
	for _, span := range slices.Backward(times) {
		for some := range slices.Chunk(sources, refillSources) {
			err := r.local.use(func(store Samples) error {
				hints := storage.SelectHints{Start: span.From, End: span.To}
				if r.opts.Foreign {
					hints = wholeBlocks(span)
				}
				return scan(ctx, store, evaluate.Select(r.sourceLabels, some), hints, func(s storage.Series) error { return collect(span, s) })
			})
			if err == nil {
				err = out.flush()
			}
			if err != nil {
				return fmt.Errorf("reading the samples to send again: %w", err)
			}
		}
	}
	if sent > 0 {
		r.metrics.replays.Inc()
		r.opts.Log.Warn("the raw store may have lost writes that it acknowledged, and has been sent them again", "samples", sent)
	}
	if rawclient.RingOf(r.opts.Raw, r.member) != ring || len(only) > 0 {
		return nil
	}
	// The markers of samples in other rings are gone too, and a stand-in would not learn of those writes.
	return r.mark(ctx, marks)
}

// mark has the writer store markers for some times, or for none.
func (r *resender) mark(ctx context.Context, times pane.Spans) error {
	return r.insist(ctx, func(ctx context.Context) error {
		_, err := r.submit(ctx, &request{mark: append(slices.Clone(times), nothing)})
		return err
	})
}

// sendAgain sends one batch. A sample from the time owed on that the ring refuses makes the receipt short.
func (r *resender) sendAgain(ctx context.Context, ring int, series []rawclient.Series, owed int64) error {
	all := countSamples(series)
	series, err := r.spareMixed(ctx, series)
	if err != nil {
		return err
	}
	// What a read shows may be on one replica alone.
	if r.rest.refused[ring] = r.rest.refused[ring] || countSamples(series) < all; len(series) == 0 {
		return nil
	}
	again := &request{series: series, again: true}
	again.sources, again.newest = describe(r.sourceLabels, series)
	if err := r.claim(ctx, again.sources, again.newest); err != nil {
		return err
	}
	refusals, err := r.submit(ctx, again)
	if n := len(series) / 2; wire.Is(err, wire.TooLarge) && n > 0 {
		return errors.Join(r.sendAgain(ctx, ring, series[:n], owed), r.sendAgain(ctx, ring, series[n:], owed))
	} else if err != nil {
		return err
	}
	for _, refusal := range refusals {
		switch {
		case refusal.MayLast():
			r.rest.series[series[refusal.Series].Labels.Hash()] = true
		case refusal.ForNow:
			return fmt.Errorf("the raw store cannot take them yet: %s", refusal.Cause)
		case slices.Max(refusal.Times) >= owed && !r.rest.refused[ring]:
			r.rest.refused[ring] = true
			r.opts.Log.Error("the raw store refuses samples that it had acknowledged, and may have lost", "cause", refusal.Cause)
		}
	}
	r.metrics.resent.Add(float64(countSamples(without(series, refusals))))
	return nil
}

// spareMixed cuts each series whose floats and histograms are interleaved down to the samples that a foreign store does not show.
// Cortex 1.21 can corrupt such a series if it gets its samples late and repeatedly, and then fails to compact. Only an earlier release took them.
func (r *resender) spareMixed(ctx context.Context, all []rawclient.Series) ([]rawclient.Series, error) {
	isMixed := func(s rawclient.Series) bool {
		return r.opts.Foreign && samples.NoTypes().With(s.Samples...).Interleaved()
	}
	mixed := slices.DeleteFunc(slices.Clone(all), func(s rawclient.Series) bool { return !isMixed(s) })
	if len(mixed) == 0 {
		return all, nil
	}
	ctx, cancel := r.attempt(ctx, attemptTimeout)
	defer cancel()
	held, err := rawclient.CompareAfar(ctx, r.opts.Raw, mixed, rawclient.Hull(mixed), false)
	if err != nil {
		return nil, err
	}
	for i, h := range held {
		mixed[i].Samples = h.Absent
	}
	return append(slices.DeleteFunc(slices.Clone(all), isMixed), occupied(mixed)...), nil
}

// insist calls attempt until it succeeds or ctx ends, since no sender will try again. Unlike persist, it holds up no other write.
func (r *resender) insist(ctx context.Context, attempt func(context.Context) error) error {
	var complained time.Time
	for failures := 1; ; failures++ {
		err := attempt(ctx)
		if err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		if time.Since(complained) >= time.Minute {
			complained = time.Now()
			r.opts.Log.Warn("could not send lost writes to the raw store again, and will keep trying", "err", err)
		}
		r.pause(ctx, failures, nil)
	}
}
