package agent_test

import (
	"testing"
	"time"

	"github.com/pellucid-freight/terrace/test/xfail"
)

// The agent scrapes its host, and most of the ring runs there too, so all have the wrong time.
func TestWritesResumeAfterAClockThatTheRingSharesWasFarAhead(t *testing.T) {
	xfail.Always(t, "an agent takes no writes until the time that it and most of a Cortex ring once took for the present")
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
