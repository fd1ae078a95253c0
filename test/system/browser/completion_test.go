package browser

import (
	"testing"
	"time"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// The editor parses for 20 ms after a key, by the wall clock. Here that is over at once, as on a machine that is short of processor time.
func TestTheEditorCompletesOnABusyMachine(t *testing.T) {
	t.Parallel()
	chromium(t)
	c := cluster.Start(t, rig.Config{Agents: 1})
	end := time.Now().Truncate(time.Minute)
	c.Write(0, cluster.Steady(end.Add(-time.Minute), end, "__name__", "requests_total", "host", "a", "service", "checkout"))
	b := open(t, engineOf(t, c))
	b.fill(".cm-content", "requests_t")
	b.expect(".cm-completionLabel", "requests_total")

	evaluate[bool](b, `{ const now = Date.now; let lost = 0; Date.now = () => now() + (lost += 50); true }`)
	b.press(`otal{service="`)
	b.expect(".cm-completionLabel", "checkout")
}
