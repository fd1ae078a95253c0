package aggregator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

// The store's lost records were its only ones of an agent, or of a host's move to that. The agent is down.
func TestALostValueKeepsItsPlaceIfOnlyAnAggregatorKnowsItsAgent(t *testing.T) {
	for loss, save := range map[string]func(*storetest.Store) func(){"a restore": (*storetest.Store).Backup, "a snapshot": (*storetest.Store).Snapshot} {
		for name, isKnown := range map[string]bool{"an unknown agent": false, "a moved host": true} {
			t.Run(loss+", "+name, func(t *testing.T) {
				inWorld(t, func(w *world) {
					w.agent("live")
					w.agent("dead")
					write := func(agent, host string, at int64, value float64) error {
						_, err := w.raw.Client(wire.Agent, agent).Append(w.Context(), storeapi.Write{
							Writer: header.Writer{ID: agent, Address: "http://" + agent}, Series: []series.Series{sample("x", host, at, value)},
						})
						return err
					}
					require.NoError(w, write("live", "moved", w.at-minute, 1))
					require.NoError(w, write("live", "stayed", w.at-minute, 1))
					if isKnown {
						require.NoError(w, write("dead", "own", w.at-minute, 1))
					}
					goBack := save(w.raw)
					w.round()
					ahead := w.at + 6*minute
					require.NoError(w, write("dead", "moved", w.at, 1))
					require.NoError(w, write("dead", "moved", ahead, 1))
					w.round()
					time.Sleep(time.Second)
					goBack()
					_, _ = w.tryRound() // It fails, since the engine's cursor is lost too.
					w.raw.Down()        // A later owner must know the agent's hosts too.
					w.raw.Up()
					time.Sleep(time.Until(time.UnixMilli(ahead)))

					require.Equal(w, loss == "a snapshot", write("live", "stayed", w.at, 2) == nil, "only a blind restore holds up other hosts")
					require.NoError(w, write("live", "moved", ahead+1, 2))
					require.ErrorContains(w, write("live", "moved", ahead, 2), "waits for the agent dead")
					require.ErrorContains(w, write("live", "moved", w.at, 2), "waits for the agent dead")
				})
			})
		}
	}
}
