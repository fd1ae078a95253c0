package rules

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestASourceThatIsTakenInAgainKeepsItsFirstMarker(t *testing.T) {
	const s = "host=s"
	w := newWorld(t)
	w.claim("a", 10, s)
	takeIn := func(marked plan.Position) plan.Claim {
		w.do(func(c *Change) { c.ClaimDirect([]plan.Source{s}, marked) })
		claim, held := w.sources[s].held(plan.DirectWriter)
		require.True(t, held)
		return claim.Claim
	}
	first := takeIn(500)
	require.EqualValues(t, 499, first.Since)
	require.Equal(t, first, takeIn(600), "readers that have the claim meet the second marker, and the others go back to the first")

	overtaken := takeIn(400)
	require.EqualValues(t, 399, overtaken.Since, "its marker was written before the roster had the claim")
	require.Greater(t, overtaken.Added, first.Added)

	w.do(func(c *Change) { c.ReleaseDirect([]plan.Source{s}) })
	again := takeIn(700)
	require.EqualValues(t, 399, again.Since, "a reader may have missed the release too")
	require.Greater(t, again.Added, overtaken.Added)
}
