package samplelog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
)

// SetRetention sets how much time the log's blocks may cover, and deletes those beyond it. With 0, as at first, it keeps all.
// The log stores it, so an owner with other settings deletes nothing more. It works on a full disk.
func (l *Log) SetRetention(ctx context.Context, retention time.Duration) error {
	if retention < 0 {
		return fmt.Errorf("%w: the retention %v is negative", ErrInvalid, retention)
	}
	var gaps []string
	for _, gap := range l.objects.OpenGaps() {
		gaps = append(gaps, gap.ID)
	}
	err := l.changeArchive(ctx, func(a *archive) { a.Retention, a.RetentionSetDuring = retention.Milliseconds(), gaps })
	if err != nil {
		return err
	}
	return l.expire(ctx)
}

// Retention returns what SetRetention last set.
func (l *Log) Retention() time.Duration {
	return time.Duration(l.current().Retention) * time.Millisecond
}

// Compact deletes the blocks that are past retention, and merges the rest as far as is worth it.
func (l *Log) Compact(ctx context.Context) error {
	if !l.hasGoneBack() {
		err := l.expire(ctx)
		if err != nil {
			return fmt.Errorf("deleting old blocks of log %d: %w", l.number, err)
		}
	}
	err := l.merging.Enter(ctx)
	if err != nil {
		return err
	}
	defer l.merging.Leave()
	var damage error
	for {
		s := l.current()
		cutUpTo := min(coveredBy(s.Blocks).Hull().To, time.Now().UnixMilli())
		inputs := blocks.Plan(without(s.Blocks, slices.Concat(l.unmergeable, s.adopted)), cutUpTo, s.Retention/10, l.resources.config.Cache.MaxHeaderBytes())
		if len(inputs) == 0 {
			return damage
		}
		err := l.merge(ctx, inputs)
		if err == nil {
			continue
		}
		err = fmt.Errorf("merging blocks of log %d: %w", l.number, err)
		if !errors.Is(err, blocks.ErrDamaged) && !errors.Is(err, memory.ErrTooLarge) {
			return err
		}
		l.unmergeable = append(l.unmergeable, inputs...)
		damage = err
	}
}

func (l *Log) merge(ctx context.Context, inputs []blocks.Meta) error {
	err := l.resources.merges.Enter(ctx)
	if err != nil {
		return err
	}
	defer l.resources.merges.Leave()
	store, done := l.newBlockStore()
	defer done()
	building, _, end := l.maintenanceContext(ctx)
	merged, err := store.Merge(building, inputs)
	end()
	if err != nil {
		return err
	}
	// An input may have expired meanwhile. Reads show nothing before Forgotten, so its samples do not come back.
	err = l.changeArchive(ctx, func(a *archive) { a.Blocks = append(without(a.Blocks, inputs), merged...) })
	if err != nil {
		return err
	}
	l.resources.config.Cache.Forget(inputs)
	return nil
}

// expire deletes the blocks that are past retention, and the sources that then have no samples.
func (l *Log) expire(ctx context.Context) error {
	now := time.Now().UnixMilli()
	before := l.current().archive
	forgotten := before.Forgotten
	horizon := before.horizon(now)
	for _, meta := range before.Blocks {
		if meta.MaxTime < horizon {
			forgotten = max(forgotten, meta.MaxTime+1)
		}
	}
	expired := func(m blocks.Meta) bool { return m.MaxTime < forgotten }
	if !slices.ContainsFunc(before.Blocks, expired) {
		return nil
	}
	return l.changeArchive(ctx, func(a *archive) {
		if a.Retention == before.Retention {
			a.Forgotten = max(a.Forgotten, forgotten)
			a.Blocks = slices.DeleteFunc(slices.Clone(a.Blocks), expired)
		}
	})
}

// horizon returns the time after which blocks cover as much of the past as the retention. Time that no block covers does
// not count, so neither a clock that is ahead nor a store that was off deletes anything.
func (a *archive) horizon(now int64) int64 {
	left := a.Retention
	if left == 0 {
		return math.MinInt64
	}
	past := coveredBy(a.Blocks).Intersect(pane.Spans{{From: math.MinInt64, To: now}})
	for _, span := range slices.Backward(past) {
		if span.To-span.From >= left {
			return span.To - left
		}
		left -= span.To - span.From
	}
	return math.MinInt64
}

func coveredBy(metas []blocks.Meta) pane.Spans {
	spans := make([]pane.Span, len(metas))
	for i, meta := range metas {
		spans[i] = pane.Span{From: meta.MinTime, To: meta.MaxTime}
	}
	return pane.Set(spans...)
}
