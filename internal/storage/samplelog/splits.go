package samplelog

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

const (
	// splitsEvery is the least pause between two searches for split targets.
	splitsEvery = 10 * time.Second
	// splitsRest is how many times as long as a search the pause after it is. So a log's searches take a fiftieth of a core at most.
	splitsRest = 50
)

// Splits returns the targets that two HA pairs seemed to share at the last search. The caller must not change them.
func (l *Log) Splits() []replica.Split {
	found := l.splits.Load()
	if found == nil {
		return nil
	}
	return *found
}

func (l *Log) splitsLoop(ctx context.Context) {
	for pause := splitsEvery; await.Sleep(ctx, pause); {
		began := time.Now()
		searching, _, end := l.maintenanceContext(ctx)
		found, err := l.findSplits(searching, began)
		end()
		if err == nil {
			l.splits.Store(new(replica.ListSplits(found)))
		} else if ctx.Err() == nil {
			l.config.Logger.Warn("The search for HA pairs that share a target failed, and will be tried again.", "err", err)
		}
		pause = max(splitsEvery, splitsRest*time.Since(began))
	}
}

// findSplits goes source by source, since no target spans two.
func (l *Log) findSplits(ctx context.Context, now time.Time) (all []replica.Split, _ error) {
	span := replica.SplitSpan(now.UnixMilli())
	for _, src := range l.current().sources.unpacked() {
		if !src.hasBeatsInTail() {
			continue
		}
		q, err := l.snapshot().Only(src.name).Querier(span.From, span.To)
		if err != nil {
			return nil, err
		}
		found, err := replica.FindSplits(ctx, q, span)
		err = errors.Join(err, q.Close())
		if err != nil {
			return nil, err
		}
		all = append(all, found...)
	}
	return all, nil
}

func (s *source) hasBeatsInTail() bool {
	d := s.fullestDictionary()
	if d.Len() == 0 {
		return false
	}
	_, found := d.PairOf(labels.Label{Name: model.MetricNameLabel, Value: replica.BeatName})
	return found
}
