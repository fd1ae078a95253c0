package pairs

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// drawUnsteady returns a world in which one replica misses some of six rounds in a row, and one of its queues becomes late
// or loses a round among those. The other replica has no mishap.
func drawUnsteady(seed uint64) *agreeing {
	r := rand.New(rand.NewPCG(seed, 5))
	w := drawAgreeing(seed, pause)
	interval, unsteady := oneOf(r, w.groups...).interval, oneOf(r, 0, 0, 1)
	start := w.length / 3
	w.mishaps = nil
	for round := range int64(6) {
		if from := start + round*interval; r.IntN(2) == 0 {
			w.mishaps = append(w.mishaps, mishap{kind: oneOf(r, pause, restart), replica: unsteady, from: from, to: from + interval})
		}
	}
	from := start + r.Int64N(7*interval)
	w.mishaps = append(w.mishaps, oneOf(r,
		mishap{kind: lateQueue, replica: unsteady, from: from, to: never},
		mishap{kind: lateQueue, replica: unsteady, from: from, to: never},
		mishap{kind: restart, replica: unsteady, from: from, to: from + 3*second, lost: interval},
	))
	return w.played()
}

func TestAQueueThatIsLateJustAfterMissedRoundsMixesNoRound(t *testing.T) {
	t.Parallel()
	// In the first three the replica has been away for longer than a grader remembers its series.
	for _, seed := range []uint64{1107, 2479, 3165, 18046, 19110} {
		assert.Empty(t, drawAgreeing(seed, anyMishap...).judge(t)[mixed], seed)
	}
	assert.Empty(t, drawUnsteady(1156).judge(t)[mixed], "the first round after the return is short")
	assert.Empty(t, drawUnsteady(7_001_174).judge(t)[mixed], "that round comes just before the series would be forgotten")

	for i := range longtest.Size(uint64(100), 400) {
		w := drawUnsteady(*first + i)
		assert.Empty(t, assertSoundSeries(t, *first+i, w)[mixed], "seed %d: %v", *first+i, w)
	}
}

func TestASlowLeaderThatIsShortOrAwayJustAfterItsReturnLosesNoRound(t *testing.T) {
	t.Parallel()
	// In each, the leader's first round repeats the other replica's. Its second is short, or in 1572 is missed.
	for _, seed := range []uint64{73, 1572, 1930} {
		assert.Empty(t, drawUnsteady(seed).judge(t)[hole], seed)
	}
}
