package ruler

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/rules"
)

// While an alerting rule has laggards, the alerts that they bear on do not begin. An incident may come and go meanwhile.
// So the rule reviews those times once the wait is over, and then sends the pages that it has missed.

// review is how far that has come.
type review struct {
	// fired has the alerts that have been firing since the first of the times, and missed those that should have.
	fired  map[uint64]bool
	missed alertSet
	// activeAt has, by alert, since when its condition had held at the last time that has been reviewed.
	activeAt map[uint64]time.Time
}

// newReview begins one with the alerts as they are.
func (a *alerting) newReview(at time.Time) *review {
	made := &review{fired: map[uint64]bool{}, missed: alertSet{}, activeAt: map[uint64]time.Time{}}
	a.each(func(active *alert) {
		if active.ActiveAt.Before(at) {
			made.activeAt[active.Labels.Hash()] = active.ActiveAt
		}
	})
	return made
}

// reviewAlerts reviews the times that no longer wait, and postpones at if any still does.
func (g *group) reviewAlerts(ctx context.Context, r *rule, at time.Time, lagging laggards) {
	r.postponed = slices.DeleteFunc(r.postponed, at.Add(-validFor-g.interval).After)
	if len(lagging) > 0 {
		r.postponed = append(r.postponed, at)
	}
	if len(r.postponed) == 0 {
		return
	}
	if r.review == nil {
		r.review = r.alerting.newReview(r.postponed[0])
	}
	r.alerting.each(func(active *alert) {
		if active.State == rules.StateFiring {
			r.review.fired[active.Labels.Hash()] = true
		}
	})
	if len(lagging) > 0 {
		return
	}
	for done := 0; len(r.postponed) > 0 && g.mayCatchUp(done); done++ {
		err := g.reviewFirst(ctx, r, at)
		if err != nil { // The present matters more. The next evaluation tries again.
			break
		}
		r.postponed = r.postponed[1:]
	}
	if len(r.postponed) > 0 {
		r.postponed = append(r.postponed, at)
	}
}

// reviewFirst reviews the rule's first postponed time.
func (g *group) reviewFirst(ctx context.Context, r *rule, now time.Time) error {
	ctx, release := g.ruler.charged(ctx)
	defer release()
	a, at := r.alerting, r.postponed[0]
	found, _, err := a.find(ctx, at, g.ruler.asker(g.definition, r.spec, later(g.writesBefore, g.began)), g.Limit)
	if err != nil {
		return err
	}
	activeAt, missed := r.review.activeAt, r.review.missed
	maps.DeleteFunc(activeAt, func(key uint64, _ time.Time) bool { return found[key] == nil })
	for key, then := range found {
		if activeAt[key].IsZero() {
			activeAt[key] = at
		}
		if at.Sub(activeAt[key]) < a.periods().pending || r.review.fired[key] {
			continue
		}
		// Alertmanager notifies nobody of an alert that is resolved within its group_wait.
		then.ActiveAt, then.FiredAt, then.firesUntil = activeAt[key], now, now.Add(g.interval)
		if before := missed[key]; before != nil {
			then.firesUntil = before.firesUntil.Add(g.interval)
		}
		missed[key] = then
	}
	return nil
}

// addReviewed adds the missed alerts to found. Once the review is whole, the times that waited also count towards `for`.
func (r *rule) addReviewed(found alertSet) {
	if r.review == nil {
		return
	}
	for key, activeAt := range r.review.activeAt {
		if found[key] != nil && len(r.postponed) == 0 {
			found[key].ActiveAt = activeAt
		}
	}
	for key, then := range r.review.missed {
		if found[key] == nil {
			found[key] = then
		}
		found[key].ActiveAt, found[key].firesUntil = then.ActiveAt, then.firesUntil
	}
}

// dropReviewed forgets what addReviewed gave, once the tracker has it.
func (r *rule) dropReviewed() {
	if len(r.postponed) == 0 {
		r.review = nil
		return
	}
	clear(r.review.missed)
}
