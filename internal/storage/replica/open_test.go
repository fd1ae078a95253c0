package replica

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

// The replicas' times differ, so one sample more or fewer is no fault.
func TestTheDeathOfASlowLeaderCostsNoRound(t *testing.T) {
	xfail.Always(t, "a slow leader counts as dead only after a long silence, and its heir's rounds until then are left out")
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
