package scraper

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// sendPatience bounds a scrape's wait for memory, since a write may hang.
const sendPatience = 10 * time.Second

// sending is the outbox's write in progress. A large target's scrape may need the memory that the write of its last one holds.
// The write never waits for a scrape's memory, so the two cannot wait for each other.
type sending struct{ ended atomic.Pointer[chan struct{}] }

func (s *sending) begin() (end func()) {
	ended := make(chan struct{})
	s.ended.Store(&ended)
	return func() {
		s.ended.Store(nil)
		close(ended)
	}
}

// chargeAround tries a charge. If the node is short during a write, it tries again after that.
func (s *sending) chargeAround(charge func() error) error {
	ended := s.ended.Load()
	err := charge()
	if err == nil || ended == nil || errors.Is(err, memory.ErrTooLarge) {
		return err
	}
	select {
	case <-*ended:
	case <-time.After(sendPatience):
	}
	return charge()
}
