package ruler

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/notifier"
	"github.com/prometheus/prometheus/rules"
)

// An engine may die just after a notice. If the next one went by an earlier state, it would resolve a live alert, or page again.
// So a change reaches the other engines and the disk before Alertmanager. The next engine takes what it has heard as unsent.

const (
	// A page waits for that for at most pageWaits, and a resolve for resolveWaits. Then it is sent all the same.
	pageWaits, resolveWaits = 250 * time.Millisecond, 2 * time.Second
)

// outbox has the notices that are yet to be given to the notifier, in order.
type outbox struct {
	// filled has room for one signal.
	filled chan struct{}

	mu sync.Mutex
	parcel
}

// parcel is some notices, of which some may be changes.
type parcel struct {
	notices []*notifier.Alert
	changes []*mirrored
	// due is when they are sent at the latest. It is zero if there are no changes.
	due time.Time
}

func (o *outbox) put(notices []*notifier.Alert, changes []*mirrored) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.notices, o.changes = append(o.notices, notices...), append(o.changes, changes...)
	if len(changes) > 0 {
		due := time.Now().Add(resolveWaits)
		if slices.ContainsFunc(changes, func(m *mirrored) bool { return m.State == rules.StateFiring }) {
			due = time.Now().Add(pageWaits)
		}
		o.due = earlier(cmp.Or(o.due, due), due)
	}
	select {
	case o.filled <- struct{}{}:
	default:
	}
}

func (o *outbox) take() (p parcel) {
	o.mu.Lock()
	defer o.mu.Unlock()
	p, o.parcel = o.parcel, parcel{}
	return p
}

// dueBefore returns the earlier of some time and that at which the waiting notices are due.
func (o *outbox) dueBefore(other time.Time) time.Time {
	o.mu.Lock()
	defer o.mu.Unlock()
	return earlier(cmp.Or(o.due, other), other)
}

// keepSending empties the outbox until ctx ends.
func (r *Ruler) keepSending(ctx context.Context) {
	for ctx.Err() == nil {
		p := r.outbox.take()
		if len(p.changes) > 0 {
			r.awaitKnown(ctx, p)
		}
		if len(p.notices) > 0 {
			r.notifier.Send(p.notices...)
			continue
		}
		select {
		case <-r.outbox.filled:
		case <-ctx.Done():
		}
	}
}

// awaitKnown returns once the disk and the engines that answer have a parcel's changes, or it or one behind it is due.
func (r *Ruler) awaitKnown(ctx context.Context, p parcel) {
	spreading, cancel := context.WithDeadline(ctx, p.due)
	known := make(chan struct{})
	r.jobs.Go(func() {
		defer close(known)
		defer cancel()
		var saving sync.WaitGroup
		saving.Go(func() { r.saves.await(spreading) })
		r.tell(spreading, r.livePeers(), p.changes)
		saving.Wait()
	})
	for {
		select {
		case <-r.outbox.filled:
		case <-known:
			return
		case <-time.After(time.Until(r.outbox.dueBefore(p.due))):
			return
		}
	}
}

// sendRest empties the outbox at once.
func (r *Ruler) sendRest() {
	if rest := r.outbox.take(); len(rest.notices) > 0 {
		r.notifier.Send(rest.notices...)
	}
}
