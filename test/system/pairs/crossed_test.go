package pairs

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// drawCrossed returns a world of two groups, in which each replica stops sending one series of a different group.
// Neither replica is sound then, but each round is whole on one of them.
func drawCrossed(seed uint64) *agreeing {
	r := rand.New(rand.NewPCG(seed, 7))
	w := &agreeing{length: 70 * minute}
	for range pairNames {
		interval := second * oneOf[int64](r, 10, 15, 30, 60, 120, 300)
		w.groups = append(w.groups, schedule{interval: interval, phases: [2]int64{r.Int64N(interval), r.Int64N(interval)}})
	}
	w.played()
	for n, sent := range w.sent {
		late, from := oneOf(r, seriesKey{n, "ticks", ""}, seriesKey{n, "bucket", "2"}), 25*minute+r.Int64N(15*minute)
		sent[late] = slices.DeleteFunc(sent[late], func(s series.Sample) bool { return s.T >= from })
	}
	return w
}

// gradesTellGroupsApart reports whether two groups have different intervals, and no rounds that coincide to within jitter.
// Otherwise both groups' rounds are graded short, and each series comes from whichever replica has it.
func (w *agreeing) gradesTellGroupsApart() bool {
	const commonDivisor, jitter = 5 * second, 50
	one, other := w.groups[0], w.groups[1]
	for n := range pairNames {
		apart := (one.phases[n]%commonDivisor - other.phases[n]%commonDivisor + commonDivisor) % commonDivisor
		if min(apart, commonDivisor-apart) <= jitter {
			return false
		}
	}
	return one.interval != other.interval
}

func TestALateQueueMixesNoRoundWhileTheOtherReplicaOwesASlowerGroup(t *testing.T) {
	assertLack(t, mixed, 13460)
}

func TestASeriesLosesNoRoundThatEitherOfTwoShortReplicasHas(t *testing.T) {
	// In 292 two groups of one replica have rounds at the very same times.
	for _, seed := range []uint64{47, 91, 266, 292, 350, 396, 596, 707, 763, 858} {
		assert.Empty(t, drawCrossed(seed).judge(t)[hole], seed)
	}
}

func TestARoundWithinTheJitterOfAnotherGroupsLosesNoLabel(t *testing.T) {
	assert.Empty(t, drawCrossed(91).judge(t)[noLabel])
}

func TestTheSpanChangesNothingOfReplicasThatAreBothShort(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{101, 266, 292, 350, 396, 596, 707, 763, 858} {
		w := drawCrossed(seed)
		st := w.store()
		for _, metric := range []string{"ticks", "bucket"} {
			pieces := shown{}
			for from := int64(0); from <= w.length; from += minute {
				for name, part := range read(t, st, pane.Span{From: from, To: min(from+minute-1, w.length)}, metric) {
					pieces[name] = append(pieces[name], part...)
				}
			}
			assert.Equal(t, read(t, st, pane.Span{To: w.length}, metric), pieces, seed)
		}
	}
}

func TestAWriteThatBringsBackAShortRoundSaysSo(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{266, 350, 763} {
		eachWrite(t, drawCrossed(seed).trace(), cutTail, func(before, after *store, past pane.Span, revises bool) {
			if !revises {
				assert.Equal(t, readEither(t, before, past, "ticks"), readEither(t, after, past, "ticks"), "seed %d at %d", seed, after.now)
			}
		})
	}
}

func TestReplicasThatAreShortInDifferentGroupsShowWholeRounds(t *testing.T) {
	t.Parallel()
	for i := range longtest.Size(uint64(60), 400) {
		w := drawCrossed(*first + i)
		found := w.judge(t)
		for _, f := range []flaw{hole, noLabel, twoLabels, twice, tornAtStop, fall, unsent} {
			assert.Empty(t, found[f], "seed %d: %s: %v", *first+i, f, w)
		}
		if w.gradesTellGroupsApart() {
			assert.Empty(t, found[mixed], "seed %d: %v", *first+i, w)
		}
	}
}

// The series is a rule's, which has no result for most of the hole, and the other replica's copy is in a late queue.
func TestAHoleMakesNoRoundShortAfterTheOtherReplicasCopyHasStopped(t *testing.T) {
	assertLack(t, mixed, 100732)
}
