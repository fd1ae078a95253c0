package eval

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

func TestALargeGraphOfADifferenceIsEvaluatedOnce(t *testing.T) {
	expr, err := dialect.Parse(`sum(a) - sum(b) > 0`)
	require.NoError(t, err)
	dialect.ApplyTieRule(expr, nil, nil)
	// It has no run, so a second evaluation would panic.
	ev := evaluation{query: &Query{Expr: expr}, sums: &sumTraits{}}
	ev.sums.note(&table.Table{Series: make([]labels.Labels, 4000), Times: make([]int64, 240), Terms: []table.Terms{{Fractions: true}}})
	require.True(t, ev.sums.inexact)
	require.NotPanics(t, func() { require.NoError(t, ev.undecideCancellation(t.Context())) })
}
