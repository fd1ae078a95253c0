package collector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// A staged generation has no second pass, and a summary with no coarse panes is ready only when it is whole.
func TestTheFirstPassesLastSecondsArePulledOnceRepairsHaveReplacedIt(t *testing.T) {
	hour := time.Hour.Milliseconds()
	s := &plan.Summary{Kind: plan.Sum, Grid: pane.DefaultGrid(), History: 24 * hour}
	b := &bundle{strand: &heldStrand{Strand: &pull.Strand{HasCoarse: true}}}
	held := &ledger{summary: s, bundle: b}
	b.ledgers = []*ledger{held}
	l := &lane{Collector: &Collector{through: 100 * hour}, age: history}

	seconds := pane.Set(s.Grid.Snap(pane.Span{From: 90*hour + 1, To: 90*hour + 30_000}))
	held.fresh = pane.Set(held.history(l.through)).Subtract(seconds)
	require.Equal(t, seconds, l.lacks(held, staged))

	held.coarse = pane.Spans{{From: 89*hour + 1, To: 90 * hour}}
	held.fresh = held.fresh.Subtract(held.coarse)
	require.Empty(t, l.lacks(held, staged), "beside the first pass they wait for the second")
}
