package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// The replicas' times differ, so one sample more or fewer is no fault.
func TestTheDeathOfASlowLeaderCostsNoRound(t *testing.T) {
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 3))
		s, span := newTestStore(t), pane.Span{From: 2 * hour, To: 8*hour - 1}
		death := 3*hour + r.Int64N(hour)
		for g, interval := range []int64{10 * minute, 15 * minute} {
			s.write(fmt.Sprintf(`x%d{__replica__="a"}`, g), rounds(r.Int64N(interval), death, interval, 1)...)
			s.write(fmt.Sprintf(`x%d{__replica__="b"}`, g), rounds(r.Int64N(interval), 9*hour, interval, 1)...)
		}
		require.InDelta(t, 36, strings.Count(s.shows("x0", span), "1@"), 1, "seed %d", seed)
	}
}

func TestAnHeirWithTwoRecentOutagesClosesTheHole(t *testing.T) { requireNoHoleAfterOutages(t, 2) }

func TestAnHeirWithThreeRecentOutagesClosesTheHole(t *testing.T) {
	requireNoHoleAfterOutages(t, 3)
}

// requireNoHoleAfterOutages has a leader die for a minute, after its partner has had some outages of that length.
func requireNoHoleAfterOutages(t *testing.T, outages int64) {
	const interval, phase, death = 5000, 1000, 50 * minute
	s := newTestStore(t)
	s.write(`x{instance="i",__replica__="a"}`, slices.Concat(rounds(0, death+1, interval, 1), rounds(death+minute, hour, interval, 1))...)
	var heir samples
	for i := range outages {
		heir = append(heir, rounds(i*10*minute+phase, (i*10+9)*minute, interval, 1)...)
	}
	heir = append(heir, rounds(outages*10*minute+phase, hour, interval, 1)...)
	s.write(`x{instance="i",__replica__="b"}`, heir...)
	require.Contains(t, s.shows("x", pane.Span{From: death - minute, To: death + minute}), fmt.Sprint("@", (death+interval+phase)/1000))
}
