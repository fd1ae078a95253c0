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

// A stand-in makes the marked panes whole. Those that the agent makes later must not lack the rest of the run.
func TestAnAgentTakesInAWholeRunOfDirectWrites(t *testing.T) {
	for wait := range 6 {
		simulate(t, 1, func(t *testing.T, w *world) {
			w.foreign = true
			h := w.host("a")
			h.steady("one", time.Hour+time.Duration(wait)*30*time.Second)
			run := w.counter("one", ago(40*time.Minute), now())
			run.Labels = point("direct", "one", 0, 0).Labels
			_, err := w.store().Write(t.Context(), []rawclient.Series{run}, nil)
			require.NoError(t, err)
			_, before := w.marked(0)
			for began := now(); ; h.steady("one", scrape) {
				if marked, _ := w.marked(before); marked.Has(began - time.Minute.Milliseconds()) {
					for _, sample := range run.Samples {
						require.True(t, marked.Has(sample.T), "%d s before", (began-sample.T)/1000)
					}
					break
				}
				require.Greater(t, began, ago(4*time.Minute))
			}
			h.requireLevel("one")
		})
	}
}
