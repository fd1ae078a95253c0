// Package await has the waits that a context can end. All are on channels, so none stops a simulation's clock.
package await

import (
	"context"
	"time"
)

// Sleep waits for d. It reports false if ctx has ended.
func Sleep(ctx context.Context, d time.Duration) bool { return SleepUnless(ctx, d, nil) }

// After is time.After for a duration that may have passed. Under testing/synctest, the race detector can crash on a timer that is due at once.
func After(d time.Duration) <-chan time.Time {
	if d > 0 {
		return time.After(d)
	}
	passed := make(chan time.Time)
	close(passed)
	return passed
}

// SleepUnless is a Sleep that wake cuts short.
func SleepUnless(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	if d <= 0 { // See After.
		return ctx.Err() == nil
	}
	select {
	case <-time.After(d):
	case <-wake:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Signal wakes one goroutine. Signals that it has not yet seen count as one.
type Signal chan struct{}

// NewSignal returns a signal that has not been sent.
func NewSignal() Signal { return make(Signal, 1) }

// Send never waits.
func (s Signal) Send() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Gate admits a number of holders at once. Unlike a mutex it may be held across I/O.
type Gate chan struct{}

// NewGate returns a gate for so many holders.
func NewGate(holders int) Gate { return make(Gate, holders) }

// Enter waits for a place, unless ctx ends first.
func (g Gate) Enter(ctx context.Context) error {
	select {
	case g <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// MustEnter waits for a place however long that takes.
func (g Gate) MustEnter() { g <- struct{}{} }

// Leave gives a place back.
func (g Gate) Leave() { <-g }
