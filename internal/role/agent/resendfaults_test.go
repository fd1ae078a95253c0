package agent_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

func TestADamagedBlockHoldsUpOnlyItsOwnSourceAndHour(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m, inBlock := w.machine("a"), ago(30*time.Minute)+7
		m.write(run("one", ago(time.Hour), now()))
		pass(2 * time.Hour)
		restore := w.store.Backup()
		m.write(point("c", "one", inBlock, 1), run("two", ago(10*time.Hour), now()))
		want := w.dump(m.agent, "two", 0)
		restore()
		w.store.Down()
		for _, key := range w.store.Bucket.Keys("") {
			if strings.Contains(key, "/chunks/") {
				require.NoError(t, w.store.Bucket.Delete(t.Context(), key))
			}
		}
		w.store.Up()
		pass(idleCall)
		require.Equal(t, want, w.stored("two"))
		require.EqualValues(t, 1, m.metric("sources_mending"))

		w.store.GiveUpBlocks()
		pass(idleCall)
		require.Equal(t, w.dump(m.agent, "one", 0), w.stored("one"))
	})
}

func TestAnAgentThatWipesDuringAResendVouchesForNothingItLacks(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		restore := w.store.Backup()
		m.write(run("one", ago(40*time.Minute), ago(20*time.Minute)))
		m.stop()
		m.boot()
		m.write(point("c", "one", now(), 1)) // The write-ahead log brings this one back after the wipe.
		restore()
		m.setIntercept(func(method string, call func() error) error {
			if method == storeapi.Append.Name {
				m.setIntercept(nil)
				m.agent.FindDamage()
				time.Sleep(time.Second)
			}
			return call()
		})
		pass(2 * idleCall)
		require.Greater(t, len(w.stored("one")), 80)
		m.requireLevel("one")
	})
}

func TestAResendDoesNotWaitForEachBatchInTurn(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		restore := w.store.Backup()
		var sent []series.Series
		for series.Bytes(sent...) < 6<<20 {
			s := run("one", ago(50*time.Minute), now())
			s.Labels = point("flood", "one", 0, 0, "n", fmt.Sprint(len(sent))).Labels
			sent = append(sent, s)
		}
		m.write(sent...)
		want := w.storedOfFlood()
		m.stop()
		restore()
		m.setIntercept(slowAppends)
		m.boot()
		pass(30 * time.Second)
		got := w.storedOfFlood()
		pass(idleCall)
		require.Equal(t, want, got)
	})
}
