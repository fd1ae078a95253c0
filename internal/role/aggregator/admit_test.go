package aggregator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

func TestAStandInMeasuresALateHostAndNotThoseThatLeftHoursAgo(t *testing.T) {
	inWorld(t, func(w *world) {
		for host, ago := range map[string]int64{"late": 20 * minute, "gone": 3 * 60 * minute, "long gone": 13 * 60 * minute} {
			agent := w.agent(fmt.Sprint("agent", ago))
			agent.write(sample("x", host, w.at-ago, 1))
			agent.dead = true
		}
		byHost := *w.plan.Summaries[0]
		byHost.Labels = []string{"host"}
		reply, err := w.measure(w.Context(), pull.ShardMeasureRequest{Shards: []int{0}, Summaries: []*plan.Summary{&byHost}})
		require.NoError(t, err)
		require.Zero(t, reply.LeftOut, reply.Why)
		require.EqualValues(t, 1, reply.Sizes[0].Groups())
	})
}
