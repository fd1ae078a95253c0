package agent

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// An attempt gets attemptTimeout, and sampleTimeout more for each sample. Each retry gets longer.
	attemptTimeout = 3 * time.Second
	sampleTimeout  = 20 * time.Microsecond
	maxStretch     = 16
	// foreignTimeout is the least that an attempt on a foreign store gets, within a sender's usual 30 s. A batch given up
	// on there is read, written and read back again, and so is the sender's retry, which turns a slow store into a dead one.
	foreignTimeout = 20 * time.Second
	// Retries are at least minPause apart, and at most maxPause while no sender is waiting.
	minPause = 100 * time.Millisecond
	maxPause = 5 * time.Second
	// A foreign store serves a fleet, so a waiting sender hastens nothing there. Its retries come at random,
	// and slow down until they are as rare as the scrapes that they hold up.
	minForeignPause = time.Second
	maxForeignPause = 16 * time.Second
	// markerLife is how far from the clock a marker may be and still be sent again as it is.
	markerLife = int64(5 * time.Minute / time.Millisecond)
)

// nothing is the span of a marker that only moves the position on.
var nothing = pane.Span{From: 0, To: -1}

func timeoutFor(samples int) time.Duration {
	return attemptTimeout + time.Duration(samples)*sampleTimeout
}

// attempt bounds one try at the raw store.
func (a *Agent) attempt(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if a.opts.Foreign {
		timeout = max(timeout, foreignTimeout)
	}
	return context.WithTimeout(ctx, timeout)
}

// spread returns a time below d that differs from agent to agent, and from call to call.
func (a *Agent) spread(d time.Duration) time.Duration {
	return time.Duration(float64(d) * float64(crc32.ChecksumIEEE(fmt.Append(nil, a.opts.ID, time.Now().UnixNano()))) / (1 << 32))
}

// backOff returns the pause after so many failures in a row at a foreign store.
func (a *Agent) backOff(failures int) time.Duration {
	half := min(minForeignPause<<min(failures-1, 16), maxForeignPause) / 2
	return half + a.spread(half)
}

