package agent

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// noticeAge is how far back an agent looks for notices. The controller repeats them far more often,
	// and the rest is for clocks that differ.
	noticeAge = int64(15 * time.Minute / time.Millisecond)
	// firstLook is how soon an agent looks again after trouble with the raw store. Each later look takes twice as long.
	firstLook = 2 * time.Second
	// resendBytes is the size of the batches that are sent again.
	resendBytes = 1 << 20
)

// resender sends the raw store again, from the agent's own samples, the writes that it may have lost.
//
// It learns of a loss in two ways, from one read. The controller watches the store, and writes a notice: that covers an
// agent that was idle or paused, or whose markers survived on another machine. And a marker of its own may be missing:
// that covers a loss too short for the controller to see, or one at a time when no controller ran.
//
// It does not ask what the store still has. A sample that one replica of three has kept shows in some reads and not in others.
type resender struct {
	*Agent
	exposure exposure
	// confirmed has the notices for which the store has a receipt.
	confirmed map[noticeID]bool
}

type noticeID struct {
	ring int
	end  int64
}

func idOf(n rawclient.Notice) noticeID { return noticeID{n.Ring, n.Arrived.To} }

func (r *resender) run(ctx context.Context) {
	for pause := r.exposure.lookEvery; ; pause = min(2*pause, r.exposure.lookEvery) {
		mended, err := r.look(ctx)
		if mended {
			pause = firstLook // the machines of a ring come back one by one, each with a notice
		} else if err != nil && ctx.Err() == nil {
			r.opts.Log.Debug("could not check the raw store for lost writes", "err", err)
		}
		// Agents that an outage has brought into step must not stay so.
		wait, began := pause-r.spread(pause/4), time.Now()
		if await.SleepUnless(ctx, wait, r.resumed) && time.Since(began) < wait {
			pause = firstLook
			await.Sleep(ctx, r.spread(firstLook))
		}
		if ctx.Err() != nil {
			return
		}
	}
}

// look mends whatever the store is now known to have lost, and reports whether there was anything.
func (r *resender) look(ctx context.Context) (mended bool, err error) {
	r.mu.Lock()
	r.arrivals.forget(plan.Position(r.wall.now() - accepted)) // the store may have expired those
	expected := slices.Clone(r.arrivals.Expected)
	r.mu.Unlock()
	// The store has taken the agent's markers, so they tell its time better than a clock that may be far ahead.
	after := plan.Position(r.wall.now() - noticeAge)
	if len(expected) > 0 {
		after = min(after, expected[0]-plan.Position(noticeAge))
	}
	limited, cancel := r.attempt(ctx, attemptTimeout)
	defer cancel()
	held, notices, err := rawclient.ReadNotices(limited, r.opts.Raw, r.member, after)
	if err != nil {
		return false, err
	}
	if notices, err = r.unconfirmed(limited, notices); err != nil {
		return false, err
	}
	lost := map[int]pane.Spans{} // by ring, when the writes arrived
	for _, n := range notices {
		// The notice is by the controller's clock, and was given a short while ago by that clock.
		skew := r.wall.now() - int64(n.Position)
		lost[n.Ring] = lost[n.Ring].Union(pane.Set(pane.Span{From: n.Arrived.From + min(skew, 0), To: n.Arrived.To + max(skew, 0)}))
	}
	missing := slices.IndexFunc(expected, func(p plan.Position) bool { return !rawclient.HasMarker(held, p) })
	if missing >= 0 {
		arrived, err := r.lostWith(limited, expected[missing])
		if err != nil {
			return false, err
		}
		ring := rawclient.RingOf(r.opts.Raw, r.member)
		lost[ring] = lost[ring].Union(pane.Set(arrived))
	}
	if len(lost) > 0 {
		// The store may have taken the samples of the batch under way, and lost them. They reach the agent's copy only when
		// that batch ends, and a request that waits its turn behind it shows that it has.
		if err := r.mark(ctx, nil); err != nil {
			return false, err
		}
	}
	for _, ring := range slices.Sorted(maps.Keys(lost)) {
		if err := r.resend(ctx, ring, lost[ring]); err != nil {
			return false, err
		}
	}
	if len(expected) > 0 {
		settled := expected[len(expected)-1] - plan.Position(r.exposure.any.Milliseconds())
		if missing >= 0 {
			settled = expected[len(expected)-1] + 1 // the markers of what was just sent stand for them
		}
		r.mu.Lock()
		r.arrivals.forget(settled)
		r.mu.Unlock()
	}
	for _, n := range notices {
		if err := r.insist(ctx, func(ctx context.Context) error {
			ctx, cancel := r.attempt(ctx, attemptTimeout)
			defer cancel()
			return n.Confirm(ctx, r.opts.Raw, r.member)
		}); err != nil {
			return false, err
		}
		r.confirmed[idOf(n)] = true
	}
	return len(lost) > 0, nil
}

