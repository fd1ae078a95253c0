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
// borrows the rest by the rule of plan.Reservation. One that is refused fails, and none ever waits.
type Room struct {
	tier      plan.Tier
	limit     int64
	processor *schedule.Queue

	mu   sync.Mutex
	used int64
	// hold charges used to the node.
	hold *memory.Hold
}

// NewRoom returns a room of limit bytes on a node of the tier. Its merges take turns at the processor.
func NewRoom(tier plan.Tier, limit int64, processor *schedule.Queue) *Room {
	return &Room{tier: tier, limit: limit, processor: processor}
}

// ChargeTo has merges compete with the node's other work for its memory. It is called before the first merge.
func (r *Room) ChargeTo(account *memory.Account) {
	r.hold = account.Open(memory.Upkeep, func(error) {}) // The account stops only queries, and requests that wait for a client.
}

// Used returns the bytes held.
func (r *Room) Used() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.used
}

// resize lets m hold so many bytes, or says why not. History may have only half the room, so live panes find some.
func (r *Room) resize(m *merge, bytes int64) *wire.Error {
	r.mu.Lock()
	defer r.mu.Unlock()
	room := plan.Reservation{Shared: r.limit}
	if !m.live {
		room.Shared /= 2
	}
	own := m.summary.Reserved[r.tier].Bytes
	switch {
	case bytes <= max(m.held, own, room.Cap(r.used-m.held)):
		if r.hold.Add(bytes-m.held) == nil {
			r.used, m.held = r.used-m.held+bytes, bytes
			return nil
		}
	case len(m.times) == 1 && bytes > room.Cap(0):
		return wire.ErrorOf(summary.OverBytes(m.summary, r.tier, max(own, room.Cap(0))))
	case bytes > room.Cap(0):
		return wire.Errorf(wire.TooLarge, "an %s cannot merge %d panes of %s at once", r.tier, len(m.times), m.summary.Input)
	}
	return wire.Errorf(wire.NoRoom, "an %s has no room just now to merge %d panes of %s", r.tier, len(m.times), m.summary.Input)
}
