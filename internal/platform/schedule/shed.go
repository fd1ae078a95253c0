package schedule

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A refusal is of use only if it is quick, but what a heavy query costs is known only once one has ended. So the queue decides
// within a query's first second, on a guess that errs towards refusing. A later refusal means that even this was too hopeful.

// LongestWait is how long other work may hold a query up on one node before it is refused. A dashboard gives up
// after 30 seconds without telling its deadline, and then shows no reason.
const LongestWait = 10 * time.Second

// PatienceAfter returns the Work.Patience that is left after a wait. It is never 0, which would mean no limit.
func PatienceAfter(patience, waited time.Duration) time.Duration { return max(patience-waited, 1) }

const (
	decideWithin = time.Second
	// A query that gives up within shortWait learns soon enough by waiting, so no guess turns it away.
	shortWait = 5 * time.Second
	// shedEvery is how often the guesses are brought up to date while queries wait.
	shedEvery = decideWithin / 10
	// Work that has not ended is taken to need guessFactor times as long as it has had, up to longestGuess.
	guessFactor, longestGuess = 10, 10 * time.Second
)

// guess returns what a client's queries are taken to cost, if none of their kind has ended lately. It goes by the client's newest
// long work, since older work that is still running may be the one slow panel of a dashboard.
func (q *Queue) guess(user *standing, now time.Time) time.Duration {
	var newest time.Duration
	for _, t := range q.lanes[len(q.lanes)-1].running {
		if age := now.Sub(t.began); t.user == user && (newest == 0 || age < newest) {
			newest = age
		}
	}
	return max(user.lastLong, min(guessFactor*newest, longestGuess))
}

// shedLater has shed run again for as long as queries wait.
func (q *Queue) shedLater() {
	if q.shedding || len(q.waiting[Query]) == 0 {
		return
	}
	q.shedding = true
	time.AfterFunc(shedEvery, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.shedding = false
		q.shed()
	})
}

// shed refuses the waiting queries that there is no room or no time for.
func (q *Queue) shed() {
	if q.backlog == 0 {
		return
	}
	defer q.shedLater()
	q.refuseOverdue()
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
		user *standing
		lane int
	}
	ahead, now := map[line]time.Duration{}, time.Now()
	for i := 0; i < len(q.waiting[Query]); i++ {
		t := q.waiting[Query][i]
		waited := now.Sub(t.arrived) + t.least // An evicted query has run for that long before it came back.
		deadline, limited := t.ctx.Deadline()
		guessing := !limited || deadline.Sub(t.arrived) > shortWait
		if t.cost == 0 {
			// New kinds are tried one at a time, so a flood of them would take long to be found heavy.
			if guessing && waited >= decideWithin && t.user.refused.After(t.arrived) {
				q.refuse(t, "this client's earlier queries leave no time to try this one")
				i--
			}
			continue
		}
		cost := t.cost
		if guessing && !t.known {
			cost = max(cost, q.guess(t.user, now))
		}
		expected := &Turn{priority: t.priority, cost: cost, known: t.known}
		own, slots := line{t.user, q.firstFit(expected)}, 0
		for _, l := range q.lanes {
			if l.fits(expected) {
				slots += l.Slots
			}
		}
		wait := ahead[own] / time.Duration(slots)
		need := wait + cost
		switch young := waited <= decideWithin; {
		case !guessing:
		case young && t.known:
			need += need / 8 // so that one that only just fits is not refused later, when costs have drifted
		case young:
			// The client's running work has yet to end as well, and what is in the lanes for short work will come back.
			need += cost * time.Duration(t.user.running) / time.Duration(slots)
		case !t.known:
			need = time.Duration(int64(wait/cost)) * t.cost // It was let in on a guess, and only what is certain can now turn it away.
		}
		if limited && wait > 0 && now.Add(need).After(deadline) {
			q.refuse(t, fmt.Sprintf("this client's earlier queries may take %v, which leaves too little time for this one", wait.Round(time.Millisecond)))
			i--
			continue
		}
		ahead[own] += cost
	}
}

// refuseOverdue refuses the queries whose patience has run out, whatever was expected when they came.
func (q *Queue) refuseOverdue() {
	now := time.Now()
	for _, t := range slices.Backward(q.waiting[Query]) {
		if t.patience != 0 && now.Sub(t.arrived) >= t.patience {
			q.refuse(t, "the query has waited too long for its turn")
		}
	}
}

func (q *Queue) refuse(t *Turn, why string) {
	q.dequeue(t)
	q.part(t)
	q.stats[t.priority].Refused++
	t.user.refused = time.Now()
	t.refusal = fmt.Errorf("%w: %s", ErrOverloaded, why)
	close(t.decided)
}
