package aggregator

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// One engine saw a retired member's marker before the store was restored, and another asks for the changes up to it.
func TestMarkersThatEndShortOfACursorChangeEverything(t *testing.T) {
	raw := rawclient.NewMemory()
	_, err := raw.Write(t.Context(), nil, &rawclient.Marker{Writer: "gone", Position: 20, Changed: pane.Span{From: 5000, To: 6000}})
	require.NoError(t, err)
	s := &shard{Aggregator: &Aggregator{standIns: newStandIns(raw, newScheduler().Store, 0, prometheus.NewRegistry())}}
	a, err := s.askMarkers(t.Context(), question{member: plan.Member{Name: "gone"}, quiet: &silence{}, after: 10, through: 30})
	require.NoError(t, err)
	require.EqualValues(t, 30, a.Position)
	require.True(t, a.Changed.Times().Has(1_000_000))
}
