package rules

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestARolloutsTimeLeftGoesByWorkAndNotByCount(t *testing.T) {
	p := &plan.Plan{}
	for _, disk := range []int64{10, 10, 80} {
		p.Summaries = append(p.Summaries, &plan.Summary{Reserved: map[plan.Tier]plan.Reservation{plan.Engine: {Disk: disk}}})
	}
	progress := Assessment{Summaries: []SummaryState{{Progress: 1}, {Progress: 1}, {}}}.Progress(p)
	require.InDelta(t, 0.2, progress, 1e-9)

	staged := plan.Generation{State: plan.Staged, Installed: 1000}
	require.Equal(t, 2*time.Minute, TimeLeft(staged, progress, 31_000))
	require.Zero(t, TimeLeft(staged, 0, 31_000), "nothing is known of its pace")
	require.Zero(t, TimeLeft(plan.Generation{State: plan.Active, Installed: 1000}, progress, 31_000), "a repair is no rollout")
}
