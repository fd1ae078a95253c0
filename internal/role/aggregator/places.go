package aggregator

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// An agent that has written since the last round evaluates a copy which only the store can vouch for. That is true of about
// four replies in ten, and the store may be far away. So such a reply gives its place to the next call while it waits.
// See journal/decisions/confirming-beside-the-calls.md.

const (
	// repliesAside is how many replies may wait for the store, for each place of their merge.
	repliesAside = 3
	// Those of one merge may take 1/asideShare of the aggregator's budget. Any further one keeps its place.
	asideShare = 32
)

// callPlaces bounds how many contributors are at work for one merge of history. If it is nil, there is no such bound.
type callPlaces struct {
	gate await.Gate
	// unasked counts the contributors that have yet to get a place. allAsked is called when the last does.
	unasked  atomic.Int64
	allAsked func()
	// aside is the bytes of the replies that have stepped aside, which hold is charged for.
	hold      *memory.Hold
	aside     atomic.Int64
	mostAside int64
}

// callPlace is one contributor's place in a merge, and its turn among the aggregator's calls. If it is nil, the contributor needs neither.
type callPlace struct {
	places *callPlaces
	// calls is nil unless the contributor takes a turn.
	calls *schedule.Queue

	mu     sync.Mutex
	isHeld bool
	turn   *schedule.Turn
	// aside is its part of places.aside.
	aside int64
	// hasLeft is final. The loser of a race may still be running then.
	hasLeft bool
}

// open makes the places, before any contributor enters. It returns how many may be under way, with or without a place, for so many wants.
func (p *callPlaces) open(contributors, places, wants int) (underWay int) {
	p.gate = await.NewGate(places)
	p.unasked.Store(int64(contributors))
	return max(places, min(places*(1+repliesAside), wantsUnderWay/wants))
}

// around returns a fetch that runs in a place, and takes no turn.
func (p *callPlaces) around(fetch pull.Fetch) pull.Fetch {
	return func(ctx context.Context, of *plan.Plan, wants []pull.Want) []pull.Result {
		place, err := p.enter(ctx, nil)
		if err != nil {
			return pull.Failed(wants, err)
		}
		defer place.leave(ctx)
		return fetch(ctx, of, wants)
	}
}

// enter waits for a contributor's place, and for a turn unless calls is nil. Unless it fails, the caller must leave.
func (p *callPlaces) enter(ctx context.Context, calls *schedule.Queue) (*callPlace, error) {
	c := &callPlace{places: p, calls: calls}
	err := c.resume(ctx)
	if p != nil && p.unasked.Add(-1) == 0 {
		p.allAsked()
	}
	return c, err
}

// resume waits for the place and the turn, if those were given up.
func (c *callPlace) resume(ctx context.Context) error {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isHeld || c.hasLeft {
		return nil
	}
	if c.places != nil {
		err := c.places.gate.Enter(ctx)
		if err != nil {
			return err
		}
	}
	c.isHeld = true
	if c.calls == nil {
		return nil
	}
	turn, err := c.calls.Enter(ctx, schedule.Work{})
	if err != nil {
		c.release()
		return err
	}
	c.turn = turn
	return nil
}

// isOfHistory reports whether the place is in a merge of history.
func (c *callPlace) isOfHistory() bool { return c != nil && c.places != nil }

// stepAside gives up a place in a merge of history, if there is room to hold a reply of so many bytes until it is merged.
func (c *callPlace) stepAside(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hasLeft {
		return
	}
	p := c.places
	if p.aside.Add(bytes) > p.mostAside || p.hold.Add(bytes) != nil {
		p.aside.Add(-bytes)
		return
	}
	c.aside += bytes
	c.release()
}

// leave ends the turn. In a merge of history the place, or the charge for a reply that has stepped aside, lasts until ctx ends.
// That is the child's in pull.Room.GatherSome, and so ends once the reply is merged.
func (c *callPlace) leave(ctx context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hasLeft = true
	c.turn.Leave()
	if c.places == nil {
		return
	}
	context.AfterFunc(ctx, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.release()
		c.places.aside.Add(-c.aside)
		_ = c.places.hold.Add(-c.aside) // Giving back never fails.
	})
}

// release needs mu.
func (c *callPlace) release() {
	c.turn.Leave()
	if c.isHeld && c.places != nil {
		c.places.gate.Leave()
	}
	c.isHeld = false
}
