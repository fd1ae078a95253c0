package export

import (
	"context"
	"slices"
)

// search offers the claims of one source and one origin.
//
// A refusal does not say which samples it is about, or whether the receiver kept the rest. So a search halves a group of series
// until the receiver takes it, or it has one series, and then walks through that. It begins with one sample of each series,
// since a receiver that has kept a part of a refused request takes the repeat only of a series' last sample.
type search struct {
	*shift
	account *account
	tally   *tally
	origin  origin
	// passedOver says that the receiver has not elected this origin.
	passedOver bool
	// hasResult says that some samples were taken, or some series' try has ended. Until then the search outlasts its shift,
	// or with a slow receiver each would begin the same halving again.
	hasResult bool
}

func (s *search) run(ctx context.Context, group []*claim) error {
	err := s.offerGroup(ctx, slices.Clone(group))
	if !s.passedOver {
		return err
	}
	for _, c := range group {
		s.account.oweReplica(s.origin, c.Times)
		c.Times, c.samples, c.left = nil, nil, nil
	}
	return err
}

// offerGroup offers twice as many samples of each series after each take.
func (s *search) offerGroup(ctx context.Context, group []*claim) error {
	for count := 1; ; {
		group = slices.DeleteFunc(group, func(c *claim) bool { return c.endIfDone() })
		if len(group) == 0 || s.passedOver || s.hasResult && !s.mayGoOn(ctx) {
			return nil
		}
		v, offered, err := s.offerRuns(ctx, group, count)
		switch {
		case err != nil:
			return err
		case v != refused:
			s.hasResult = true
			count = min(2*count, batchSamples)
		case count > 1 && offered > 1:
			count = 1
		case len(group) > 1:
			return s.offerParts(ctx, group)
		default:
			s.sent.standings.noteRefusedAlone(group[0].labels, group[0].hash)
			goesOn := group[0].step()
			// A lone step counts only if it gets as far as a take.
			s.hasResult = s.hasResult || !goesOn || len(group[0].samples) == 0 || group[0].seriesDebt != s.loneStepper
			if !goesOn {
				return nil
			}
			count = 1
		}
	}
}

// offerParts halves a group that was refused. Series that have been refused alone before likely will be again, and go singly.
func (s *search) offerParts(ctx context.Context, group []*claim) error {
	size := (len(group) + 1) / 2
	if !slices.ContainsFunc(group, func(c *claim) bool { return !c.walker.isSuspect() }) {
		size = 1
	}
	for part := range slices.Chunk(group, size) {
		err := s.offerGroup(ctx, slices.Clone(part))
		if err != nil {
			return err
		}
	}
	return nil
}

// offerRuns offers up to count samples of each claim, from within one stretch. It returns how many that were in all.
func (s *search) offerRuns(ctx context.Context, group []*claim, count int) (_ verdict, offered int, _ error) {
	var request batch
	counts := make([]int, len(group))
	for i, c := range group {
		counts[i] = request.addRun(c.labels, c.samples[:min(count, c.walker.longestRun())])
	}
	v, last, err := s.offer(ctx, request.series)
	if err != nil {
		return v, 0, err
	}
	s.passedOver = v == notElected
	if v == refused {
		s.account.answer = last
	}
	if v != taken {
		return v, request.samples, nil
	}
	s.tally.noteTaken(request.series)
	for i, c := range group {
		if counts[i] > 0 {
			c.taken = max(c.taken, c.samples[counts[i]-1].T)
			c.samples = c.samples[counts[i]:]
			c.walker.noteTake()
		}
	}
	return v, request.samples, nil
}

// step reports whether the walk goes on after its first sample was refused alone.
func (c *claim) step() bool {
	count := c.walker.step()
	c.leave(count)
	return count > 0
}

func (c *claim) endIfDone() bool {
	if len(c.samples) == 0 {
		c.walker.noteEnd()
	}
	return len(c.samples) == 0
}
