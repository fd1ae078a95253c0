package schedule

import (
	"context"
	"slices"
	"sync"
	"time"
)

// restFactor is how many times its own length a turn is followed by a rest, while live work has every core.
// That leaves Background work a fifth of one core, so it always ends.
const restFactor = 4

// Spare is a node's one budget for Background work, in all the queues that share it: the cores that live work leaves.
// It limits nothing while no live work is under way. It is safe for concurrent use.
type Spare struct {
	cores int

	mu sync.Mutex
	// live counts the holds, and running the turns of Background work.
	live, running int
	// restUntil is when a turn may next begin although no core is free.
	restUntil time.Time
	// waiting is in order of arrival. A channel is closed when its turn has been counted in running.
	waiting []chan struct{}
	wake    *time.Timer
}

// NewSpare returns the budget of a node with so many cores.
func NewSpare(cores int) *Spare { return &Spare{cores: cores} }

// Hold counts one piece of live work, whether it runs or waits, until release is called. It never waits.
func (s *Spare) Hold() (release func()) {
	s.change(func() { s.live++ })
	return func() { s.change(func() { s.live-- }) }
}

// enter waits until a turn of Background work may begin. Unless it fails, the caller must leave.
func (s *Spare) enter(ctx context.Context) error {
	admitted := make(chan struct{})
	s.change(func() { s.waiting = append(s.waiting, admitted) })
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	}
	s.change(func() {
		if i := slices.Index(s.waiting, admitted); i >= 0 {
			s.waiting = slices.Delete(s.waiting, i, i+1)
		} else {
			s.running--
		}
	})
	return ctx.Err()
}

// leave ends a turn that has taken some time.
func (s *Spare) leave(took time.Duration) {
	s.change(func() {
		s.running--
		// A turn that has waited long for a disk or a bucket has used no core for most of that.
		rest := min(restFactor*took, LongestWait/2)
		if rest > time.Until(s.restUntil) {
			s.restUntil = time.Now().Add(rest)
		}
	})
}

// change makes an edit, and then begins the turns that may.
func (s *Spare) change(edit func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	edit()
	for len(s.waiting) > 0 && s.hasRoom() {
		close(s.waiting[0])
		s.waiting = s.waiting[1:]
		s.running++
	}
	if len(s.waiting) == 0 || s.running > 0 {
		return
	}
	if s.wake == nil {
		s.wake = time.AfterFunc(time.Until(s.restUntil), func() { s.change(func() {}) })
	} else {
		s.wake.Reset(time.Until(s.restUntil))
	}
}

func (s *Spare) hasRoom() bool {
	return s.live == 0 || s.live+s.running < s.cores || s.running == 0 && !time.Now().Before(s.restUntil)
}
