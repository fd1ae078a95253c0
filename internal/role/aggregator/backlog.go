package aggregator

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

// How many background calls agents have at once: while nothing urgent is under way, and while something is.
const idleAtOnce, busyAtOnce = 24, 2

// backlog keeps history and staged generations out of the way of the panes that are being served.
// They get what time is left, so where cores are short a rollout is slow, and answers stay fresh.
type backlog struct {
	mu              sync.Mutex
	urgent, running int
	// queue has the calls of the oldest question first. In order of arrival, one that asks a few agents
	// at a time would wait behind every later one that asks them all, again and again.
	queue []waiter
}

type waiter struct {
	asked    time.Time
	admitted chan struct{}
}

// hurry holds background calls back until the function it returns is called.
func (b *backlog) hurry() (done func()) {
	b.change(func() { b.urgent++ })
	return func() { b.change(func() { b.urgent-- }) }
}

// enter waits for the turn of a background call, for a question that was asked at some time.
// After nil, the caller must call leave.
func (b *backlog) enter(ctx context.Context, asked time.Time) error {
	admitted := make(chan struct{})
	b.change(func() {
		place := sort.Search(len(b.queue), func(i int) bool { return b.queue[i].asked.After(asked) })
		b.queue = slices.Insert(b.queue, place, waiter{asked, admitted})
	})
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
			b.queue = slices.DeleteFunc(b.queue, func(w waiter) bool { return w.admitted == admitted })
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
	for ; b.running < limit && len(b.queue) > 0; b.running++ {
		close(b.queue[0].admitted)
		b.queue = b.queue[1:]
	}
}
