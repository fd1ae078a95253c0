package samples

import (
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
	if a.newest = newest; now != 0 {
		if now-a.last > Silence {
			a.since = now
		}
		a.last = now
	}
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
