package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

func TestANewDeputyReportsTheOtherWritersSeriesAsOverdue(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		a, b := w.host("a"), w.host("b")
		a.steady("one", 2*time.Minute)
		a.requireLevel("one")
		epoch := a.enrolment("host=one").Epoch
		b.write(point("y", "one", now(), 1))
		a.steady("one", 2*time.Minute)
		reply, err := a.agent.Changes(t.Context(), pull.ChangesRequest{Member: "a", After: pull.Now, Sources: []plan.Source{"host=one"}, Epochs: []uint64{epoch + 1}})
		require.NoError(t, err)
		require.Equal(t, 1, census.Of(reply.Progress).Count(ago(30*time.Second), nil).Behind)
	})
}
