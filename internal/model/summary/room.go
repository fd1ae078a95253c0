package summary

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/pellucid-freight/terrace/internal/model/table"
)

// An agent's heap is small, so each few megabytes that it allocates cost it a collection. The rows of a swath's sums are
// a fifth of all, and no block refers to them. So they are used again from call to call.

// A sheaf has room for some rows of the longest swath. Shorter rows than leastRoomRow are those of live panes, whose
// steady use would keep the sheaves from ever being freed.
const sheafTotals, leastRoomRow = 16 << 10, 64

type sheaf [sheafTotals]total

var sheaves = sync.Pool{New: func() any { return new(sheaf) }}

// Room is memory for the rows of some Builders, which one goroutine uses. It is freed all at once.
type Room struct {
	// Limit is the most bytes that it takes. Builders allocate any further rows themselves.
	Limit int64

	taken []*sheaf
	free  []total
}

// Bytes returns the memory that r holds, whether or not its builders still do.
func (r *Room) Bytes() int64 { return int64(len(r.taken)) * int64(unsafe.Sizeof(sheaf{})) }

// Release empties r. Its builders must not be used afterwards, but their blocks and keys may.
func (r *Room) Release() {
	for _, s := range r.taken {
		sheaves.Put(s)
	}
	r.taken, r.free = nil, nil
}

// Use has a new builder take its rows from a room.
func (b *Builder) Use(r *Room) {
	if b.totals != nil && len(b.times) >= leastRoomRow {
		b.totals.room = r
	}
}

// absentTotals returns so many totals that have no term. The room may be nil.
func (r *Room) absentTotals(n int) []total {
	absent := total{sum: table.Absent()}
	if r == nil || !r.makeFree(n) {
		return slices.Repeat([]total{absent}, n)
	}
	totals := r.free[:n:n]
	r.free, totals[0] = r.free[n:], absent
	for filled := 1; filled < n; filled *= 2 {
		copy(totals[filled:], totals[:filled])
	}
	return totals
}

// makeFree reports whether r has so many totals free, or could take them.
func (r *Room) makeFree(n int) bool {
	if n > len(r.free) && n <= sheafTotals/4 && r.Bytes()+int64(unsafe.Sizeof(sheaf{})) <= r.Limit {
		s, _ := sheaves.Get().(*sheaf)
		r.taken, r.free = append(r.taken, s), s[:]
	}
	return n <= len(r.free)
}
