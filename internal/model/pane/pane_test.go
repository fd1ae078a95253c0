package pane

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func spans(t *rapid.T, label string) []Span {
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Span {
		return Span{rapid.Int64Range(-20, 20).Draw(t, "from"), rapid.Int64Range(-20, 20).Draw(t, "to")}
	}), 0, 6).Draw(t, label)
}

func anyHas(spans []Span, at int64) bool {
	for _, s := range spans {
		if s.Has(at) {
			return true
		}
	}
	return false
}

func TestSetsAgreeWithTheirMembers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := spans(t, "a"), spans(t, "b")
		union, both, rest := Set(a...).Union(Set(b...)), Set(a...).Intersect(Set(b...)), Set(a...).Subtract(Set(b...))
		for at := int64(-22); at <= 22; at++ {
			require.Equal(t, anyHas(a, at) || anyHas(b, at), union.Has(at))
			require.Equal(t, anyHas(a, at) && anyHas(b, at), both.Has(at))
			require.Equal(t, anyHas(a, at) && !anyHas(b, at), rest.Has(at))
		}
		for _, set := range []Spans{union, both, rest} {
			require.Equal(t, Set(set...), set, "not in normal form")
		}
	})
}

func TestSnappedSpansHoldTheSamePanesAndTouch(t *testing.T) {
	grid := Grid{3, 4}
	rapid.Check(t, func(t *rapid.T) {
		from := rapid.Int64Range(-30, 30).Draw(t, "from")
		cut := rapid.Int64Range(from, 30).Draw(t, "cut")
		to := rapid.Int64Range(cut, 30).Draw(t, "to")
		whole := grid.Snap(Span{from, to})
		require.Equal(t, grid.Times(Span{from, to}), grid.Times(whole))
		require.Equal(t, len(grid.Times(whole)) == 0, whole.Empty())
		require.Equal(t, Set(whole), Set(grid.Snap(Span{from, cut}), grid.Snap(Span{cut + 1, to})))
	})
}

func TestDefaultGridHasSixPanesAMinute(t *testing.T) {
	require.Equal(t, []int64{0, 15_000, 20_000, 30_000, 40_000, 45_000}, DefaultGrid().Times(Span{0, 59_999}))
}

func TestCoverageIsAsFreshAsItsStalestPane(t *testing.T) {
	c := Coverage{Runs: []Run{{Spans{{1, 10}, {21, 30}}, 900}, {Spans{{11, 20}}, 500}}}
	require.Equal(t, Spans{{1, 30}}, c.Since(500))
	require.Equal(t, Spans{{1, 10}, {21, 30}}, c.Since(501))
	asOf, _ := c.AsOf(Spans{{5, 11}})
	require.EqualValues(t, 500, asOf)
	asOf, _ = c.AsOf(Spans{{25, 25}})
	require.EqualValues(t, 900, asOf)
}
