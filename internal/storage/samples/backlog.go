package samples

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// A sender that works through a backlog is live, though its newest sample may be hours old. The times of its samples cannot
// tell it from one that ended then. When they arrive can.

// sustained is how long old samples must keep coming, in milliseconds. A quick load of history says nothing of who is live.
const sustained = 10_000

// advance is how the newest sample of a family has moved, by the clock.
type advance struct {
	newest int64
	// since and last are when it began to move, and when it last did. They are 0 until a write has moved it.
	since, last int64
}

// note takes in the newest sample of a series. Now is 0 for one that no write has just brought.
func (a *advance) note(newest, now int64) {
	if newest <= a.newest {
		return
	}
	if now != 0 {
		a.moved(newest, now)
	}
	a.newest = newest
}

func (a *advance) moved(to, now int64) {
	if now-a.last > Silence {
		a.since = now
	}
	a.newest, a.last = to, now
}

// follow takes in a series that a write has moved on. If one of a sender's queues is late, its series trail the family's others.
//
// They also do if one queue catches up in a leap, as it does through another agent whose samples are then fetched.
func (f *family) follow(t *tail, now int64) {
	t.trails = !t.stale && t.newest <= f.advance.newest-Silence
	leaps := t.newest >= f.advance.newest+Silence && t.newest > now-Silence
	switch {
	case t.trails:
		f.trailing.moved(t.newest, now)
	case leaps && f.advance.liveUntil() >= now && f.trailing.liveUntil() < now:
		f.trailing, f.leftAt = f.advance, f.advance.newest
	}
}

// awaits reports whether a series is in a queue that is still sending old samples. One that the queue has left behind has ended.
func (f *family) awaits(t tail) bool {
	trails := t.trails || !t.stale && t.newest <= f.leftAt
	return trails && f.trailing.liveUntil() != 0 && t.newest > f.trailing.newest-Silence
}

// liveUntil returns until when a family with a backlog counts as live, or 0 if it has none.
func (a *advance) liveUntil() int64 {
	if a.last-a.since < sustained || a.last-a.newest <= Patience {
		return 0
	}
	return a.last + Silence - 1
}

// backlog returns the times at which the family is still overdue, though PromQL no longer sees its series.
func (f *family) backlog() pane.Spans {
	if len(f.overdue) == 0 || f.overdue.Hull().To < f.advance.newest {
		return nil
	}
	return pane.Set(pane.Span{From: f.overdue.Hull().To + 1, To: f.advance.liveUntil()})
}

// Arrivals is advance for a whole source, of which only its progress in the raw store is seen, now and then.
type Arrivals struct{ advance advance }

// Note takes in that progress. If the source has a backlog, it returns the progress with that.
func (a *Arrivals) Note(p pane.Progress, now int64) (_ pane.Progress, backlog bool) {
	a.advance.note(Newest(p), now)
	until := a.advance.liveUntil()
	if until < now {
		return p, false
	}
	p.Lags = slices.Clone(p.Lags)
	for _, lag := range p.Lags {
		if end := lag.Spans.Hull().To; end >= a.advance.newest { // The other metrics have ended.
			p.Lags = append(p.Lags, pane.Lag{Spans: pane.Set(pane.Span{From: end + 1, To: until}), Metrics: lag.Metrics, Backlog: true})
		}
	}
	return p, true
}

// Newest returns the time of the newest sample behind some progress that was read from the raw store.
func Newest(p pane.Progress) (newest int64) {
	for _, lag := range p.Lags {
		if !lag.Backlog && len(lag.Spans) > 0 {
			newest = max(newest, lag.Spans.Hull().To-Silence+1)
		}
	}
	return newest
}
