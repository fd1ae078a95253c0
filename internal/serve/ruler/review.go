package ruler

import (
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
)

// The mends of release 0.5 could spoil a point, or leave it wrong. So the times that it has covered are evaluated once more.
// That review goes from the oldest, which are the first to pass the age for mends. It takes one window in a turn, after all other work.

const (
	// leastReviewed is the fewest times in a window. With fewer, times could age faster than they are reviewed.
	leastReviewed = 16
	// reviewTries is how many turns a window's hindered times get.
	reviewTries = 3
)

// review is how far a group's has come.
type review struct {
	// Unless it isReviewed, the times from reviewed to reviewUntil are left.
	reviewed, reviewUntil int64
	isReviewed            bool
	// window has the times that it has made stale, and tries counts the turns that have tried them all.
	window pane.Spans
	tries  int
}

// advanceReview follows a whole turn. Once the window is done, it makes the next stale.
func (b *mendBacklog) advanceReview(l *lineage, sizes *mendSizes) {
	if b.isReviewed {
		return
	}
	var left, untried pane.Spans
	for _, own := range b.rules {
		left, untried = left.Union(own.stale), untried.Union(own.stale.Subtract(own.hindered))
	}
	if len(untried.Intersect(b.window)) > 0 {
		return
	}
	b.tries++
	if len(left.Intersect(b.window)) > 0 && b.tries < reviewTries {
		return
	}
	for _, own := range b.rules {
		own.stale = own.stale.Subtract(b.window)
	}
	if len(b.window) > 0 {
		b.reviewed = b.window.Hull().To + 1
	}
	b.reviewed = max(b.reviewed, b.horizon-rulegroup.MendedFor.Milliseconds())
	interval, _ := l.intervals()
	steps := min(max(sizes.mostSteps(l.recorders...), leastReviewed), mendSteps)
	b.window, b.tries = pane.Set(pane.Span{From: b.reviewed, To: min(b.reviewed+steps*interval-1, b.reviewUntil)}), 0
	b.isReviewed = len(b.window) == 0
	for _, r := range l.recorders {
		b.of(r).touch(b.window)
	}
}
