package samplelog

import (
	"context"
	"math"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// A new owner learns of active series from writes. Those that are quiet would no longer count towards their team's quota,
// so each change of owner would let the team further past it.

// countQuietEvery is how often an owner looks whether there are quotas.
const countQuietEvery = 5 * time.Second

// countQuietLoop counts all series of the sources that have lately been written. It does so once, as soon as there are quotas.
func (l *Log) countQuietLoop(ctx context.Context) {
	ctx, done := context.WithCancel(ctx)
	defer done()
	l.repeat(ctx, countQuietEvery, func() error {
		if !l.SeriesLimits().HasQuotas() {
			return nil
		}
		since := time.Now().Add(-appenderIdleAfter).UnixMilli()
		for _, src := range l.current().sources.written() {
			if max(src.latestInBlocks, src.latestTime(math.MaxUint32)) < since {
				continue
			}
			err := l.countSeriesOf(ctx, src.name)
			if err != nil {
				return err
			}
		}
		done()
		return nil
	})
}

// countSeriesOf holds up no write while it reads blocks.
func (l *Log) countSeriesOf(ctx context.Context, name plan.Source) error {
	ctx, hold, end := l.maintenanceContext(ctx)
	defer end()
	found := &existingSamples{share: memory.Share{Hold: hold}}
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
			return nil
		}
		err = l.readActive(ctx, v, found, now)
		if err != nil {
			return err
		}
	}
}