// unconfirmed returns the notices that still call for work.
func (r *resender) unconfirmed(ctx context.Context, notices []rawclient.Notice) (open []rawclient.Notice, _ error) {
	if !slices.ContainsFunc(notices, func(n rawclient.Notice) bool { return !r.confirmed[idOf(n)] }) {
		return nil, nil
	}
	// A new loss may have taken the receipts for earlier ones, and what was sent before those receipts.
	clear(r.confirmed)
	for _, n := range notices {
		confirmed, err := n.Confirmed(ctx, r.opts.Raw, r.member)
		if err != nil {
			return nil, err
		}
		if r.confirmed[idOf(n)] = confirmed; !confirmed {
			open = append(open, n)
		}
	}
	return open, nil
}

// lostWith returns when the writes arrived that may have been lost with a marker: since the last one before it that is left.
func (r *resender) lostWith(ctx context.Context, missing plan.Position) (pane.Span, error) {
	r.mu.Lock()
	arrived := pane.Span{From: r.holdings.wanted().From, To: max(r.wall.now(), int64(r.sequence.issued))}
	r.mu.Unlock()
	for _, from := range []int64{int64(missing) - noticeAge, arrived.From} { // the long read is seldom needed
		markers, err := r.opts.Raw.Markers(ctx, r.member, plan.Position(from))
		if err != nil {
			return arrived, err
		}
		if i, _ := slices.BinarySearchFunc(markers, rawclient.Marker{Position: missing}, byPosition); i > 0 {
			arrived.From = int64(markers[i-1].Position) - r.exposure.any.Milliseconds()
			break
		}
	}
	return arrived, nil
}

// resend sends a ring the samples that arrived in some spans. They go the way of any write, with claims and new markers:
// a source may have moved to another agent meanwhile, and readers may have read the store while it lacked them.
func (r *resender) resend(ctx context.Context, ring int, arrived pane.Spans) error {
	var times pane.Spans
	r.mu.Lock()
	for _, span := range arrived {
		times = times.Union(r.arrivals.times(span, r.exposure.late))
	}
	r.mu.Unlock()
	r.claims.mu.Lock()
	sources := r.claims.where(func(_ plan.Source, cl claim) bool {
		return cl.Status != released || cl.Released >= arrived[0].From-r.exposure.late.Milliseconds()
	})
	r.claims.mu.Unlock()

	var marks pane.Spans
	sent := 0
	out := portions{most: resendBytes, take: func(series []rawclient.Series) error {
		sent += countSamples(series)
		return r.insist(ctx, func(ctx context.Context) error { return r.sendAgain(ctx, series) })
	}}
	elsewhere := portions{most: resendBytes, take: func([]rawclient.Series) error { return nil }}
	collect := func(span pane.Span, series storage.Series) error {
		to := &out
		if rawclient.RingOf(r.opts.Raw, rawclient.Origin(series.Labels())) != ring {
			to = &elsewhere
		}
		times, err := to.add(series, span)
		marks = coarsen(marks.Union(times))
		return err
	}
	for _, span := range slices.Backward(times) {
		for some := range slices.Chunk(sources, refillSources) {
			err := r.local.use(func(store Samples) error {
				hints := storage.SelectHints{Start: span.From, End: span.To}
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
	if rawclient.RingOf(r.opts.Raw, r.member) != ring {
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

func (r *resender) sendAgain(ctx context.Context, series []rawclient.Series) error {
	series, err := r.spareMixed(ctx, series)
	if err != nil || len(series) == 0 {
		return err
	}
	again := &request{series: series, again: true}
	again.sources, again.newest = describe(r.sourceLabels, series)
	if err := r.claim(ctx, again.sources, again.newest); err != nil {
		return err
	}
	refusals, err := r.submit(ctx, again)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(refusals, func(r rawclient.Refusal) bool { return r.ForNow }); i >= 0 {
		return fmt.Errorf("the raw store has no room for them: %s", refusals[i].Cause)
	}
	if len(refusals) > 0 {
		r.opts.Log.Error("the raw store refuses samples that it had acknowledged, and may have lost", "series", len(refusals), "cause", refusals[0].Cause)
	}
	r.metrics.resent.Add(float64(countSamples(without(series, refusals))))
	return nil
}

// spareMixed cuts each series that has both floats and histograms down to the samples that the store does not show.
// Cortex 1.21 can corrupt such a series if it gets its samples late and repeatedly, and then fails to compact.
func (r *resender) spareMixed(ctx context.Context, all []rawclient.Series) ([]rawclient.Series, error) {
	isMixed := func(s rawclient.Series) bool {
		return slices.ContainsFunc(s.Samples, func(s rawclient.Sample) bool { return s.H == nil && !s.Stale() }) &&
			slices.ContainsFunc(s.Samples, func(s rawclient.Sample) bool { return s.H != nil && !s.Stale() })
	}
	mixed := slices.DeleteFunc(slices.Clone(all), func(s rawclient.Series) bool { return !isMixed(s) })
	if len(mixed) == 0 {
		return all, nil
	}
	ctx, cancel := r.attempt(ctx, attemptTimeout)
	defer cancel()
	held, err := rawclient.Compare(ctx, r.opts.Raw, mixed, rawclient.Hull(mixed), false)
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
