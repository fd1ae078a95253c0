package ruler

import "time"

// slowSweep is how long a live sweep takes before it counts as holding up the group's other rules.
const slowSweep = 5 * time.Second

// liveSweep bounds what a rule that fails slowly costs its group. If the newest time is unknown, a slow sweep ends at its
// second failure: that of a range and the newest time, or that of the newest time and the oldest that has no outcome.
type liveSweep struct {
	began, newest time.Time
	// expectsFailure has the sweep begin with an instant and not a range, which leaves a query for the oldest times.
	expectsFailure bool
	// These say which of its queries have failed.
	lacksNewest, hasLostRange bool
}

// isHoldingUp reports whether the sweep is to spare its queries. It may be nil.
func (l *liveSweep) isHoldingUp() bool {
	return l != nil && l.lacksNewest && time.Since(l.began) >= slowSweep
}

func (l *liveSweep) note(o outcome) {
	if l != nil && o.at.Equal(l.newest) {
		l.lacksNewest = o.isUnknown()
	}
}

func (l *liveSweep) noteLostRange() {
	if l != nil {
		l.hasLostRange = true
	}
}
