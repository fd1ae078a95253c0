package replica

import (
	"context"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/assert"
)

// copyReads notes how far back the selects of series other than beats reach.
type copyReads struct {
	storage.Querier
	oldest *int64
}

func (r copyReads) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if slices.Contains(matchers, noBeats) {
		*r.oldest = min(*r.oldest, hints.Start)
	}
	return r.Querier.Select(ctx, sorted, hints, matchers...)
}

// takeOver has a new grader go on with some series. It returns the time of the oldest samples that it reads.
func (s *ownedStore) takeOver(all sent) (oldest int64) {
	oldest = math.MaxInt64
	s.grader, s.given = Grader{}, nil
	s.recalled = storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
		q, err := s.Querier(from, to)
		return copyReads{Querier: q, oldest: &oldest}, err
	})
	s.play(all)
	return oldest
}

// bothSend has two replicas send x and y every 10 s from one second to another, but for a's y.
func bothSend(from, to int64, y samples) sent {
	return sent{of("a", "x"): scrapes(from, to, 0), of("a", "y"): y, of("b", "x"): scrapes(from+3, to+3, 0), of("b", "y"): scrapes(from+3, to+3, 0)}
}

func TestANewOwnerReadsOnlyALookbackOfAHealthyPair(t *testing.T) {
	s := &ownedStore{testStore: newTestStore(t)}
	s.play(bothSend(0, 9000, scrapes(0, 9000, 0)))
	oldest := s.takeOver(bothSend(9010, 9100, scrapes(9010, 9100, 0)))
	assert.EqualValues(t, 9_000_000-lookback, oldest)
	assert.Empty(t, s.given)
}

func TestANewOwnerGradesAQueueThatHasBeenLateForAnyTime(t *testing.T) {
	for _, lastSent := range []int64{12_000, 11_990, 11_700, 9000, 600} {
		s := &ownedStore{testStore: newTestStore(t)}
		s.play(bothSend(0, 12_000, scrapes(0, lastSent, 0)))
		s.takeOver(bothSend(12_010, 12_600, nil))
		assert.Equal(t, s.shows("x", allTimes), s.shows("y", allTimes), lastSent)

		s.play(bothSend(12_610, 13_500, scrapes(lastSent+10, 13_500, 0)))
		caughtUp := seconds(max(lastSent, 6000), 13_500)
		assert.Equal(t, s.shows(`x{__replica__="a"}`, caughtUp), s.shows("x", caughtUp), lastSent)
	}
}

func TestANewOwnerGradesARequestThatWasLostInTheTakeover(t *testing.T) {
	s := &ownedStore{testStore: newTestStore(t)}
	s.play(bothSend(0, 900, scrapes(0, 900, 0)))
	s.takeOver(bothSend(910, 1500, scrapes(920, 1500, 0)))
	assert.Equal(t, []string{"a (short) 910"}, s.given)
}

func TestANewOwnerCompletesNoRoundThatLacksALostRequest(t *testing.T) {
	s := &ownedStore{testStore: newTestStore(t)}
	all := bothSend(0, 1200, scrapes(0, 900, 0))
	all[of("a", "z")], all[of("b", "z")] = slices.Concat(scrapes(0, 990, 0), scrapes(1010, 1200, 0)), scrapes(3, 1203, 0)
	s.play(all)
	s.takeOver(sent{of("a", "y"): scrapes(910, 1200, 0)})
	assert.Contains(t, s.given, "a (completed) 1010")
	assert.NotContains(t, s.given, "a (completed) 1000")
}

func TestANewOwnerGradesALateQueueOnceTheOtherReplicaIsBack(t *testing.T) {
	s := &ownedStore{testStore: newTestStore(t)}
	s.play(bothSend(0, 900, scrapes(0, 900, 0)))
	s.play(sent{of("a", "x"): scrapes(910, 3000, 0), of("a", "y"): scrapes(910, 1500, 0)})
	s.takeOver(sent{of("a", "x"): scrapes(3010, 3300, 0)})
	s.play(bothSend(3310, 3900, nil))
	assert.Equal(t, s.shows("x", seconds(3400, 3900)), s.shows("y", seconds(3400, 3900)))
}
