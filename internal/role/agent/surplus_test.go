package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestAnAgentFindsALiveSampleThatWentStraightToAForeignStore(t *testing.T) {
	for wait := range 8 {
		simulate(t, 1, func(t *testing.T, w *world) {
			w.foreign = true
			h := w.host("a")
			h.steady("one", 10*time.Minute+time.Duration(wait)*30*time.Second)
			direct := point("direct", "one", ago(2*time.Minute), 1)
			_, err := w.store().Write(t.Context(), []rawclient.Series{direct}, nil)
			require.NoError(t, err)
			_, before := w.marked(0)
			h.steady("one", 4*time.Minute)
			marked, _ := w.marked(before)
			require.True(t, marked.Has(direct.Samples[0].T))
			h.requireLevel("one")
		})
	}
}
