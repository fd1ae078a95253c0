package pull

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// sized returns a day's sum of which an agent sends so many bytes an hour.
func sized(metric string, reach time.Duration, bytes int64) *plan.Summary {
	return &plan.Summary{
		Kind: plan.Sum, Metrics: []string{metric}, Grid: pane.DefaultGrid(), History: 24 * time.Hour.Milliseconds(), Reach: reach.Milliseconds(),
		Reserved: map[plan.Tier]plan.Reservation{plan.Agent: {Groups: 10}, plan.Aggregator: {Groups: 20}, plan.Engine: {Groups: 100, Disk: 24 * 10 * bytes}},
	}
}

func planWith(summaries ...*plan.Summary) *plan.Plan {
	p := &plan.Plan{Summaries: summaries}
	p.SetGeneration(1)
	return p
}

func TestStrandsKeepAMetricTogetherAndAreAsLongAsFits(t *testing.T) {
	const tenth = swathAgentBytes / 10
	strands := StrandsOf(planWith(
		sized("b", time.Minute, 4*tenth), sized("a", time.Minute, 3*tenth), sized("b", time.Minute, 4*tenth),
		sized("a", 24*time.Hour, tenth), sized("c", time.Minute, 15*tenth),
	))
	var described []string
	for _, s := range strands {
		described = append(described, fmt.Sprint(len(s.Summaries), " over ", time.Duration(s.Stretch)*time.Millisecond))
	}
	require.Equal(t, []string{"2 over 1h0m0s", "1 over 3h0m0s", "2 over 1h0m0s", "1 over 6h0m0s", "1 over 30m0s"}, described)
}

func TestAStrandHasWholeBundlesOfOneClassAndFitsOneCall(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var summaries []*plan.Summary
		for n := range 1 + random.IntN(1000) {
			reach := []time.Duration{time.Minute, time.Hour, 24 * time.Hour}[random.IntN(3)]
			for range 1 + random.IntN(3) {
				s := sized(fmt.Sprint(random.IntN(20)), reach, random.Int64N(1<<random.IntN(22)))
				s.Bundle = plan.Bundle{Number: n + 1, Reach: s.Reach}
				summaries = append(summaries, s)
			}
		}
		strands := StrandsOf(planWith(summaries...))
		for i, s := range strands {
			require.True(t, slices.Contains(s.Summaries, summaries[i]))
			require.Equal(t, ClassOf(summaries[i]), s.Class)
			require.LessOrEqual(t, len(s.Summaries), swathSummaries)
			require.LessOrEqual(t, s.agentFill*float64(s.Stretch), 1.0)
			if i > 0 && summaries[i-1].Bundle == summaries[i].Bundle {
				require.Same(t, strands[i-1], s)
			}
		}
	}
}
