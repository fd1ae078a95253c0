package ruler

import (
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// Alerts outlive requests, so the account of memory could take nothing back from them. They have fixed parts of the ceiling instead.
const roomShare, mirrorShare = 5, 12

var errNoRoom = errors.New("the engine has no room for the rule's alerts")

// partOf returns a part of an account's ceiling, which it may lack.
func partOf(account *memory.Account, parts int64) int64 {
	ceiling := account.Usage().Ceiling
	if ceiling == 0 {
		return math.MaxInt64
	}
	return ceiling / parts
}

// bytes is the most that an alert takes. That is during an evaluation, which expands it again and writes its two series.
func (a *alert) bytes() int64 {
	return alertBytes(a.Labels, a.Annotations)
}

func alertBytes(own, annotations labels.Labels) int64 {
	return leastAlertBytes + 8*int64(own.ByteSize()) + 2*int64(annotations.ByteSize())
}

func (s alertSet) bytes() (total int64) {
	for _, a := range s {
		total += a.bytes()
	}
	return total
}

// room is the memory for the alerts of all rules that an engine runs.
type room struct {
	limit int64
	// mu also guards the allowances.
	mu   sync.Mutex
	used int64
}

// allowance is one rule's part of a room.
type allowance struct {
	room   *room
	bytes  int64
	closed bool
}

// cover makes the allowance at least so large. It must leave free half its own size, so a storm in a few rules leaves room for the rest.
func (s *allowance) cover(bytes int64) error {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	if bytes <= s.bytes {
		return nil
	}
	others := s.room.used - s.bytes
	if others+bytes+bytes/2 > s.room.limit {
		size := func(n int64) string { return humanize.IBytes(uint64(n)) }
		return fmt.Errorf("%w, so no new one begins: they need about %s, and other rules' take %s of %s; aggregate them, shorten their annotations, or raise --max-memory",
			errNoRoom, size(bytes), size(others), size(s.room.limit))
	}
	s.resize(bytes)
	return nil
}

// set makes the allowance what the rule is found to take.
func (s *allowance) set(bytes int64) {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	s.resize(bytes)
}

// close gives the allowance back for good, though a job that was stopped may yet use it.
func (s *allowance) close() {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	s.resize(0)
	s.closed = true
}

func (s *allowance) resize(bytes int64) {
	if !s.closed {
		s.room.used += bytes - s.bytes
		s.bytes = bytes
	}
}
