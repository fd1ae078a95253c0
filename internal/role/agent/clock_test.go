package agent_test

import (
	"context"
	"testing"
	"time"
)

func (*life) CommonTime(context.Context, string) (time.Time, error) { return time.Now(), nil }

// The agent scrapes its host, and writes to the replica on that host, so all three have the wrong time.
func TestAClockThatIsFarAheadOfMostReplicasLeavesNoPositionInTheFuture(t *testing.T) {
	for name, atStart := range map[string]bool{"a step": false, "a start": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				const far = 2 * time.Hour
				w.foreign, w.sharesClock = true, true
				h := w.host("a")
				h.steady("one", time.Minute)
				if w.skew.Store(int64(far)); atStart {
					h.reboot(nil)
				}
				for range 8 {
					h.write(point("x", "one", ago(-far), 1))
					pass(scrape)
				}
				w.skew.Store(0)
				pass(time.Minute)
				h.write(point("x", "one", now(), 1))
			})
		})
	}
}
