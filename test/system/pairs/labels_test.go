package pairs

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// In each of these worlds a label once showed a round early or late, or not at all.

func TestALabelOfASlowPairIsOfTheRoundsThatAreShown(t *testing.T) {
	t.Run("at up to a lookback", func(t *testing.T) { assertLack(t, strayLabel, 43, 2991, 248, 370, 845, 964) })
	t.Run("at more", func(t *testing.T) { assertLack(t, strayLabel, 168, 256, 328, 376) })
	t.Run("of rules", func(t *testing.T) { assertLack(t, strayLabel, 224, 3096) })
	t.Run("with too few samples to show its interval", func(t *testing.T) { assertLack(t, strayLabel, 1300, 1500, 7067) })
	t.Run("that one side of a join lacks", func(t *testing.T) { assertLack(t, strayLabel, 4926, 9157, 202_497) })
	t.Run("as a replica comes back", func(t *testing.T) { assertLack(t, strayLabel, 101_482, 105_003, 500_855) })
	t.Run("whose `up` is late beside a round of rules", func(t *testing.T) { assertLack(t, strayLabel, 500_198) })
}

func TestALabelOfRulesThatAreOutOfPhaseIsOfTheRoundsThatAreShown(t *testing.T) {
	assertLack(t, strayLabel, 94, 203, 427, 776, 823, 979, 1761, 2468)
}

// withRulesApart adds groups of rules that share the first group's interval, and that the replicas evaluate at different times.
// That is what Prometheus does if the paths of their files differ.
func withRulesApart(seed uint64) *agreeing {
	w, r := drawAgreeing(seed, anyMishap...), rand.New(rand.NewPCG(seed, 5))
	interval := w.groups[0].interval
	for range 3 {
		w.groups = append(w.groups, schedule{interval, [2]int64{r.Int64N(interval), r.Int64N(interval)}, true})
	}
	return w.played()
}

func TestALabelIsOfItsOwnGroupAmongSeveralThatAreOutOfPhase(t *testing.T) {
	t.Parallel()
	seeds := []uint64{1427, 101_482} // In one a leader forgets a label in a restart, and in the other it is away for hours.
	for i := range longtest.Size(uint64(30), 200) {
		seeds = append(seeds, *first+i)
	}
	for _, seed := range seeds {
		w := withRulesApart(seed)
		found := w.judge(t)
		for _, f := range append([]flaw{strayLabel}, flawsOfSeries...) {
			require.Empty(t, found[f], "seed %d: %s: %v", seed, f, w)
		}
	}
}

func TestTheSpanChangesNoLabelAtAnyInterval(t *testing.T) {
	t.Parallel()
	for i := range longtest.Size(uint64(20), 100) {
		requireLabelsInPieces(t, drawAgreeing(*first+i, anyMishap...))
	}
}

func requireLabelsInPieces(t *testing.T, w *agreeing) {
	t.Helper()
	st, pieces, step := w.store(), shown{}, w.length/37
	for from := int64(0); from <= w.length; from += step {
		for name, some := range read(t, st, pane.Span{From: from, To: min(from+step-1, w.length)}, "state") {
			pieces[name] = append(pieces[name], some...)
		}
	}
	require.Equal(t, read(t, st, pane.Span{To: w.length}, "state"), pieces, "%v", w)
}

func TestASlowGroupThatIsOutOfPhaseShowsNoRoundTwiceAtAJoin(t *testing.T) {
	require.Empty(t, withRulesApart(100224).judge(t)[twice])
}

func TestALabelEndsAtTheRoundOfAReplicaThatForgotItWithNoBreak(t *testing.T) {
	require.Empty(t, drawUnsteady(813_218).judge(t)[strayLabel])
}

func TestALabelEndsAtTheRoundOfALeaderWhoseUpIsLateForHours(t *testing.T) {
	assertLack(t, twoLabels, 901_330)
}