// persist calls attempt until it succeeds. Meanwhile writes fail, so no backlog grows. Only ctx makes it give up.
func (a *Agent) persist(ctx context.Context, samples int, attempt func(context.Context) error) error {
	var complained time.Time
	for failures, stretch, pause := 1, 1, minPause; ; failures, stretch, pause = failures+1, min(2*stretch, maxStretch), min(2*pause, maxPause) {
		limited, cancel := a.attempt(ctx, time.Duration(stretch)*timeoutFor(samples))
		err := attempt(limited)
		cancel()
		if err == nil {
			a.stall(nil)
			return nil
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if time.Since(complained) >= time.Minute {
			complained = time.Now()
			a.opts.Log.Warn("writes are refused until this succeeds", "err", err)
		}
		a.stall(fmt.Errorf("the agent takes no writes for now; retry: %w", err))
		if a.opts.Foreign {
			await.Sleep(ctx, a.backOff(failures))
		} else if await.Sleep(ctx, minPause) {
			await.SleepUnless(ctx, pause-minPause, a.waiting)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// stall records why the writer takes no batches, and fails the requests that are waiting. nil ends a stall.
func (a *Agent) stall(err error) {
	a.mu.Lock()
	a.stalled = err
	a.mu.Unlock()
	for err != nil {
		select {
		case r := <-a.queue:
			r.done <- outcome{err: err}
		default:
			return
		}
	}
}

// logMarkers issues markers for a batch, and syncs them to the log in r.
func (a *Agent) logMarkers(b *batch, r record) error {
	// A marker vouches for the state file twice over: a disk that knows it is not old, and its position
	// tells the next process that the member was alive. So doubts about claims reach the disk first.
	a.claims.touch(nil, 0)
	if err := a.claims.save(); err != nil {
		return err
	}
	spans := coarsen(pane.Set(b.spans...).Union(a.claims.found(b.sources)))
	if len(spans) == 0 && len(b.spans) > 0 {
		spans = pane.Spans{nothing}
	}
	a.mu.Lock()
	r.Batch, r.Markers = b.number, a.sequence.issue(a.member, spans, a.clock(b))
	a.mu.Unlock()
	if err := a.log.append(r); err != nil {
		return err
	}
	b.markers, b.latest = append(b.markers, r.Markers...), r.Markers
	return nil
}

// forward is the first attempt at a batch. If the store can take them together, the first marker travels with the samples.
func (a *Agent) forward(ctx context.Context, b *batch) (err error) {
	ctx, cancel := a.attempt(ctx, timeoutFor(countSamples(b.series)))
	defer cancel()
	if a.opts.Foreign {
		if err := a.send(ctx, b); err != nil {
			return err
		}
		return a.finish(ctx, b, b.latest)
	}
	var first *rawclient.Marker
	rest := b.latest
	if len(rest) > 0 {
		first, rest = &rest[0], rest[1:]
	}
	if raw, ok := a.opts.Raw.(*rawclient.Remote); ok {
		b.refusals, err = raw.WriteEncoded(ctx, b.series, b.body, first)
	} else {
		b.refusals, err = a.opts.Raw.Write(ctx, b.series, first)
	}
	if err != nil {
		return err
	}
	return a.finish(ctx, b, rest)
}

// send has the raw store decide on a batch's samples. It reads from a foreign store only if a conflict could be hiding there.
func (a *Agent) send(ctx context.Context, b *batch) (err error) {
	checked := a.isChecked(ctx, b)
	if raw, ok := a.opts.Raw.(*rawclient.Remote); ok && checked {
		b.refusals, err = raw.WriteChecked(ctx, b.series, b.body)
	} else {
		b.refusals, err = a.opts.Raw.Write(ctx, b.series, nil)
	}
	if err == nil && !checked {
		err = a.readBack(ctx, b)
	}
	b.stored = err == nil
	return err
}

// finish stores markers in order. It fails if the batch's claims have lapsed meanwhile, as they do in a long
// pause: readers may have stopped following the member, so those markers may have told nobody.
func (a *Agent) finish(ctx context.Context, b *batch, markers []rawclient.Marker) error {
	for i := range markers {
		if _, err := a.opts.Raw.Write(ctx, nil, &markers[i]); err != nil {
			return err
		}
	}
	if len(a.claims.touch(b.sources, b.newest)) > 0 {
		b.latest = nil
		return errUnclaimed
	}
	if len(b.latest) > 0 {
		a.claims.marked(a.wall.now(), b.newest)
	}
	return nil
}

// settle forwards a batch that is in doubt until the raw store decides on it, or ctx ends.
//
// It stores the samples, and then fresh markers. The first markers would not do: a reader may have seen
// them already, and this attempt may store a sample that the first was refused, such as one from the future.
func (a *Agent) settle(ctx context.Context, b *batch) error {
	a.stall(errors.New("the agent is waiting for the raw store to decide on an earlier write; retry"))
	b.latest = nil
	if a.opts.Foreign && !await.Sleep(ctx, a.backOff(1)) {
		return ctx.Err()
	}
	return a.persist(ctx, countSamples(b.series), func(ctx context.Context) (err error) {
		if len(a.claims.touch(b.sources, b.newest)) > 0 {
			// Another member may have written these sources meanwhile.
			b.stored, b.latest, b.unchecked = false, nil, b.sources
			if err := a.claim(ctx, b.sources, b.newest); err != nil {
				return err
			}
		}
		if !b.stored {
			if err := a.send(ctx, b); err != nil {
				return fmt.Errorf("writing to the raw store: %w", err)
			}
		}
		return a.markAgain(ctx, b)
	})
}

// markAgain stores markers for a batch whose samples the raw store has just taken.
// A store that then refuses a marker twice disagrees about the time, so the third try goes by the other clock.
func (a *Agent) markAgain(ctx context.Context, b *batch) (err error) {
	for try := range 3 {
		if try == 2 {
			a.clockAhead = !a.clockAhead
		}
		if clock := plan.Position(a.clock(b)); len(b.latest) == 0 || int64(max(b.latest[0].Position-clock, clock-b.latest[0].Position)) > markerLife {
			if err := a.withdraw(ctx, b); err != nil {
				return fmt.Errorf("reading markers from the raw store: %w", err)
			}
			if err := a.logMarkers(b, record{}); err != nil {
				return fmt.Errorf("logging a marker: %w", err)
			}
		}
		err = a.finish(ctx, b, b.latest)
		// A marker that timed out may still arrive, so its position must not be withdrawn.
		if err == nil || ctx.Err() != nil || errors.Is(err, errUnclaimed) || a.opts.Foreign && rawclient.Unavailable(err) {
			break
		}
	}
	return err
}

// clock returns the time to issue a batch's positions at. A raw store refuses markers from its future,
// so an agent whose clock seems to be ahead goes by the samples, which the store took.
func (a *Agent) clock(b *batch) int64 {
	if a.clockAhead {
		return min(a.wall.now(), b.newest)
	}
	return a.wall.now()
}

// withdraw takes back positions that were issued while the clock was far ahead, if the raw store never took
// them. A store that refuses markers from the future would otherwise block writes until that time came.
func (a *Agent) withdraw(ctx context.Context, b *batch) error {
	a.mu.Lock()
	s := a.sequence
	a.mu.Unlock()
	if s.issued <= max(s.published, plan.Position(a.clock(b)+markerLife)) {
		return nil
	}
	stored, err := a.opts.Raw.Markers(ctx, a.member, s.published)
	if err != nil {
		return err
	}
	newest := s.published
	if len(stored) > 0 {
		newest = stored[len(stored)-1].Position
	}
	b.markers = slices.DeleteFunc(b.markers, func(m rawclient.Marker) bool { return m.Position > newest })
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sequence.issued = newest
	return nil
}

// mark stores markers for spans, in a batch of their own. Only ctx makes it give up.
func (a *Agent) mark(ctx context.Context, spans ...pane.Span) error {
	b := &batch{spans: spans}
	if err := a.persist(ctx, 0, func(context.Context) error { return a.open(b) }); err != nil {
		return err
	}
	if a.forward(ctx, b) != nil {
		if err := a.settle(ctx, b); err != nil {
			return err
		}
	}
	a.apply(b)
	return nil
}
