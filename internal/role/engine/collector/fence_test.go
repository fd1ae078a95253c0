package collector

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// A trim goes by the history of a minute ago, which is empty just after a fence.
func TestATrimLeavesTheFirstPaneAfterAFenceWhole(t *testing.T) {
	l := &ledger{summary: &plan.Summary{Grid: pane.Grid{10}, Reach: 15, History: 1000}, forgottenBefore: 69}
	l.beginFetch(l.history(100)).publish()
	l.drop(pane.Span{From: math.MinInt64 / 2, To: l.history(40).From - 1})
	require.Empty(t, l.needed(l.history(100)))
}
