package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

func TestOnlySummariesThatAreKnownToBeQuickComeAlong(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.write(run("h", ago(10*time.Minute), now()))
		p := sums(1, 24*time.Hour, 100<<10)
		other := *p.Summaries[0]
		other.Input = "count_over_time(c[5m])"
		p.Summaries = append(p.Summaries, &other)
		p.SetGeneration(1)
		require.NoError(t, m.prepare(p))

		joint, alone := m.request("h", now()), m.request("h", now())
		alone.Wants[0].Key = other.Key
		unknown := alone.Wants[0]
		unknown.Key.Summary = 9
		joint.Along = []pull.Wants{{unknown}, alone.Wants}
		reply, err := m.panes(joint)
		require.NoError(t, err)
		require.NotEmpty(t, reply.Results[0].Blocks)
		require.Equal(t, []pull.ResultList{{}, {}}, reply.Along)

		own, err := m.panes(alone)
		require.NoError(t, err)
		require.NotEmpty(t, own.Results[0].Blocks)
		reply, err = m.agent.Panes(schedule.With(t.Context(), schedule.Live), joint)
		require.NoError(t, err)
		require.True(t, reply.AreQuick)
		require.Empty(t, reply.Along[0])
		require.Equal(t, own.Results[0].Blocks, reply.Along[1][0].Blocks)
	})
}
