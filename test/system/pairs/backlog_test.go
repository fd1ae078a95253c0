package pairs

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// In these worlds the second replica drains a backlog, so its samples come after the first has gone on past its faults.

// drawBacklog returns a world of up to 85 minutes in which only the first replica has mishaps, and the second is some minutes behind.
func drawBacklog(seed uint64) *agreeing {
	for draw := seed << 8; ; draw++ {
		w := drawAgreeing(draw, restart, pause)
		if w.length <= 85*minute && w.isWhole(1, 0, w.length) && len(w.mishaps) > 0 {
			w.delays[1] = []int64{2 * minute, 20 * minute, w.length}[seed%3]
			return w
		}
	}
}

func TestAReplicaThatIsBehindStillReplacesLostAndMissedRounds(t *testing.T) {
	t.Parallel()
	seeds := []uint64{23, 85, 458, 545, 7_000_904}
	for i := range longtest.Size(uint64(40), 150) {
		seeds = append(seeds, *first+i)
	}
	for _, seed := range seeds {
		w := drawBacklog(seed)
		found := assertSoundSeries(t, seed, w)
		assert.Empty(t, found[longGap], "seed %d: %v", seed, w)
		assert.Empty(t, found[mixed], "seed %d: %v", seed, w)
	}
}
