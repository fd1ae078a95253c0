package samplelog

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// This file has what an engine must know to mend recorded points, when it has no position to go by.

// ChangedWithin returns all that the records of the last while may have changed in a read.
// It allows for an owner whose clock was behind. One that is further behind than objectlog.GapAfter takes no fresh samples.
func (s *Snapshot) ChangedWithin(age time.Duration) (changed pane.Changes) {
	since := time.Now().Add(-age - objectlog.GapAfter).UnixMilli()
	for src := range s.sourcesAfter(0, anyShard) {
		isRecent := false
		for _, e := range src.history {
			// An owner whose clock is behind cannot hide a record that follows a recent one.
			isRecent = isRecent || e.last.Time >= since
			if isRecent {
				changed = changed.Merge(e.written...).Merge(pane.Change{Spans: e.revised})
			}
		}
	}
	return changed
}

// Losses reflects every loss that a read which has ended before the call could have met.
func (l *Log) Losses(ctx context.Context) (header.Losses, error) {
	s, err := l.Snapshot(ctx)
	if err != nil {
		return header.Losses{}, err
	}
	return header.Losses{ForgottenBefore: s.state.Forgotten, Gaps: l.objects.Losses()}, nil
}
