package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestAPushThatLandsAfterItsRefusalReachesTheAgentsCopy(t *testing.T) {
	for name, meanwhile := range map[string]func(*host){
		"a minute later":    func(*host) { pass(time.Minute) },
		"15 minutes later":  func(*host) { pass(15 * time.Minute) },
		"after a power cut": func(h *host) { pass(time.Minute); h.reboot(nil); pass(time.Minute) },
		"after a restart":   func(h *host) { pass(time.Minute); h.stop(); h.boot(); pass(time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				w.foreign = true
				h := w.host("a")
				h.write(point("x", "one", now(), 1))
				w.setFault(func(_ *host, step string) error {
					if step == "raw series" && !w.full.Swap(true) {
						return errDown
					}
					return nil
				})
				delayed := point("new", "one", now(), 1)
				h.refuse(delayed)
				meanwhile(h)
				_, err := w.store().Write(t.Context(), []rawclient.Series{delayed}, nil)
				require.NoError(t, err)
				_, before := w.marked(0)
				h.requireLevel("one")
				marked, _ := w.marked(before)
				require.True(t, marked.Has(delayed.Samples[0].T), "summaries are not told")

				pass(25 * time.Minute)
				_, before = w.marked(0)
				pass(5 * time.Minute)
				marked, _ = w.marked(before)
				require.Empty(t, marked, "it does not go on for ever")
			})
		})
	}
}
