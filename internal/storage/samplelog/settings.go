package samplelog

import (
	"context"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// This file keeps restarts, upgrades and restores from undoing what an admin has set.

// CarryRetention sets the retention of the store that an upgrade has read, unless a longer one is set. It deletes nothing.
func (l *Log) CarryRetention(ctx context.Context, retention time.Duration) error {
	if retention <= l.Retention() {
		return nil
	}
	unserved := l.AwaitsRetention()
	return l.changeArchive(ctx, func(a *archive) { a.Retention, a.RetentionCarried = retention.Milliseconds(), unserved })
}

// AwaitsRetention reports whether no raw node has offered the log a retention yet.
func (l *Log) AwaitsRetention() bool {
	s := l.current()
	return s.Retention == 0 || s.RetentionCarried
}

// OfferRetention lengthens the retention to that of a node's flag. The repeat of an offer does nothing, since an admin may
// have shortened the retention in between.
func (l *Log) OfferRetention(ctx context.Context, retention time.Duration) error {
	offered := retention.Milliseconds()
	if offered == l.current().RetentionOffered && !l.AwaitsRetention() {
		return nil
	}
	return l.changeArchive(ctx, func(a *archive) {
		if a.Retention == 0 { // An upgrade by 0.4.0 may have left a longer history, and no retention.
			a.Retention = a.coveredTime()
		}
		a.Retention, a.RetentionOffered, a.RetentionCarried = max(a.Retention, offered), offered, false
	})
}

// NotePastOffer records an offer that 0.4.0 applied without a note. A log that has gone back may be from before that.
func (l *Log) NotePastOffer(ctx context.Context, retention time.Duration) error {
	if l.current().RetentionOffered != 0 || l.AwaitsRetention() || l.hasGoneBack() {
		return nil
	}
	return l.changeArchive(ctx, func(a *archive) { a.RetentionOffered = retention.Milliseconds() })
}

// DateLimits notes that the limits are in force now, if nothing says since when. Release 0.4.0 recorded no time, and a
// restore could otherwise bring back an earlier quota, which would refuse series for good.
//
// A log that a later release has restored is left alone. Its limits may be its backup's, which a later backup must beat.
func (l *Log) DateLimits(ctx context.Context) error {
	s := l.current()
	isByLaterRelease := func(gap objectlog.Gap) bool { return gap.Cause == objectlog.Restored && gap.BackedUp != 0 }
	if s.LimitsSet != 0 || s.LimitsHeld != 0 || slices.ContainsFunc(l.objects.AllGaps(), isByLaterRelease) {
		return nil
	}
	now := time.Now().UnixMilli()
	return l.changeArchive(ctx, func(a *archive) { a.LimitsHeld = now })
}

// coveredTime returns how much time the blocks cover. A retention of that length deletes none of them.
func (a *archive) coveredTime() (covered int64) {
	for _, span := range coveredBy(a.Blocks) {
		covered += span.To - span.From
	}
	return covered
}

// hasGoneBack reports whether an open gap says that the log went back to an earlier state.
func (l *Log) hasGoneBack() bool {
	return slices.ContainsFunc(l.objects.OpenGaps(), objectlog.Gap.PausesRetention)
}

// GapsDoubtingRetention returns the ids of the open gaps that have taken the retention back to one which would delete samples,
// and which an admin may have lengthened since.
func (l *Log) GapsDoubtingRetention() (ids []string) {
	s := l.current()
	for _, gap := range l.objects.OpenGaps() {
		isKnown := l.objects.Roster(gap.ID).HasReplaced || slices.Contains(s.RetentionSetDuring, gap.ID)
		if gap.PausesRetention() && !gap.IsDrill && !isKnown {
			ids = append(ids, gap.ID)
		}
	}
	if len(ids) == 0 || !s.fillsRetention() {
		return nil
	}
	return ids
}

// fillsRetention reports whether the samples cover all the time of the retention, with those that are yet to be cut.
func (s *state) fillsRetention() bool {
	covered := coveredBy(s.Blocks)
	for _, src := range s.sources.unpacked() {
		for i := range src.history {
			if src.history[i].period > s.Cut {
				covered = covered.Union(pane.Set(src.history[i].written.Times().Hull()))
			}
		}
	}
	return s.Retention != 0 && covered.Length() >= s.Retention
}

// KeepSettings is the objectlog.RestoreOptions.Inherit of a log of samples. The limits are those that were set last.
// The retention is the longer of the two, since a restore may be meant to undo a shorter one.
func KeepSettings(restoredState []byte, replacedLog objectlog.ReplacedLog) ([]byte, error) {
	replaced, err := decodeCheckpoint(replacedLog.State)
	if err != nil {
		return nil, err
	}
	restored := checkpoint{Version: checkpointVersion}
	if len(restoredState) > 0 {
		restored, err = decodeCheckpoint(restoredState)
	}
	if err != nil {
		return nil, err
	}
	restored.Archive.Retention = max(restored.Archive.Retention, replaced.Archive.Retention)
	restored.Archive.keepLaterLimits(replaced.Archive, replacedLog)
	return cbor.Marshal(restored)
}

// keepLaterLimits gives a backup's archive the limits of a replaced log, if those are the later ones.
func (a *archive) keepLaterLimits(replaced archive, log objectlog.ReplacedLog) {
	if replaced.LimitsSet > a.LimitsSet {
		a.Limits, a.LimitsSet = replaced.Limits, replaced.LimitsSet
	}
	if a.LimitsSet != 0 {
		return
	}
	// Release 0.4.0 did not record when limits were set.
	switch {
	case log.FollowsBackup:
		a.Limits, a.LimitsHeld = replaced.Limits, max(log.EndedAt, replaced.LimitsHeld)
	case replaced.LimitsHeld != 0 && replaced.LimitsHeld >= log.BackupEndedAt:
		a.Limits, a.LimitsHeld = replaced.Limits, replaced.LimitsHeld
	}
}
