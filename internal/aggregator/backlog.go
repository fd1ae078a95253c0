package aggregator

import (
	"container/list"
	"context"
	"sync"
)

// How many background calls agents have at once: while nothing urgent is under way, and while something is.
const idleAtOnce, busyAtOnce = 24, 2

// backlog keeps history and staged generations out of the way of the panes that are being served.
// They get what time is left, so where cores are short a rollout is slow, and answers stay fresh.
type backlog struct {
	mu              sync.Mutex
	urgent, running int
	queue           list.List // of chan struct{}, closed on admission
}

// hurry holds background calls back until the function it returns is called.
func (b *backlog) hurry() (done func()) {
	b.change(func() { b.urgent++ })
	return func() { b.change(func() { b.urgent-- }) }
}

// enter waits for a background call's turn. After nil, the caller must call leave.
func (b *backlog) enter(ctx context.Context) error {
	admitted := make(chan struct{})
	var place *list.Element
	b.change(func() { place = b.queue.PushBack(admitted) })
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	}
	b.change(func() {
		select {
		case <-admitted:
			b.running--
		default:
			b.queue.Remove(place)
		}
	})
	return ctx.Err()
}

func (b *backlog) leave() { b.change(func() { b.running-- }) }

// change runs f under the lock, and admits the calls that then have room.
func (b *backlog) change(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
	limit := idleAtOnce
	if b.urgent > 0 {
		limit = busyAtOnce
	}
	for ; b.running < limit && b.queue.Len() > 0; b.running++ {
		close(b.queue.Remove(b.queue.Front()).(chan struct{}))
	}
}
