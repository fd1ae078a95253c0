package ruler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// No round corrects an engine's clock while the store is down.
func TestAnEngineThatStartsBehindWithoutTheStoreSendsNoExpiredAlerts(t *testing.T) {
	t.Parallel()
	inWorld(t, 0, func(w *world) {
		w.startRouted("0")
		w.scrape(1, "errors", one)
		w.install(time.Minute, groupOf("g", criticalErrors))
		w.set(faults{storeDown: true})
		w.stop("0")
		w.ahead.Store(int64(-10 * time.Minute))
		w.startRouted("0")
		time.Sleep(2 * validFor)
		require.Len(t, w.firing(time.Now()), 2, "Errors, and that the store is down")
		for _, sent := range w.noticesOf("Errors") {
			require.False(t, sent.ResolvedAt(sent.at))
		}
		w.stop("0")
		require.Empty(t, w.firing(time.Now().Add(validFor)), "they still expire with their engine")
	})
}

func TestAnAlertThatASlowEngineSentIsResolvedOnceItsClockIsRight(t *testing.T) {
	t.Parallel()
	inWorld(t, 0, func(w *world) {
		w.startRouted("0")
		w.scrape(1, "errors", one)
		w.install(time.Minute, groupOf("g", criticalErrors))
		w.set(faults{storeDown: true})
		w.stop("0")
		w.ahead.Store(int64(-10 * time.Minute))
		w.startRouted("0")
		time.Sleep(80 * time.Second)
		require.Equal(t, 1, w.pagesOf(storeDownAlert))
		w.ahead.Store(0)
		w.set(faults{})
		time.Sleep(time.Minute)
		require.Len(t, w.firing(time.Now()), 1, "only Errors")
		require.Equal(t, 1, w.pagesOf("Errors"))
	})
}

func TestAnAlertmanagersClockDatesNoAlertWhileTheStoreAnswers(t *testing.T) {
	t.Parallel()
	inWorld(t, 0, func(w *world) {
		w.startRouted("0").ahead.Store(int64(time.Hour))
		w.scrape(1, "errors", one)
		w.install(2*time.Minute, groupOf("g", criticalErrors))
		require.Len(t, w.firing(time.Now()), 1)
		require.Empty(t, w.firing(time.Now().Add(validFor)))
	})
}
