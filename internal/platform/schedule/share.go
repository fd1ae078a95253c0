package schedule

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// share is what one origin, or one of its users, has of a queue. It lasts while they have work there.
type share struct {
	key shareKey
	// present counts the turns that wait or run.
	present, running int
	// served is the queue's count of turns when the share last got one.
	served uint64
}

type shareKey struct {
	Client
	wholeOrigin bool
}

// compare puts first the share that holds fewer slots, and then the one that has gone longer without a turn.
func (s *share) compare(other *share) int {
	return cmp.Or(cmp.Compare(s.running, other.running), cmp.Compare(s.served, other.served))
}

func (t *Turn) shares() [2]*share { return [2]*share{t.origin, t.user} }

func (q *Queue) join(t *Turn, c Client) {
	enter := func(key shareKey) *share {
		s := q.shares[key]
		if s == nil {
			s = &share{key: key}
			q.shares[key] = s
		}
		s.present++
		return s
	}
	t.origin, t.user = enter(shareKey{Client{Origin: c.Origin}, true}), enter(shareKey{c, false})
}

func (q *Queue) part(t *Turn) {
	for _, s := range t.shares() {
		if s.present--; s.present == 0 {
			delete(q.shares, s.key)
		}
	}
}

// firstFit returns the index of the first lane that t could use. Later lanes are for longer work.
func (q *Queue) firstFit(t *Turn) int {
	return slices.IndexFunc(q.lanes, func(l *lane) bool { return l.fits(t) })
}

// cedeTo frees a slot for a client that has none, if another holds several in a lane with no limit.
// That client's newest work goes, so its oldest always ends.
func (q *Queue) cedeTo(t *Turn) {
	l := q.lanes[q.firstFit(t)]
	if l.Limit > 0 || t.user.running > 0 || q.ceding != nil || t.metered && q.meter.owing() {
		return
	}
	for _, other := range slices.Backward(l.running) {
		ours, theirs := t.origin, other.origin
		if ours == theirs {
			ours, theirs = t.user, other.user
		}
		if other.evict != nil && other.priority >= t.priority && ours.running == 0 && holdsSeveral(l, theirs) {
			q.ceding = other
			q.evict(other)
			return
		}
	}
}

func holdsSeveral(l *lane, s *share) bool {
	held := 0
	for _, t := range l.running {
		if t.origin == s || t.user == s {
			held++
		}
	}
	return held > 1
}

// shed refuses the waiting queries that there is no room or no time for.
func (q *Queue) shed() {
	if q.backlog == 0 {
		return
	}
	if waiting := q.waiting[Query]; len(waiting) > q.backlog {
		// The client with the most in the queue loses its costliest, so a flood cannot keep others out.
		newestFirst := slices.Clone(waiting)
		slices.Reverse(newestFirst)
		q.refuse(slices.MaxFunc(newestFirst, func(a, b *Turn) int {
			return cmp.Or(cmp.Compare(a.origin.present, b.origin.present), cmp.Compare(a.user.present, b.user.present), a.due().Compare(b.due()))
		}), fmt.Sprintf("%d queries are already waiting", q.backlog))
	}

	// Only a client's own earlier work is sure to go first, so the wait is at least that shared among the slots.
	type line struct {
		user *share
		lane int
	}
	ahead, now := map[line]time.Duration{}, time.Now()
	for i := 0; i < len(q.waiting[Query]); i++ {
		t := q.waiting[Query][i]
		if t.cost == 0 {
			continue
		}
		own, slots := line{t.user, q.firstFit(t)}, 0
		for _, l := range q.lanes {
			if l.fits(t) {
				slots += l.Slots
			}
		}
		wait := ahead[own] / time.Duration(slots)
		if deadline, ok := t.ctx.Deadline(); ok && wait > 0 && now.Add(wait+t.cost).After(deadline) {
			q.refuse(t, fmt.Sprintf("this client's earlier queries will take %v or more, which leaves too little time for this one", wait.Round(time.Millisecond)))
			i--
			continue
		}
		ahead[own] += t.cost
	}
}

func (q *Queue) refuse(t *Turn, why string) {
	q.dequeue(t)
	q.part(t)
	q.stats[t.priority].Refused++
	t.refusal = fmt.Errorf("%w: %s", ErrOverloaded, why)
	close(t.decided)
}
