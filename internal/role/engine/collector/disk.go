package collector

import (
	"sync"

	"github.com/alecthomas/units"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/columns"
)

// MinDisk is the least budget.
const MinDisk = 16 * units.MiB

// diskBudget is an engine's room for tiles. Plans depend on it, so a disk that is full for a while must not lower it.
// The default is therefore the most that the engine has had room for, also before a restart, within the size of its disk.
type diskBudget struct {
	// given is --disk, or 0.
	given int64

	mu sync.Mutex
	// most is the highest default so far.
	most int64
}

// update returns the budget, given the free bytes and the size of the file system, and what the tiles take.
func (b *diskBudget) update(free, size, used int64) int64 {
	if b.given != 0 {
		return b.given
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	room := min((free+used)/5*4, columns.DefaultDiskBytes)
	if room > b.most+b.most/4 { // Each change is written to the catalog.
		b.most = room
	}
	return max(min(b.most, size/5*4), int64(MinDisk))
}

// highest returns what a checkpoint must keep.
func (b *diskBudget) highest() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.most
}

const (
	// fullBelow is the free space under which a disk counts as full before any write has failed.
	fullBelow = 1 << 20
	// So does one whose default budget has never reached crampedBelow, nor a crampedShare-th of its size.
	crampedBelow, crampedShare = 4 << 30, 20
)

// isFull reports whether a file system of some size has too little room for plans to go by it.
func (b *diskBudget) isFull(free, size int64) bool {
	return free < fullBelow || b.given == 0 && b.highest() < max(min(crampedBelow, size/crampedShare), int64(MinDisk))
}

// CheckDisk applies the present disk budget. It returns that, and why panes cannot be saved.
func (c *Collector) CheckDisk() (budget int64, problem error) {
	free, size := c.store.Space()
	budget = c.disk.update(free, size, c.store.DiskUsed())
	c.store.Limit(c.budget, budget)
	problem = c.store.Problem()
	if problem == nil && c.disk.isFull(free, size) {
		problem = wire.Errorf(wire.DiskFailed, "has too little room for panes: its disk is full, or nearly so")
	}
	return budget, problem
}
