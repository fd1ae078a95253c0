package export

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// A refusal does not say which samples it is about, or whether the receiver kept the rest. The search finds out by trying.
// It halves a part until the receiver takes it, or it has one series. It then walks through that series from the oldest sample,
// and passes none before it is taken or given up, since one that is taken early makes those before it out of order.

const (
	// searchesAtOnce is how many requests of a search are under way together.
	searchesAtOnce = 16
	// refusalsInStreak is how often a sample must be refused alone, with another taken between. One outage cannot explain that,
	// wherever it begins or ends. A series' first bad sample takes one refusal more, in case the receiver refuses requests at random.
	refusalsInStreak, refusalsAtFirst = 2, 3
)

// bounds limits a search to the parts that were held by some time, and to a deadline unless that is zero.
type bounds struct{ heldBy, deadline time.Time }

func (b bounds) over() bool { return !b.deadline.IsZero() && time.Now().After(b.deadline) }

// search takes each part as far as it can now go.
func (o *outbox) search(ctx context.Context, within bounds) error {
	var due, later []part
	for _, p := range o.parts {
		if p[0].since.After(within.heldBy) {
			later = append(later, p)
		} else {
			due = append(due, p)
		}
	}
	if len(due) == 0 {
		return nil
	}
	defer o.report()
	err := o.checkOpen(ctx, anyOf(slices.Concat(due...)))
	var walked, blocked []part
	for err == nil && len(due) > 0 && !within.over() {
		var done []part
		due, done, err = o.stepEach(ctx, due, within)
		for _, p := range done {
			if p[0].refusals > 0 {
				blocked = append(blocked, p)
			} else {
				walked = append(walked, p)
			}
		}
		if err == nil && len(due) == 0 && len(blocked) > 0 {
			due, blocked, err = o.unblock(ctx, blocked)
		}
	}
	if err == nil {
		err = o.skipStreaks(ctx, slices.Concat(walked...))
	}
	o.parts = slices.Concat(due, later, blocked, walked)
	o.forgetSettled()
	return err
}

// checkOpen fails if the receiver takes no request at all, as at a wrong address. It first offers a suspect's oldest sample.
// While nothing else is sent, that notices a receiver that was mended.
func (o *outbox) checkOpen(ctx context.Context, s *suspect) error {
	taken, err := o.offerRun(ctx, s, 1)
	if err != nil || taken {
		return err
	}
	err = o.to.checkOpen(ctx)
	if err != nil && o.witness.probe(ctx, s.Labels, o.harmlessTime()) {
		return nil
	}
	return err
}

// unblock returns as due the single series whose last refusal has a witness. It asks for one only if none has.
func (o *outbox) unblock(ctx context.Context, all []part) (due, blocked []part, err error) {
	if !slices.ContainsFunc(all, func(p part) bool { return !o.lacksWitness(p[0]) }) {
		_, err = o.witness.ask(ctx, anyOf(slices.Concat(all...)).Labels, o.harmlessTime())
	}
	for _, p := range all {
		if o.lacksWitness(p[0]) {
			blocked = append(blocked, p)
		} else {
			due = append(due, p)
		}
	}
	return due, blocked, err
}

// lacksWitness reports whether a suspect's first sample was refused alone, and the receiver has taken none since.
func (o *outbox) lacksWitness(s *suspect) bool { return s.refusals > 0 && !o.to.tookSince(s.refusedAt) }

func anyOf(p part) *suspect { return p[rand.IntN(len(p))] }

