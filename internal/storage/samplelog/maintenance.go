package samplelog

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

const (
	// rollUpBytes is the size of records at which they are rolled up sooner, however much memory there is.
	rollUpBytes = 256 << 20
	// maxUnsavedBytes is the size at which writes wait for a roll-up. It bounds a replay, and the size of a segment.
	maxUnsavedBytes = 2 * rollUpBytes
	// A step that fails is tried again after a pause, which doubles up to longestPause.
	longestPause = time.Minute
)

// repeat calls step after each pause, until ctx ends.
func (l *Log) repeat(ctx context.Context, pause time.Duration, step func() error) {
	wait := pause
	for await.Sleep(ctx, wait) {
		err := step()
		if err == nil || ctx.Err() != nil || l.objects.Err() != nil {
			wait = pause
			continue
		}
		wait = max(min(2*wait, longestPause), pause)
		l.config.Logger.Warn("The log's upkeep failed, and will be tried again.", "err", err, "after", wait)
	}
}

func (l *Log) rollUpLoop(ctx context.Context) {
	last := time.Now().Add(-l.objects.Stagger(l.config.RollUpEvery)) // A sweep follows each roll-up.
	l.repeat(ctx, min(time.Second, l.config.RollUpEvery), func() error {
		err := l.mergeDueSegments(ctx)
		if err != nil {
			return err
		}
		l.mu.Lock()
		large := l.unsavedBytes >= min(rollUpBytes, l.resources.percent(rollUpPercent))
		l.mu.Unlock()
		if !large && time.Since(last) < l.config.RollUpEvery {
			return nil
		}
		began := time.Now()
		err = l.RollUp(ctx)
		if err != nil {
			return err
		}
		last = began
		return nil
	})
}

func (l *Log) cutLoop(ctx context.Context) {
	last := time.Now()
	// The count of roll-ups stands in for the time that earlier owners had the tail.
	mostRollUps := int(l.config.CutEvery/l.config.RollUpEvery) + 15
	l.repeat(ctx, min(time.Second, l.config.CutEvery), func() error {
		l.mu.Lock()
		tail, rollUps := l.state.sources.tailBytes, l.rollUps
		unfinished := l.period > l.state.Cut+1
		l.mu.Unlock()
		old := tail > 0 && time.Since(last) >= l.config.CutEvery
		large := tail >= l.config.CutBytes || l.resources.wantsCut(tail) || l.worthPacking.Load()
		if !old && !large && !unfinished && rollUps <= mostRollUps {
			return nil
		}
		if unfinished && len(l.cutting) > 0 {
			return nil
		}
		began := time.Now()
		err := l.Cut(ctx)
		if err != nil {
			return err
		}
		last = began
		return nil
	})
}

func (l *Log) compactLoop(ctx context.Context) {
	l.repeat(ctx, min(time.Minute, l.config.CutEvery), func() error {
		l.evictAppenders()
		return l.Compact(ctx)
	})
}

// maintenanceContext returns a context whose work is charged to the process's account, until end is called.
func (l *Log) maintenanceContext(ctx context.Context) (_ context.Context, _ *memory.Hold, end func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	hold := l.resources.config.Account.Open(memory.Upkeep, cancel)
	return memory.With(ctx, hold), hold, func() {
		hold.Close()
		cancel(nil)
	}
}
