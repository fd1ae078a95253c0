package objectlog

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// One return to an earlier state may take records of several epochs, and the gap of an earlier loss too. A node that was away
// can show such a record long after the admin has cleared the gap. That gap has warned of samples of any age, so the record
// needs no other. A record that was written after the gap does, whatever the clocks said: see journal/decisions/a-cleared-gap-stands-for-earlier-losses.md.

// eraMask is the bits of an epoch's nonce that name the newest gap for a lost epoch which the log had when that epoch began.
// Release 0.5.0 draws them at random, so its epochs are of no era.
const eraMask uint64 = 0xffff << 32

// eraAfter returns the era of an epoch that begins after some gaps.
func eraAfter(gaps []storedGap) uint64 {
	for _, g := range slices.Backward(gaps) {
		if g.Cause == LostEpoch {
			return xxhash.Sum64String(g.ID) & eraMask
		}
	}
	return 0
}

// SetSharedUntil notes, for an open gap, which gaps all the logs of samples have. It takes one list for each of those logs.
func (l *Log) SetSharedUntil(gapID string, byLog [][]Gap) {
	l.mu.Lock()
	defer l.mu.Unlock()
	index := gapIndex(l.gaps, gapID)
	if index < 0 || l.gaps[index].Cause != LostEpoch {
		return
	}
	until := l.gaps[index].Written
	for _, gaps := range byLog {
		var newest int64
		for _, g := range gaps {
			if g.foundSetbackAfter(newest) {
				newest = g.To - GapAfter.Milliseconds()
			}
		}
		until = min(until, newest)
	}
	if until > l.gaps[index].SharedUntil {
		l.gaps = slices.Clone(l.gaps) // Manifests share the slice.
		l.gaps[index].SharedUntil = until
	}
}

// hasClearedGapFor reports whether a record that the log lacks was lost before a gap that has been cleared, and would call
// for no gap in another log either. It must be called with l.mu held.
func (l *Log) hasClearedGapFor(lost RecordID) bool {
	era, sharedUntil := lost.Nonce&eraMask, l.manifest.sharedUntil(lost)
	var beganEarlier bool
	for i, g := range l.gaps {
		beganEarlier = beganEarlier || era == eraAfter(l.gaps[:i])
		if g.ClearedAt == 0 || g.FoundIn == 0 || g.FoundIn == lost.Nonce || !beganEarlier {
			continue
		}
		until := g.SharedUntil
		if l.number != Catalog && l.store.descriptor.Settings.Logs == 1 {
			until = g.Written
		}
		if lost.Time < until && sharedUntil >= g.WholeAt {
			return true
		}
	}
	return false
}
