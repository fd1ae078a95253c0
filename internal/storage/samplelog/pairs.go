package samplelog

import (
	"context"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// This file has the times at which a write of an HA replica changes what reads show.

// revisedBy returns the times at which samples of an HA replica can change what a read shows.
// keepsPast says that they change nothing before the oldest of them.
func revisedBy(spans pane.Spans, keepsPast bool) pane.Spans {
	touched := make([]pane.Span, len(spans))
	for i, span := range spans {
		touched[i] = replica.Touched(span)
		if keepsPast {
			touched[i].From = max(touched[i].From, spans[0].From)
		}
	}
	return pane.Set(touched...)
}

// keepsPast reports whether a transaction's samples of replicas surely change nothing that reads show before the oldest sample
// that it keeps. The appender then takes the write for stored, so the caller must drop its watch unless it queues the record.
func (l *Log) keepsPast(ctx context.Context, w *Write, t *transaction) bool {
	a := t.appender
	if len(t.resent) > 0 {
		a.watch = nil
		return false
	}
	if a.watch == nil {
		a.watch = new(replica.Watch)
	}
	resume := func() {}
	defer func() { resume() }()
	// Only an election needs this, and a steady leader needs one every few minutes.
	stored := storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
		resume = w.Yield()
		if a.lastSeq > l.current().applied.Seq {
			err := l.drain(ctx)
			if err != nil {
				return nil, err
			}
		}
		return l.snapshot().Only(a.name).Querier(from, to)
	})
	revises, err := a.watch.Revises(ctx, stored, t.withBeats, series.Hull(t.withBeats))
	if err != nil {
		a.watch = nil
	}
	return err == nil && !revises
}
