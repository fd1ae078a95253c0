package schedule

import (
	"cmp"
	"slices"
	"time"
)

// standing is what one origin, or one of its users, has of a queue. It lasts while they have work there.
type standing struct {
	key standingKey
	// present counts the turns that wait or run.
	present, running int
	// served is the queue's count of turns when the standing last got one.
	served uint64
	// lastLong is how long its last turn in the lane for the longest work took, and refused when one was last refused.
	lastLong time.Duration
	refused  time.Time
}

type standingKey struct {
	Client
	wholeOrigin bool
}

// compare puts first the standing that holds fewer slots, and then the one that has gone longer without a turn.
func (s *standing) compare(other *standing) int {
	return cmp.Or(cmp.Compare(s.running, other.running), cmp.Compare(s.served, other.served))
}

func (t *Turn) standings() [2]*standing { return [2]*standing{t.origin, t.user} }

func (q *Queue) join(t *Turn, c Client) {
	enter := func(key standingKey) *standing {
		s := q.standings[key]
		if s == nil {
			s = &standing{key: key}
			q.standings[key] = s
		}
		s.present++
		return s
	}
	t.origin, t.user = enter(standingKey{Client{Origin: c.Origin}, true}), enter(standingKey{c, false})
}

func (q *Queue) part(t *Turn) {
	for _, s := range t.standings() {
		s.present--
		if s.present == 0 {
			delete(q.standings, s.key)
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
	if l.Limit > 0 || t.user.running > 0 || q.ceding != nil {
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

func holdsSeveral(l *lane, s *standing) bool {
	held := 0
	for _, t := range l.running {
		if t.origin == s || t.user == s {
			held++
		}
	}
	return held > 1
}
