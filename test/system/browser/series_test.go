package browser

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

func TestTheSeriesPageNamesABlowUp(t *testing.T) {
	t.Parallel()
	chromium(t)
	c, at := cluster.Start(t, rig.Config{Agents: 1, Aggregators: 1, Engines: 1}), time.Now()
	sent := []prompb.TimeSeries{cluster.Steady(at, at, "__name__", "up", "host", "quiet")}
	for user := range 1200 {
		sent = append(sent, cluster.Steady(at, at, "__name__", "clicks", "host", "noisy", "team", hostile, "user", fmt.Sprint(user)))
	}
	c.Write(0, sent...)

	b := open(t, engineOf(t, c))
	b.visit("#/series")
	const first = "tbody tr:first-child"
	b.expect(fact("Series of the last hour"), "1,201")
	b.expect(section("Metrics")+first, "clicks", "1,200")
	b.expect(section("Labels")+first, "user")
	b.expect(section("Sources")+first, "host=noisy")
	b.expect(section("Teams")+first, hostile)
	b.requireTextStayedText()
	b.screenshot("series")
}
