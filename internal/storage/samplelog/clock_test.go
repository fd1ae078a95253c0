package samplelog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// The fake clock cannot go back, so the sample of the wrong clock comes in as a mended one, which no age refuses.
func TestASampleFromAClockThatWasAheadLetsNoSecondValueIn(t *testing.T) {
	for _, ahead := range []time.Duration{2 * time.Hour, 365 * 24 * time.Hour} {
		t.Run(ahead.String(), func(t *testing.T) {
			inWorld(t, manual, func(w *world) {
				const name = `cpu{host="h"}`
				times, future := []int64{now()}, now()+ahead.Milliseconds()
				require.Empty(w.t, w.write(floats(name, 1, times...)))
				require.Empty(w.t, w.send(Write{Series: []series.Series{floats(name, 1, future)}, Mending: true, Lost: anyTime}).Refusals)
				w.inEveryForm(func() {
					time.Sleep(time.Minute)
					times = append(times, now())
					require.Empty(w.t, w.write(floats(name, 1, now())))
					for _, at := range times {
						require.Equal(w.t, []series.RefusalKind{series.KindConflict}, kinds(w.write(floats(name, 2, at))))
					}
					w.requireStored(floats(name, 1, append(times, future)...))
				})
			})
		})
	}
}
