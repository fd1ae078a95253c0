package samplelog

import (
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const (
	// waitingSlots bounds the memory of waitingSources at 1 MiB.
	waitingSlots = 1 << 16
	// slotLasts is how long a source that has come back keeps its slot without coming again.
	slotLasts = 3 * time.Minute
)

// waitingSources remembers since when new sources have asked for room. A real host keeps asking, and most of a flood's
// names never come back. It may forget any source, which then only waits longer. Its zero value is empty.
type waitingSources struct {
	mu    sync.Mutex
	slots []waitingSource
}

// waitingSource has when a source first and last asked, in Unix seconds.
type waitingSource struct {
	hash        uint64
	first, last uint32
}

func (s *waitingSource) keepsSlot(now uint32) bool {
	return s.last > s.first && time.Duration(now-s.last)*time.Second < slotLasts
}

// note returns for how long a source has been asking.
func (w *waitingSources) note(name plan.Source) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.slots == nil {
		w.slots = make([]waitingSource, waitingSlots)
	}
	hash, now := xxhash.Sum64String(string(name)), uint32(time.Now().Unix())
	slot := &w.slots[hash%waitingSlots]
	if slot.hash == hash && slot.last <= now {
		slot.last = now
		return time.Duration(now-slot.first) * time.Second
	}
	if !slot.keepsSlot(now) {
		*slot = waitingSource{hash, now, now}
	}
	return 0
}
