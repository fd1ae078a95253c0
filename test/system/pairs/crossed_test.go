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
	w := &agreeing{groups: drawTwoScrapes(r, second, 10, 15, 30, 60, 120, 300), length: 70 * minute}
	return w.played().crossed(r, 25*minute, 15*minute)
}

// drawSlowCrossed is drawCrossed for intervals at which a round that takes another's place can come too late to revise that.
func drawSlowCrossed(seed uint64) *agreeing {
	r := rand.New(rand.NewPCG(seed, 8))
	w := &agreeing{groups: drawTwoScrapes(r, minute, 5, 9, 10, 15, 30, 60)}
	slowest := max(w.groups[0].interval, w.groups[1].interval)
	w.length = 18 * slowest
	return w.played().crossed(r, 6*slowest, 3*slowest)
}

func drawTwoScrapes(r *rand.Rand, unit int64, intervals ...int64) (groups []schedule) {
	for range pairNames {
		interval := unit * oneOf(r, intervals...)
		groups = append(groups, schedule{interval: interval, phases: [2]int64{r.Int64N(interval), r.Int64N(interval)}})
	}
	return groups
}

// crossed has each replica stop sending a series of its own group, within some time from the earliest.
func (w *agreeing) crossed(r *rand.Rand, earliest, within int64) *agreeing {
	for n := range w.sent {
		w.stop(n, oneOf(r, seriesKey{n, "ticks", ""}, seriesKey{n, "bucket", "2"}), earliest+r.Int64N(within))
	}
	return w
}

// stop takes away a replica's samples of a series from a time on.
func (w *agreeing) stop(replica int, key seriesKey, from int64) {
	w.sent[replica][key] = slices.DeleteFunc(w.sent[replica][key], func(s series.Sample) bool { return s.T >= from })
}

// drawBothShort returns a world with any groups, in which the replicas stop sending different series. Those may be of one group,
// or be its `up`.
func drawBothShort(seed uint64) *agreeing {
	r, w := rand.New(rand.NewPCG(seed, 9)), drawAgreeing(seed, pause)
	w.mishaps = nil
	w.played()
	keys := []seriesKey{{0, "ticks", ""}, {0, "bucket", "2"}, {0, "up", ""}}
	r.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	for n := range w.sent {
		late, from := keys[n], w.length/3+r.Int64N(w.length/5)
		late.group = r.IntN(len(w.groups))
		if len(w.sent[n][late]) == 0 {
			late.group = 0 // A group of rules has no `up`.
		}
		w.stop(n, late, from)
	}
	return w
}

// assertSoundSeries checks all that holds though no replica is sound, and returns the other flaws too.
func assertSoundSeries(t *testing.T, seed uint64, w *agreeing) map[flaw]string {
	t.Helper()
	found := w.judge(t)
	for _, f := range slices.Concat(flawsOfSeries, []flaw{hole, noLabel, twoLabels, twice, tornAtStop, fall, unsent}) {
		assert.Empty(t, found[f], "seed %d: %s: %v", seed, f, w)
	}
	return found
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

// Each replica lacks one other series, and both have every sample of the label.
func TestALabelThatTwoShortReplicasBothHaveLosesNoRound(t *testing.T) {
	t.Parallel()
	// In the first the label begins while the leader's rounds are left out. In the others it changes in a round that is rescued.
	for _, seed := range []uint64{5, 266, 47, 122, 296, 297, 448} {
		assertSoundSeries(t, seed, drawCrossed(seed))
	}
}

func TestSlowReplicasThatAreBothShortLoseNoRound(t *testing.T) {
	t.Parallel()
	seeds := []uint64{2, 21, 28, 32, 88, 286, 663, 804, 7_002_151}
	for i := range longtest.Size(uint64(20), 200) {
		seeds = append(seeds, *first+i)
	}
	for _, seed := range seeds {
		assertSoundSeries(t, seed, drawSlowCrossed(seed))
	}
}

func TestReplicasThatAreShortInAnyGroupsLoseNoRound(t *testing.T) {
	t.Parallel()
	seeds := []uint64{5, 15, 68, 70, 101, 158, 365, 791, 20133, 5_500_158} // In 68 and 101 an `up` has been late for hours.
	for i := range longtest.Size(uint64(20), 200) {
		seeds = append(seeds, *first+i)
	}
	for _, seed := range seeds {
		assertSoundSeries(t, seed, drawBothShort(seed))
	}
}

func TestAShortRoundIsShownIfTheOtherReplicaMissesIt(t *testing.T) {
	assertLack(t, lostRound, 111, 221, 567, 568)
}

func TestARoundWithinTheJitterOfAnotherGroupsLosesNoLabel(t *testing.T) {
	assert.Empty(t, drawCrossed(91).judge(t)[noLabel])
}

func TestTheSpanChangesNothingOfReplicasThatAreBothShort(t *testing.T) {
	t.Parallel()
	// The first have hourly rounds, of which a read has the fewest before its span.
	worlds := []*agreeing{drawSlowCrossed(28), drawSlowCrossed(32), drawSlowCrossed(663), drawBothShort(242), drawBothShort(329)}
	for _, seed := range []uint64{101, 266, 292, 350, 396, 596, 707, 763, 858} {
		worlds = append(worlds, drawCrossed(seed))
	}
	for _, w := range worlds {
		st, step := w.store(), w.length/70
		for _, metric := range []string{"ticks", "bucket", "state"} {
			pieces := shown{}
			for from := int64(0); from <= w.length; from += step {
				for name, part := range read(t, st, pane.Span{From: from, To: min(from+step-1, w.length)}, metric) {
					pieces[name] = append(pieces[name], part...)
				}
			}
			assert.Equal(t, read(t, st, pane.Span{To: w.length}, metric), pieces, "%v", w)
		}
	}
}

func TestAWriteThatBringsBackAShortRoundSaysSo(t *testing.T) {
	t.Parallel()
	for _, w := range []*agreeing{drawCrossed(266), drawCrossed(350), drawCrossed(763), drawSlowCrossed(28), drawSlowCrossed(88)} {
		eachWrite(t, w.trace(), cutTail, func(before, after *store, past pane.Span, revises bool) {
			if revises {
				return
			}
			for _, metric := range []string{"ticks", "state"} {
				assert.Equal(t, readEither(t, before, past, metric), readEither(t, after, past, metric), "%v at %d", w, after.now)
			}
		})
	}
}

func TestReplicasThatAreShortInDifferentGroupsShowWholeRounds(t *testing.T) {
	t.Parallel()
	for i := range longtest.Size(uint64(60), 400) {
		w := drawCrossed(*first + i)
		found := assertSoundSeries(t, *first+i, w)
		if w.gradesTellGroupsApart() {
			assert.Empty(t, found[mixed], "seed %d: %v", *first+i, w)
		}
	}
}

// The series is a rule's, which has no result for most of the hole, and the other replica's copy is in a late queue.
func TestAHoleMakesNoRoundShortAfterTheOtherReplicasCopyHasStopped(t *testing.T) {
	assertLack(t, mixed, 100732)
}
