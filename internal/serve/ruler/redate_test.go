package ruler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnEngineThatStartsWithASlowClockRewritesNoPoint(t *testing.T) {
	t.Parallel()
	for _, behind := range []time.Duration{10 * time.Minute, 19 * time.Second} {
		inWorld(t, 1, func(w *world) {
			w.scrape(1, "x", one)
			time.Sleep(10*time.Minute + 7*time.Second)
			w.install(2*time.Minute, groupOf("g, interval: 5s", sumRule))
			began := w.installed
			w.install(time.Second, groupOf("g, interval: 5s", `{record: total, expr: 100 * sum(x)}`))
			w.stop("0")
			w.ahead.Store(-int64(behind))
			w.start("0")
			time.Sleep(time.Second)
			w.ahead.Store(0)
			time.Sleep(3 * mendEvery)
			require.Equal(w.t, map[float64]int{1: 24}, w.recordedIn("total", began.Add(-10*time.Minute), w.installed.Add(-5*time.Second)))
		})
	}
}

// A sleep until a time with no monotonic reading lasts as much longer as the machine's clock is set back.
func TestAMendersTurnsGoByTheMonotonicClock(t *testing.T) {
	next := nextTurn(mendEvery, time.Second)
	require.Contains(t, next.String(), " m=")
	require.Equal(t, 1, next.Second())
}
