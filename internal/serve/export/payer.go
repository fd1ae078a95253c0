package export

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

const (
	// visitsAtOnce is how many sources' debts are read and offered together.
	visitsAtOnce = 16
	// loneStepEvery is how often one series may step over refused samples while the receiver takes none at all.
	loneStepEvery = time.Minute
	// maxRetryPause is the longest between two tries of samples that lie behind.
	maxRetryPause = 10 * time.Minute
)

// payer reads owed samples from the store, and offers them again. It works between stretches, and never beside one.
type payer struct {
	*run
	// Samples that wait and those that lie behind each have a budget, so that neither starves the other.
	forWaiting, forBehind *budget
	loneStepAt            time.Time
	// wasSpent says that the last round ran out of the budget for samples that wait.
	wasSpent bool
}

// round is the outcome of paying for a while.
type round struct {
	// spent says that the budget ended it, and stuck that another at once would do no more.
	spent, stuck bool
}

// shift is a time of paying from one budget.
type shift struct {
	*payer
	budget   *budget
	deadline time.Time
	// loneStepper is the series that may step without a witness, or nil.
	loneStepper           *seriesDebt
	worked, spent, failed atomic.Bool
}

// visit is some work on one account. Those of the earliest turn go first.
type visit struct {
	turn time.Time
	do   func(context.Context) error
}

func newPayer(r *run) *payer {
	return &payer{run: r, forWaiting: newBudget(20_000, 10), forBehind: newBudget(1000, 1)}
}

// payAll uses the pause between two backlogs. What lies behind gets a part of it, however much waits.
func (p *payer) payAll(ctx context.Context, deadline time.Time) {
	p.payWaiting(ctx, never, deadline.Add(-pause/5))
	s := &shift{payer: p, budget: p.forBehind, deadline: deadline}
	if time.Now().After(deadline) {
		s.deadline = time.Now().Add(pause / 5)
	}
	for s.visitAll(ctx, s.visitsBehind()) {
		p.settle()
	}
}

// payWaiting tries the samples that wait, as far as they are due or hold up those of some time.
func (p *payer) payWaiting(ctx context.Context, next int64, deadline time.Time) round {
	s := &shift{payer: p, budget: p.forWaiting, deadline: deadline}
	p.settle()
	s.chooseLoneStepper()
	isDue := func(d *seriesDebt) bool {
		return d.waits(p.to) && d.isDue(p.to, p.owed.full() || d.wouldHarm(d.unstepped(p.to), next))
	}
	for again := true; again; p.settle() {
		again = s.visitAll(ctx, s.visitsOfReplicas(next))
		// The likeliest to be sound go first.
		for _, wanted := range []standing{proven, unproven, doubtful} {
			for _, isFresh := range []bool{true, false} {
				isChosen := func(d *seriesDebt) bool {
					return d.isFresh() == isFresh && p.sent.standings.of(d.labels, d.hash) == wanted && isDue(d)
				}
				again = s.visitAll(ctx, s.visitsWaiting(isChosen)) || again
			}
		}
		s.loneStepper = nil
	}
	p.wasSpent = s.spent.Load()
	return round{spent: s.spent.Load(), stuck: s.spent.Load() || s.failed.Load() || !s.worked.Load()}
}

// chooseLoneStepper picks one of the series that have waited long, while nothing was taken. If all that the export has to offer
// is stuck behind refused samples, no other witness can come.
func (s *shift) chooseLoneStepper() {
	if time.Since(s.loneStepAt) < loneStepEvery {
		return
	}
	candidates := 0
	for _, a := range s.owed.accounts {
		for _, d := range a.series {
			if d.isFresh() || d.waited() < patience || s.to.tookWithin(patience) {
				continue
			}
			candidates++
			if rand.IntN(candidates) == 0 {
				s.loneStepper = d
			}
		}
	}
	if s.loneStepper != nil {
		s.loneStepper.nextTry = time.Time{}
		s.loneStepAt = time.Now()
	}
}

