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
// since one that is taken early makes those before it out of order.

// searchesAtOnce is how many requests of a search are under way together.
const searchesAtOnce = 16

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
	err := o.offerAny(ctx, slices.Concat(due...))
	if err == nil {
		err = o.to.checkOpen(ctx)
	}
	var walked []part
	for err == nil && len(due) > 0 && !within.over() {
		var done []part
		due, done, err = o.stepEach(ctx, due, within)
		walked = append(walked, done...)
	}
	if err == nil {
		err = o.skipStreaks(ctx, slices.Concat(walked...))
	}
	o.parts = nil
	for _, p := range slices.Concat(due, later, walked) {
		p = o.withoutSettled(p)
		if len(p) > 0 {
			o.parts = append(o.parts, p)
		}
	}
	return err
}

// offerAny offers alone the oldest sample of a random series. While nothing else is sent, that notices a receiver that was mended.
func (o *outbox) offerAny(ctx context.Context, among part) error {
	s := anyOf(among)
	if len(s.Samples) == 0 { // A scout has just sent its last.
		return nil
	}
	_, err := o.offerRun(ctx, s, 0, 1)
	return err
}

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
		o.remove(s, 0, counts[i])
	}
	return []part{p}, nil
}

// walk settles the samples of one series that were refused before, and offers the others in order.
// It offers one at a time after a refusal, and twice as many after each success.
func (o *outbox) walk(ctx context.Context, s *suspect, within bounds) error {
	err := o.confirm(ctx, s)
	if err != nil || !o.mayWalk(s) {
		return err
	}
	if s.refused > 0 { // If the receiver has changed its mind, the oldest sample must go first.
		_, err = o.offerRun(ctx, s, 0, 1)
	}
	wasOpen := false
	for count := 1; err == nil && o.mayWalk(s); {
		var taken bool
		taken, err = o.offerRun(ctx, s, s.refused, count)
		switch {
		case err != nil:
		case taken:
			count, wasOpen = min(2*count, batchSamples), true
		case count > 1:
			count, wasOpen = 1, false
		default:
			// The walk passes a sample only if the receiver was open just before and just after it refused that.
			err = o.to.checkOpen(ctx)
			if err != nil || !wasOpen {
				wasOpen = true
				continue
			}
			o.charge(s)
			s.refused++
			s.refusedAt = o.to.now()
			o.changes.Add(1)
		}
		if within.over() {
			break
		}
	}
	return err
}

// confirm offers once more each sample that was refused alone, if the receiver has since taken others. A second refusal is final.
// One outage cannot explain both refusals, wherever it begins or ends.
func (o *outbox) confirm(ctx context.Context, s *suspect) error {
	for s.refused > 0 && o.to.tookSince(s.refusedAt) {
		taken, err := o.offerRun(ctx, s, 0, 1)
		if err != nil || taken {
			return err
		}
		if s.passed == 0 {
			o.streaks.extend(s.hash)
		}
		o.giveUp(s, 1)
	}
	return nil
}

// offerRun offers up to count samples of a series, beginning at an index, and removes them if they are taken.
func (o *outbox) offerRun(ctx context.Context, s *suspect, at, count int) (taken bool, err error) {
	var request batch
	count = request.addRun(s.Labels, s.Samples[at:min(at+count, len(s.Samples))])
	taken, err = o.to.offer(ctx, request.series)
	if !taken {
		return false, err
	}
	o.remove(s, at, count)
	o.streaks.end(s.hash)
	// If one of the refused samples was taken, then the receiver has changed its mind, and the walk begins again.
	s.refused, s.passed = at, at
	return true, nil
}

func (o *outbox) giveUp(s *suspect, count int) {
	o.remove(s, 0, count)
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