// stepEach takes one step in each part. It returns the parts that need another, and the single series that were walked.
func (o *outbox) stepEach(ctx context.Context, parts []part, within bounds) (due, walked []part, err error) {
	next := make([][]part, len(parts))
	var group errgroup.Group
	group.SetLimit(searchesAtOnce)
	// After a failure no new step begins, but those under way get their answers, lest their samples be repeated.
	failed, fail := context.WithCancel(ctx)
	defer fail()
	for i, p := range parts {
		group.Go(func() (err error) {
			switch {
			case failed.Err() != nil || within.over():
				next[i] = []part{p}
			case len(p) == 1:
				err = o.walk(ctx, p[0], within)
			default:
				next[i], err = o.halve(ctx, p)
			}
			if err != nil {
				fail()
			}
			return err
		})
	}
	err = errors.Join(group.Wait(), ctx.Err())
	for i, p := range parts {
		if next[i] == nil {
			walked = append(walked, p)
		}
		for _, rest := range next[i] {
			rest = o.withoutSettled(rest)
			if len(rest) > 0 {
				due = append(due, rest)
			}
		}
	}
	return due, walked, err
}

// halve offers a batch of a part's oldest samples, and splits the part if that is refused.
func (o *outbox) halve(ctx context.Context, p part) ([]part, error) {
	var request batch
	counts := make([]int, len(p))
	for i, s := range p {
		counts[i] = request.addRun(s.Labels, s.Samples)
	}
	taken, err := o.to.offer(ctx, request.series)
	if err != nil {
		return []part{p}, err
	}
	if !taken {
		return []part{slices.Clip(p[:len(p)/2]), p[len(p)/2:]}, nil
	}
	for i, s := range p {
		o.remove(s, counts[i])
	}
	return []part{p}, nil
}

// walk offers the samples of one series in order, until a refusal lacks a witness.
// It offers one at a time after a refusal, and twice as many after each success.
func (o *outbox) walk(ctx context.Context, s *suspect, within bounds) error {
	for count := 1; o.mayWalk(s) && !o.lacksWitness(s) && !within.over(); {
		taken, err := o.offerRun(ctx, s, count)
		switch {
		case err != nil:
			return err
		case taken:
			count = min(2*count, batchSamples)
		case count > 1:
			count = 1
		default:
			o.countRefusal(s)
		}
	}
	return nil
}

// countRefusal gives a suspect's first sample up if it has now been refused alone often enough.
func (o *outbox) countRefusal(s *suspect) {
	s.refusals++
	s.refusedAt = o.to.now()
	needed := refusalsAtFirst
	if o.streaks.has(s.hash) {
		needed = refusalsInStreak
	}
	// An outage refuses each series once, which must not use the allowance up.
	if s.refusals == needed-1 {
		o.charge(s)
	}
	if s.refusals >= needed {
		o.streaks.extend(s.hash)
		o.giveUp(s, 1)
	}
}

// offerRun offers up to count of a suspect's first samples, and removes them if they are taken.
func (o *outbox) offerRun(ctx context.Context, s *suspect, count int) (taken bool, err error) {
	var request batch
	count = request.addRun(s.Labels, s.oldest(count))
	taken, err = o.to.offer(ctx, request.series)
	if taken {
		o.remove(s, count)
		o.streaks.end(s.hash)
	}
	return taken, err
}

// offerAhead offers one of a suspect's samples out of turn, and removes it if it is taken. That may put those before it out of order.
func (o *outbox) offerAhead(ctx context.Context, s *suspect, at int) (taken bool, err error) {
	sample := s.Samples[at]
	taken, err = o.to.offer(ctx, []series.Series{{Labels: s.Labels, Samples: []series.Sample{sample}}})
	if taken {
		copy(s.Samples[1:], s.Samples[:at])
		s.Samples[0] = sample
		o.remove(s, 1)
	}
	return taken, err
}

func (o *outbox) giveUp(s *suspect, count int) {
	o.remove(s, count)
	o.givenUp.Add(int64(count))
}

// report logs what was given up. A receiver that kept part of a request may refuse that part as a repeat, so it can have some of it.
func (o *outbox) report() {
	count := o.givenUp.Swap(0)
	if count > 0 {
		last := o.to.latestRefusal()
		o.to.log.Error("The receiver has refused samples, which are not sent again", "at_most", count, "status", last.status, "reason", last.reason)
	}
}

// oldest returns up to count of a suspect's first samples.
func (s *suspect) oldest(count int) []series.Sample { return s.Samples[:min(count, len(s.Samples))] }