// mayGoOn reports whether another request may begin.
func (s *shift) mayGoOn(ctx context.Context) bool {
	if s.budget.isSpent() {
		s.spent.Store(true)
	}
	return !s.spent.Load() && ctx.Err() == nil && time.Now().Before(s.deadline)
}

// visitAll reports whether it has made a visit, and more may follow. No two of the visits may be to one account.
func (s *shift) visitAll(ctx context.Context, visits []visit) bool {
	slices.SortFunc(visits, func(a, b visit) int { return a.turn.Compare(b.turn) })
	var group errgroup.Group
	group.SetLimit(visitsAtOnce)
	for _, v := range visits {
		if !s.mayGoOn(ctx) {
			break
		}
		s.worked.Store(true)
		group.Go(func() error { return v.do(ctx) })
	}
	err := group.Wait()
	if err != nil && !s.failed.Swap(true) && ctx.Err() == nil {
		s.Log.Warn("Cannot send owed samples, and will try again", "err", err)
	}
	return len(visits) > 0 && !s.failed.Load() && s.mayGoOn(ctx)
}

// inTurn returns as many of an account's chosen series as one request has room for, the earliest turn first.
func inTurn(a *account, isChosen func(*seriesDebt) bool, turnOf func(*seriesDebt) time.Time) (chosen []*seriesDebt) {
	for _, d := range a.series {
		if isChosen(d) {
			chosen = append(chosen, d)
		}
	}
	// A metric's series are mostly refused together, so a search parts them from the rest soonest if they are neighbours.
	slices.SortFunc(chosen, func(a, b *seriesDebt) int {
		return cmp.Or(turnOf(a).Compare(turnOf(b)), labels.Compare(a.labels, b.labels))
	})
	return chosen[:min(len(chosen), batchSamples)]
}

func (s *shift) visitsWaiting(isChosen func(*seriesDebt) bool) (visits []visit) {
	for _, a := range s.owed.accounts {
		chosen := inTurn(a, isChosen, func(d *seriesDebt) time.Time { return d.nextTry })
		if len(chosen) > 0 {
			visits = append(visits, visit{chosen[0].nextTry, func(ctx context.Context) error { return s.tryWaiting(ctx, a, chosen) }})
		}
	}
	return visits
}

func (s *shift) tryWaiting(ctx context.Context, a *account, chosen []*seriesDebt) error {
	var claims []*claim
	for _, d := range chosen {
		if s.wasSpent {
			d.stepUnoffered(s.to)
		}
		times := d.toTry(s.to)
		if len(times) == 0 {
			d.noteTry(s.to)
			continue
		}
		c := &claim{seriesDebt: d, times: times.Intersect(upTo(times[0].From + receiverWindow.Milliseconds()))}
		c.walker = newOrderedWalker(c, s.to, d == s.loneStepper)
		claims = append(claims, c)
	}
	err := s.pay(ctx, a, claims)
	if err != nil {
		for _, d := range chosen {
			d.postpone()
		}
	}
	return err
}

func (s *shift) visitsOfReplicas(next int64) (visits []visit) {
	for _, a := range s.owed.accounts {
		var first origin
		for from, d := range a.replicas {
			isDue := len(d.Times) > 0 && d.isDue(s.to, d.wouldHarm(d.Times.Subtract(upTo(s.to.boundary())), next))
			if isDue && (first == origin{} || d.nextTry.Before(a.replicas[first].nextTry)) {
				first = from
			}
		}
		if first != (origin{}) && !s.owed.full() {
			visits = append(visits, visit{a.replicas[first].nextTry, func(ctx context.Context) error { return s.tryReplica(ctx, a, first) }})
		}
	}
	return visits
}

