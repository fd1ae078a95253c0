package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
	"github.com/pellucid-freight/terrace/test/xfail"
)

func TestAnOldLateSampleGoesToACortexThatReplacesTheStore(t *testing.T) {
	xfail.Always(t, "Cortex takes no sample that is over 56 hours old, however lately it came")
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h := w.host("a")
		late := point("late", "one", ago(49*time.Hour), 1)
		h.write(late)
		h.steady("one", 9*time.Hour)
		w.restore(rawclient.NewMemory())
		w.announce(w.start)
		pass(2 * time.Minute)
		w.requireHolds(late)
	})
}

func TestASeriesMayChangeItsTypeTwiceOnCortex(t *testing.T) {
	xfail.Always(t, "a second change between floats and histograms is refused, since Cortex could not compact the series")
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h := w.host("a")
		native := point("x", "one", ago(time.Minute), 0)
		native.Samples[0].H = storetest.Histogram(1)
		h.write(point("x", "one", ago(2*time.Minute), 1))
		h.write(native)
		refusals, err := h.try(point("x", "one", now(), 1))
		require.NoError(t, err)
		require.Empty(t, refusals)
	})
}

func TestCortexTakesHistoryOfAnyDensity(t *testing.T) {
	xfail.Always(t, "late samples past 60,000 of a series in two hours are refused, since Cortex could lose them")
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		all := history(time.Since(time.UnixMilli(rawclient.BlockOf(ago(6*time.Hour)).From)), rawclient.MostInBlock+10)
		refusals, err := w.host("a").agent.Write(t.Context(), []rawclient.Series{all})
		require.NoError(t, err)
		require.Empty(t, refusals)
	})
}
