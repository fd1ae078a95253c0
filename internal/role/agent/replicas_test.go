package agent_test

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

func TestABacklogFillsNoHoleThatTheAgentIsYetToMend(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		send := func(replica string, run ...rawclient.Sample) {
			series := labels.FromStrings("__name__", "c", "host", "one", "__replica__", replica)
			refusals, err := h.agent.Write(h.alive, []rawclient.Series{{Labels: series, Samples: run}})
			require.NoError(t, err)
			require.Empty(t, refusals)
		}
		backup := w.backUp()
		var backlog []rawclient.Sample
		for range 40 {
			send("a", rawclient.Sample{T: now(), F: 1})
			backlog = append(backlog, rawclient.Sample{T: now() + 7000, F: 1})
			pass(15 * time.Second)
		}
		want := w.dump(replica.View(w.store()), "one")
		require.Len(t, want, 40)
		h.stop()
		w.loseSamples(backup)
		h.boot()
		send("b", backlog...)
		w.announce(w.start)
		pass(5 * time.Minute)
		require.Equal(t, want, w.dump(replica.View(w.store()), "one"))
		require.Len(t, w.dump(w.store(), "one"), 4*40, "each replica's samples and beats")
	})
}