// tryReplica offers the oldest stretch that a replica is owed. If that is not passed over again, the next is due at once.
func (s *shift) tryReplica(ctx context.Context, a *account, from origin) error {
	d := a.replicas[from]
	times := d.Times.Intersect(upTo(d.Times[0].From + stretchLength.Milliseconds()))
	into := newBatcher(s.run, a, s.offer)
	into.only = from
	defer into.close()
	err := s.resend(ctx, a, times, into)
	if err != nil || into.passedOver[from] {
		d.noteTry(s.to)
		return err
	}
	d.Times = d.Times.Subtract(times)
	d.beginWait(s.to)
	a.changed()
	return nil
}

// offer charges the budget. A request that fails is not repeated past the deadline.
func (s *shift) offer(ctx context.Context, all []series.Series) (verdict, answer, error) {
	v, last, err := s.to.offer(ctx, all, s.deadline)
	if err == nil {
		s.budget.charge(v)
	}
	return v, last, err
}

// resend sends the samples of some times as if they had just been written.
func (s *shift) resend(ctx context.Context, a *account, times pane.Spans, into *batcher) error {
	err := s.reread(ctx, a, times, s.toRead, into)
	if err != nil {
		return err
	}
	return into.flush(ctx)
}

func (s *shift) visitsBehind() (visits []visit) {
	now := time.Now()
	for _, a := range s.owed.accounts {
		isDue := func(d *seriesDebt) bool { return !now.Before(d.nextRetry) && len(d.behind(s.to)) > 0 }
		chosen := inTurn(a, isDue, func(d *seriesDebt) time.Time { return d.nextRetry })
		switch {
		case len(a.unread) > 0 && !now.Before(a.nextRead) && !s.owed.full():
			visits = append(visits, visit{a.nextRead, func(ctx context.Context) error { return s.sendUnread(ctx, a) }})
		case len(chosen) > 0:
			visits = append(visits, visit{chosen[0].nextRetry, func(ctx context.Context) error { return s.tryBehind(ctx, a, chosen) }})
		}
	}
	return visits
}

// sendUnread sends the oldest of a source's unread times. It reads more of them at once where they have few samples.
func (s *shift) sendUnread(ctx context.Context, a *account) error {
	times := a.unread.Intersect(upTo(a.unread[0].From + a.reach))
	into := newBatcher(s.run, a, s.offer)
	defer into.close()
	err := s.resend(ctx, a, times, into)
	if err != nil {
		a.nextRead = time.Now().Add(time.Minute)
		return err
	}
	a.nextRead = time.Now()
	a.unread = a.unread.Subtract(times)
	a.changed()
	if into.seen < 4*batchSamples {
		a.reach = min(2*a.reach, (24 * time.Hour).Milliseconds())
	} else if into.seen > 16*batchSamples {
		a.reach = max(a.reach/2, stretchLength.Milliseconds())
	}
	return nil
}

// tryBehind begins with the oldest samples. Those may be too old for good, so every second try begins at a random time.
func (s *shift) tryBehind(ctx context.Context, a *account, chosen []*seriesDebt) error {
	first := chosen[0].behind(s.to)
	from := first[0].From
	if chosen[0].retries%2 == 1 {
		span := first[rand.IntN(len(first))]
		from = span.From + rand.Int64N(span.To-span.From+1)
	}
	window := pane.Spans{{From: from, To: from + max(a.reach, receiverWindow.Milliseconds())}}
	var claims []*claim
	for _, d := range chosen {
		behind := d.behind(s.to)
		// A series that is owed older samples, and has not been refused those, must not be offered these before them.
		if times := behind.Intersect(window); len(times) > 0 && (d.retries%2 == 1 || behind[0].From >= from) {
			c := &claim{seriesDebt: d, times: times}
			c.walker = &looseWalker{claim: c}
			claims = append(claims, c)
		}
	}
	err := s.pay(ctx, a, claims)
	if err != nil {
		for _, c := range claims {
			c.nextRetry = time.Now().Add(time.Minute)
		}
	}
	return err
}
