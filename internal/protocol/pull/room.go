package pull

import (
	"sync"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Room is the memory that all of a node's merges share. A merge may always have its summary's own bytes, and
// borrows the rest by the rule of plan.Reservation. One that is refused fails. Only slices of history wait, and before they begin.
type Room struct {
	tier      plan.Tier
	limit     int64
	processor *schedule.Queue
	admission admission

	mu sync.Mutex
	// sliced is the part of used that slices have.
	used, sliced int64
	// lent is the spare memory of merges. It is no part of used, so it takes no room from any.
	lent int64
	// hold charges used and lent to the node's account.
	hold    *memory.Hold
	account *memory.Account
}

// NewRoom returns a room of limit bytes on a node of the tier. Its merges take turns at the processor.
func NewRoom(tier plan.Tier, limit int64, processor *schedule.Queue) *Room {
	return &Room{tier: tier, limit: limit, processor: processor, admission: admission{limit: limit / 4, running: map[line]int{}}}
}

// ChargeTo has merges compete with the node's other work for its memory. It is called before the first merge.
func (r *Room) ChargeTo(account *memory.Account) {
	r.account = account
	r.hold = account.Open(memory.Upkeep, func(error) {}) // The account stops only queries, and requests that wait for a client.
}

// Used returns the bytes held.
func (r *Room) Used() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.used + r.lent
}

// roomUse says which share of the room a merge borrows from.
type roomUse int

const (
	// forNewest may borrow all that is free.
	forNewest roomUse = iota
	// forOlder has half the room, so live panes find some.
	forOlder
	// forSlices has three eighths, apart from that half. A merger's slices then take nothing from its own shards, which they wait for.
	// By the rule of borrowing, slices that fit the admission's quarter together are never refused.
	forSlices
)

// errNoRoomForSlice is for a slice that has outgrown its reservation, or has been let in beside those of other lines.
var errNoRoomForSlice = wire.Errorf(wire.NoRoom, "an aggregator has no room just now to merge a slice of history")

// share returns the size of a use's share, and how much of it is taken. It needs mu.
func (r *Room) share(use roomUse) (size, taken int64) {
	switch use {
	case forNewest:
		return r.limit, r.used
	case forSlices:
		return r.limit / 8 * 3, r.sliced
	default:
		return r.limit / 2, r.used - r.sliced
	}
}

// setHeld needs mu.
func (r *Room) setHeld(m *merge, bytes int64) {
	if m.use == forSlices {
		r.sliced += bytes - m.held
	}
	m.heldTogether += bytes - m.held
	r.used, m.held = r.used-m.held+bytes, bytes
}

// handOver takes up to so many bytes of m out of the room, and leaves them charged to the node. The caller must give back those that it returns.
func (r *Room) handOver(m *merge, bytes int64) int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	bytes = min(bytes, m.held)
	r.setHeld(m, m.held-bytes)
	return bytes
}

// lend reports whether m may hold so many bytes that only save it time (Invariant 24 of docs/design.md). All merges together may have a quarter as much as the room,
// while half of the node's memory stays free. Less than before is never refused.
func (r *Room) lend(m *merge, spare int64) bool {
	more := spare - m.lent
	if more == 0 {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if more > 0 && (r.lent+more > r.limit/4 || !r.account.CanSpare(more)) || r.hold.Add(more) != nil {
		return false
	}
	r.lent, m.lent = r.lent+more, spare
	return true
}

// resize lets m hold so many bytes, or says why not.
func (r *Room) resize(m *merge, bytes int64) *wire.Error {
	r.mu.Lock()
	defer r.mu.Unlock()
	size, taken := r.share(m.use)
	room, own := plan.Reservation{Shared: size}, m.summary.Reserved[r.tier].Bytes
	switch {
	case bytes <= max(m.held, own, room.Cap(taken-m.held)):
		if r.hold.Add(bytes-m.held) == nil {
			r.setHeld(m, bytes)
			return nil
		}
	case len(m.times) == 1 && bytes > room.Cap(0):
		return wire.ErrorOf(summary.OverBytes(m.summary, r.tier, max(own, room.Cap(0))))
	case len(m.times) > 1 && bytes > room.Cap(m.heldTogether-m.held): // It would not fit though its call had the room to itself.
		return wire.Errorf(wire.TooLarge, "an %s cannot merge %d panes of %s at once", r.tier, len(m.times), m.summary.Input)
	}
	if m.use == forSlices {
		return errNoRoomForSlice
	}
	return wire.Errorf(wire.NoRoom, "an %s has no room just now to merge %d panes of %s", r.tier, len(m.times), m.summary.Input)
}
