package ruler

import (
	"testing"
	"time"

	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestALostRegionChangesNoAlertOfASlowGroup(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	const interval = 2 * time.Minute
	for phase := time.Duration(0); phase < interval; phase += 4 * time.Second {
		t.Run(phase.String(), func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				time.Sleep(phase)
				w.work(12)
				w.install(2*interval, groupOf("g, interval: "+interval.String(), busyAlert, idleAlert))
				w.requirePages("Busy 0")
				w.set(faults{stalled: true})
				time.Sleep(6 * time.Minute)
				w.requirePages("Busy 0", "TerraceDataMissing")
			})
		})
	}
}
