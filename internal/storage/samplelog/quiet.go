package samplelog

import (
	"cmp"
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// A new owner learns of active series from writes. Those that are quiet would no longer count towards their team's quota,
// so each change of owner would let the team further past it.

// countQuietEvery is how often an owner looks whether there are quotas.
const countQuietEvery = 5 * time.Second

// countQuietLoop counts all series of the sources that may have active ones. It does so once, as soon as there are quotas.
func (l *Log) countQuietLoop(ctx context.Context) {
	ctx, done := context.WithCancel(ctx)
	defer done()
	l.repeat(ctx, countQuietEvery, func() error {
		if !l.SeriesLimits().HasQuotas() {
			return nil
		}
		err := l.countQuiet(ctx)
		// A damaged block must not leave all logs with old counts.
		l.active.edit(func(t *activeCounts) { t.hasOwn = true })
		if err != nil {
			return err
		}
		done()
		return nil
	})
}

// countQuiet goes on past a source that it cannot count, and returns the first failure.
func (l *Log) countQuiet(ctx context.Context) (failure error) {
	since := time.Now().Add(-activeFor).UnixMilli()
	for _, src := range l.current().sources.where(func(o outline) bool { return o.times.To >= since }) {
		if ctx.Err() == nil && !src.isImported() {
			failure = cmp.Or(failure, l.countSeriesOf(ctx, src.name))
		}
	}
	return cmp.Or(ctx.Err(), failure)
}

// countSeriesOf holds up no write while it reads blocks.
func (l *Log) countSeriesOf(ctx context.Context, name plan.Source) error {
	ctx, hold, end := l.maintenanceContext(ctx)
	defer end()
	found := &existingSamples{charged: memory.Charge{Hold: hold}}
	for {
		a, v, err := l.lockAppender(ctx, name, func() func() { return func() {} })
		if err != nil {
			return err
		}
		now := time.Now().UnixMilli() - a.clockLead
		if !a.built {
			a.build(v, now)
		}
		found.begin(v)
		found.addActiveTo(a, v)
		knowsAll := a.knowsActive
		l.unlockAppender(a)
		if knowsAll {
			l.dropIfIdle(a)
			return nil
		}
		err = l.readActive(ctx, v, found, now)
		if err != nil {
			return err
		}
	}
}
