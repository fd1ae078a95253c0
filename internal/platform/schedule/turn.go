package schedule

import (
	"context"
	"slices"
	"time"
)

// Turn is one slot of a queue, or a wait for one. A nil Turn does nothing.
type Turn struct {
	queue        *Queue
	ctx          context.Context
	priority     Priority
	kind         kind
	evict        func(time.Duration)
	origin, user *standing
	// least is Work.Cost, and patience Work.Patience.
	least, patience time.Duration
	arrived         time.Time
	// decided is closed when a turn that had to wait gets a lane or a refusal.
	decided chan struct{}
	// spare is the budget that the turn counts against, or nil. It is set before Enter returns the turn.
	spare *Spare

	// These are guarded by the queue's lock. cost is how long the work is expected to take.
	cost           time.Duration
	refusal        error
	lane           *lane
	began          time.Time
	timer          *time.Timer
	evicted, known bool

	// sliced is when the current slice began. Only the goroutine that yields uses it.
	sliced time.Time
}

// due orders turns. Cheap work passes costly work that came a little earlier, but not for ever.
func (t *Turn) due() time.Time { return t.arrived.Add(handicaps[t.priority] + t.cost) }

// compare orders the turns of one client. Work of a new kind is tried first, and the newest of it first:
// a burst of heavy queries takes a while to sort out, and a cheap one that follows should not wait for that.
func (t *Turn) compare(other *Turn) int {
	switch ours, theirs := t.untried(), other.untried(); {
	case ours && theirs:
		return other.arrived.Compare(t.arrived)
	case ours:
		return -1
	case theirs:
		return 1
	}
	return t.due().Compare(other.due())
}

func (t *Turn) untried() bool { return t.kind != 0 && !t.known && t.cost == 0 }

// Leave ends the turn. Further calls do nothing.
func (t *Turn) Leave() {
	if t == nil {
		return
	}
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	if t.lane == nil {
		return
	}
	t.queue.finish(t)
	if t.spare != nil {
		t.spare.leave(time.Since(t.began))
	}
}

type turnKey struct{}

// In returns a context from which TurnOf gets t.
func (t *Turn) In(ctx context.Context) context.Context { return context.WithValue(ctx, turnKey{}, t) }

// TurnOf returns the turn that a context's work runs in, or nil.
func TurnOf(ctx context.Context) *Turn {
	t, _ := ctx.Value(turnKey{}).(*Turn)
	return t
}

const (
	// slice is how long work runs between pauses.
	slice = 5 * time.Millisecond
	// longestPause, in slices, leaves paused work a fifth of its speed. So it may pause while it holds a lock.
	longestPause = 4
)

// Yield cuts long work into slices. After each, it pauses while work of a higher priority has a turn in the queue,
// or shorter work needs its core. Go's own scheduler would share the cores evenly among all.
// One goroutine calls it, as often as it likes.
func (t *Turn) Yield() {
	if t == nil || t.priority <= Live || time.Since(t.sliced) < slice {
		return
	}
	for n := 0; n < longestPause && t.outranked(); n++ {
		time.Sleep(slice)
	}
	t.sliced = time.Now()
}

func (t *Turn) outranked() bool {
	q := t.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	if t.lane == nil {
		return false
	}
	if slices.ContainsFunc(q.stats[:t.priority], func(s Stats) bool { return s.Running > 0 }) {
		return true
	}
	// Work that may yet turn out long borrows the slots of the newest long work, so together they use no more cores.
	busy := slices.Index(t.lane.running, t)
	for _, l := range q.lanes {
		if l.Limit > 0 && !l.Known {
			busy += len(l.running)
		}
	}
	return t.lane.Limit == 0 && busy >= t.lane.Slots
}
