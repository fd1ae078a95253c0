// Package objectlog keeps logs of opaque records in a bucket. The bucket does all replication.
//
// A Store has a fixed number of logs. Each log has one owner at a time, which holds a Log, and feeds the records to a
// Machine. Five rules keep acknowledged records safe under any delay, loss or repetition of requests. None uses a clock.
//
//  1. A node becomes owner by creating the claim of the next epoch, if that is absent. Claims are never deleted.
//  2. An owner writes one segment of records at a time. It acknowledges a segment only if, after the write has
//     returned, it sees that the next claim is absent and the store unchanged. That look is the fence. It answers a
//     read only after a look that began after the read arrived.
//  3. A new owner lists the log after its claim, so it sees all that was acknowledged. Before it serves, it writes a
//     manifest that fixes where the earlier epoch ends, so a segment that arrives late is never part of the log.
//  4. A manifest counts only once it has passed the fence, as a segment does. An owner deletes only objects of its own
//     or earlier epochs, and only those that its last manifest, which has passed the fence, does not need.
//     It acknowledges, commits and deletes nothing once the bucket lacks what it last wrote.
//  5. A loss is never silent. A log ends before its first missing or damaged segment, with a gap, and so it lacks every
//     later position. A restore, and a position that the log turns out to lack, make gaps too.
//
// Start with log.go. append.go and fence.go acknowledge a record, and claim.go and replay.go take a log over.
// docs/formats/object-log.md has the layout, and journal/decisions/object-log.md the alternatives.
package objectlog

import "errors"

var (
	// ErrNoStore means that the bucket holds no store.
	ErrNoStore = errors.New("there is no store here")
	// ErrDamaged means that an object fails its checksum, or that one is missing that the store cannot do without.
	ErrDamaged = errors.New("data is damaged")

	// ErrClosed means that a Log has stopped, for whatever reason.
	ErrClosed = errors.New("the log is closed")
	// ErrDeposed means that another node has claimed the log.
	ErrDeposed = errors.New("another node has taken the log")
	// ErrStoreChanged means that the store was restored or removed since it was opened. Open it again.
	ErrStoreChanged = errors.New("the store was restored or removed")

	// ErrBusy means that too many records are waiting for the bucket.
	ErrBusy = errors.New("too many writes are waiting for the bucket")
	// ErrTooLarge means that a record is over MaxRecordBytes.
	ErrTooLarge = errors.New("the record is too large")
	// ErrNoGap means that the log has no gap with that id.
	ErrNoGap = errors.New("no such gap")
)
