package ruler

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnEngineThatReachesEverySetOutdoesOneThatPassesLargerPosts(t *testing.T) {
	for sets := 2; sets <= 32; sets++ {
		var behindProxy, withoutPager Ways
		for place := range sets {
			plain, padded := waysTo(place)
			behindProxy |= plain
			if place > 0 {
				withoutPager |= plain | padded
			}
		}
		outdoes := func(own, other Ways) bool {
			return health{ReachesStore: true, ReachedWays: own, ProvenWays: own}.deliversBetterThan(Delivery{Reached: other}, false)
		}
		require.True(t, outdoes(behindProxy, withoutPager), "%d sets", sets)
		require.False(t, outdoes(withoutPager, behindProxy), "%d sets", sets)
	}
}
