// Package storewatch tells a raw store that is frozen from one that is only busy.
package storewatch

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"golang.org/x/sync/singleflight"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// A frozen raw store and a heavy query look alike: nothing arrives. So a request that has been waiting
// asks the store something trivial now and then, and gives up if even that goes unanswered.
const (
	ProbeEvery   = 2 * time.Second
	ProbeTimeout = 7 * time.Second
	// silenceLasts is how long an unanswered probe is held against the store, unless a later one is answered.
	silenceLasts = 15 * time.Second
	// probeAgain is how often a silent store is probed while requests wait for it.
	probeAgain = ProbeEvery / 2
)

// ErrSilent is why a request that waited on the store was given up.
// Watcher.Silence returns an error that matches it, and says how long the silence has lasted.
var ErrSilent error = silence(ProbeTimeout)

// silence is how long the store is known not to have answered.
type silence time.Duration

func (s silence) Error() string {
	return fmt.Sprintf("the raw store has not answered for %s or more; check that it is up, and try again", time.Duration(s))
}

func (silence) Is(target error) bool { return target == ErrSilent }

// Probe selects nothing.
var Probe = labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "terrace_no_such_metric")

// Watcher shares one probe among all the requests that wait on a store.
type Watcher struct {
	Store storage.Queryable
	// Slack, if set, returns how much longer a probe may take because the store's bucket is slow.
	Slack func() time.Duration

	probes singleflight.Group
	// failed is when the last probe ended, if it went unanswered.
	failed atomic.Pointer[time.Time]
	// silentSince is when the first of the probes began that have gone unanswered in a row.
	silentSince atomic.Pointer[time.Time]
	// returned is when a probe was last answered after a silence.
	returned atomic.Pointer[time.Time]
	// sent is when the oldest probe that is under way began, if one is.
	sent atomic.Pointer[time.Time]
	// newest is when the last probe began, and answered when one last ended well.
	newest, answered atomic.Pointer[time.Time]
}

// Unanswered returns how long the probe that is under way has waited, or 0 if there is none.
func (w *Watcher) Unanswered() time.Duration {
	sent := w.sent.Load()
	if sent == nil {
		return 0
	}
	return time.Since(*sent)
}

// Silent reports whether the last probe went unanswered, and lately.
func (w *Watcher) Silent() bool {
	at := w.failed.Load()
	return at != nil && time.Since(*at) < silenceLasts
}

// Returned returns when the store's last silence ended, or the zero time if none has.
func (w *Watcher) Returned() time.Time {
	if at := w.returned.Load(); at != nil {
		return *at
	}
	return time.Time{}
}

// Silence returns ErrSilent, with the length of the present silence.
func (w *Watcher) Silence() error {
	since := w.silentSince.Load()
	if since == nil || !w.Silent() {
		return ErrSilent
	}
	return silence(max(time.Since(*since).Truncate(time.Second), ProbeTimeout))
}

// WhileAnswering makes a call to the store, and gives it up with Silence if the store is found silent meanwhile.
func (w *Watcher) WhileAnswering(ctx context.Context, call func(context.Context) error) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	defer w.Watch(ctx, func() { end(w.Silence()) })()
	err := call(ctx)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, ErrSilent) {
		return cause
	}
	return err
}

// Watch calls silent each time that it finds the store so, until ctx ends. Most requests end, and call stop,
// before that takes a goroutine.
//
// A store that is known to be silent has only ProbeEvery to show otherwise. Requests still get that long, since
// they may need none but the logs that answer.
func (w *Watcher) Watch(ctx context.Context, silent func()) (stop func() bool) {
	wait := ProbeEvery
	if w.Silent() {
		wait = 0
	}
	return time.AfterFunc(wait, func() {
		for ; ctx.Err() == nil; await.Sleep(ctx, ProbeEvery) {
			if w.findsSilent(ctx) {
				silent()
			}
		}
	}).Stop
}

// findsSilent reports false if ctx ends first.
func (w *Watcher) findsSilent(ctx context.Context) bool {
	began := time.Now()
	var again <-chan time.Time
	if w.Silent() {
		again = time.Tick(probeAgain)
	}
	for {
		select {
		case probe := <-w.sharedProbe(ctx):
			return probe.Err != nil
		case <-again:
			if !w.Silent() {
				return false
			}
			if time.Since(began) >= ProbeEvery {
				return true
			}
		case <-ctx.Done():
			return false
		}
	}
}

// Check brings Silent up to date. It returns early if ctx ends.
func (w *Watcher) Check(ctx context.Context) {
	select {
	case <-w.sharedProbe(ctx):
	case <-ctx.Done():
	}
}

// sharedProbe returns the outcome of the probe that is under way, or else of a new one.
// One that went out during an outage may hang after its end, so it is shared only for a moment.
func (w *Watcher) sharedProbe(ctx context.Context) <-chan singleflight.Result {
	newest := w.newest.Load()
	if w.Silent() && newest != nil && time.Since(*newest) >= probeAgain && w.newest.CompareAndSwap(newest, nil) {
		w.probes.Forget("")
	}
	return w.probes.DoChan("", func() (any, error) {
		began := new(time.Now())
		w.newest.Store(began)
		w.sent.CompareAndSwap(nil, began)
		defer w.sent.CompareAndSwap(began, nil)
		return nil, w.note(*began, w.probe(context.WithoutCancel(ctx)))
	})
}

// note takes in the outcome of a probe. Its silence counts for nothing if another was answered meanwhile.
func (w *Watcher) note(began time.Time, unanswered error) error {
	if unanswered == nil {
		if w.Silent() {
			w.returned.Store(new(time.Now()))
		}
		w.answered.Store(new(time.Now()))
		w.failed.Store(nil)
		w.sent.Store(nil)
		w.probes.Forget("") // No later request must wait for a probe whose silence would count for nothing.
		return nil
	}
	if answered := w.answered.Load(); answered != nil && answered.After(began) {
		return nil
	}
	if !w.Silent() {
		w.silentSince.Store(&began)
	}
	w.failed.Store(new(time.Now()))
	return unanswered
}

// probe fails only for silence. A store that returns errors returns them to the requests too.
// It is urgent, so that it does not queue behind the reads that make the store busy.
func (w *Watcher) probe(ctx context.Context) error {
	timeout := ProbeTimeout
	if w.Slack != nil {
		timeout += w.Slack()
	}
	ctx, cancel := context.WithTimeout(schedule.With(ctx, schedule.Urgent), timeout)
	defer cancel()
	// Across a broken link the probe's own connection times out first, while the requests wait on older ones.
	err := SelectNothing(ctx, w.Store)
	if timedOut, ok := errors.AsType[net.Error](err); ok && timedOut.Timeout() {
		return timedOut
	}
	return ctx.Err()
}

// SelectNothing makes the cheapest read of a store.
func SelectNothing(ctx context.Context, store storage.Queryable) error {
	now := time.Now().UnixMilli()
	q, err := store.Querier(now, now)
	if err != nil {
		return err
	}
	defer q.Close()
	set := q.Select(ctx, false, &storage.SelectHints{Start: now, End: now}, Probe)
	set.Next()
	return set.Err()
}
