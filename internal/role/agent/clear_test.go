package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

// `terrace store clear-gap` calls AwaitMending before it ends the warnings.
func TestClearingAGapWaitsForAnIdleAgent(t *testing.T) {
	hindrances := map[string]func(*world, *machine){
		"at once": func(*world, *machine) {},
		"while the store is paused": func(w *world, _ *machine) {
			go func() {
				time.Sleep(5 * time.Second)
				resume := w.store.Pause()
				time.Sleep(45 * time.Second)
				resume()
			}()
		},
		"whose mending takes minutes": func(_ *world, m *machine) {
			m.setIntercept(func(method string, call func() error) error {
				if method == storeapi.Append.Name {
					time.Sleep(12 * time.Second)
				}
				return call()
			})
		},
	}
	for name, hinder := range hindrances {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, w *world) {
				m := w.machine("a")
				restore := w.store.Backup() // The restored store has never heard of the agent.
				m.write(run("one", ago(24*time.Hour), now()))
				want := w.stored("one")
				restore()
				hinder(w, m)
				require.Empty(t, w.stored("one"))

				require.NoError(t, w.store.Admin().AwaitMending(t.Context()))
				require.Equal(t, want, w.stored("one"))
			})
		})
	}
}
