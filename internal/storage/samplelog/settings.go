package samplelog

import (
	"context"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// This file keeps restarts, upgrades and restores from undoing what an admin has set.

// LengthenRetention sets the retention, unless a longer one is set. It deletes nothing.
func (l *Log) LengthenRetention(ctx context.Context, retention time.Duration) error {
	if retention <= l.Retention() {
		return nil
	}
	return l.changeArchive(ctx, func(a *archive) { a.Retention = max(a.Retention, retention.Milliseconds()) })
}

// CoveredTime returns how much time the log's blocks cover. A retention of that length deletes none of them.
func (l *Log) CoveredTime() (covered time.Duration) {
	for _, span := range coveredBy(l.current().Blocks) {
		covered += time.Duration(span.To-span.From) * time.Millisecond
	}
	return covered
}

// isBeingRestored reports whether a restore's gap is open. The retention may then be one that an admin has since lengthened.
func (l *Log) isBeingRestored() bool {
	return slices.ContainsFunc(l.objects.Applied().Gaps, func(gap objectlog.Gap) bool { return gap.Cause == objectlog.Restored })
}

// KeepSettings is the objectlog.RestoreOptions.Inherit of a log of samples. The limits are those of the replaced log.
// The retention is the longer of the two, since a restore may be meant to undo a shorter one.
func KeepSettings(restoredState, replacedState []byte) ([]byte, error) {
	replaced, err := decodeCheckpoint(replacedState)
	if err != nil {
		return nil, err
	}
	restored, err := decodeCheckpoint(restoredState)
	if err != nil {
		return nil, err
	}
	restored.Archive.Retention = max(restored.Archive.Retention, replaced.Archive.Retention)
	restored.Archive.Limits = replaced.Archive.Limits
	return cbor.Marshal(restored)
}
