package memory

import (
	"context"
	"math"
	"os"
	"runtime/debug"
	"sync"
	"time"
)

// The runtime lets garbage grow as large as the live heap, which doubles a process that mostly keeps what it has.
// The functions of this file each replace that rule until their context ends. GOGC overrides them all.
// See journal/decisions/room-for-garbage.md.

const (
	// smallestHeap is scaled by the runtime's percentage too.
	smallestHeap = 4 << 20
	// smallRoom is garbage that is not worth saving on any server.
	smallRoom = 64 << 20
	// Setting the percentage stops the world, so it goes in steps. It is never less than one.
	percentStep = 25

	// collectEvery is how long the room for garbage should last, and rateMemory about how far back allocations count.
	// That spans a few rounds, since a node allocates nearly all of a round's garbage at once.
	collectEvery, rateMemory = 10 * time.Second, 30 * time.Second
)

// LeaveRoom lets a small heap make some garbage between collections. A node with no plan keeps a few MiB,
// and would otherwise collect several times during each query.
func LeaveRoom(ctx context.Context, ceiling int64) {
	pace(ctx, func(live int64) int64 { return 100 * max(1, min(smallRoom, ceiling/16)/live) })
}

// LimitGarbage has a large heap collected sooner than the runtime would. A controller's heap doubles while it
// plans, and as much garbage again would be half of its peak.
func LimitGarbage(ctx context.Context) {
	const mostGarbage = 192 << 20
	pace(ctx, func(live int64) int64 { return min(100*mostGarbage/live, 100) })
}

// FollowAllocations gives garbage the room that the process fills in collectEvery. So a node at rest is a quarter larger than its
// live heap, and a busy one collects no more often than the runtime would. A small heap is treated as by LeaveRoom.
func FollowAllocations(ctx context.Context, ceiling int64) {
	allocations := allocationRate{at: time.Now()}
	pace(ctx, func(live int64) int64 {
		return percentFor(live, allocations.note(time.Now(), sum("/gc/heap/allocs:bytes")), ceiling)
	})
}

func percentFor(live int64, bytesPerSecond float64, ceiling int64) int64 {
	least := min(smallRoom, ceiling/16)
	if live <= least {
		return 100 * (least / live)
	}
	room := max(least, int64(bytesPerSecond*collectEvery.Seconds()))
	return min(100*room/live+percentStep/2, 100)
}

// allocationRate is a mean in which earlier times count ever less.
type allocationRate struct {
	at             time.Time
	total          int64
	bytesPerSecond float64
}

// note takes the bytes that the process has ever allocated, and returns the rate.
func (r *allocationRate) note(now time.Time, total int64) float64 {
	elapsed := max(now.Sub(r.at), time.Microsecond).Seconds()
	weight := -math.Expm1(-elapsed / rateMemory.Seconds())
	r.bytesPerSecond += weight * (float64(total-r.total)/elapsed - r.bytesPerSecond)
	r.at, r.total = now, total
	return r.bytesPerSecond
}

// pace sets the runtime's percentage after each collection. It makes one call of percent at a time.
func pace(ctx context.Context, percent func(live int64) int64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	var (
		mu   sync.Mutex
		last int64
	)
	afterEachCollection(ctx, func() {
		mu.Lock()
		defer mu.Unlock()
		if next := inSteps(percent(max(live(), smallestHeap))); next != last {
			last = next
			debug.SetGCPercent(int(next))
		}
	})
}

func inSteps(percent int64) int64 { return percentStep * max(1, percent/percentStep) }
