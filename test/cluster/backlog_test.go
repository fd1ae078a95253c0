package cluster

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// Both hosts write every second, with samples that are an hour old. One writes through a balancer.
func TestASenderWithABacklogIsCounted(t *testing.T) {
	const expr = `sum(rate(c[1m]))`
	c := Start(t, rig.Config{Queries: []string{QueryFile(t, expr)}, Agents: 2})
	old := func(host string) prompb.TimeSeries {
		at := time.Now().Add(-time.Hour)
		return Steady(at, at, "__name__", "c", "host", host)
	}
	behind := func(source string) int {
		r := load.Instant(expr, time.Now())
		r.Source = source
		return c.Ask(r).Terrace.SourcesBehind
	}
	for i, began := 0, time.Now(); i == 0 || behind("summary") != 2 || behind("raw") != 2; i++ {
		require.Less(t, time.Since(began), 2*time.Minute, "%d sources are behind", behind("raw"))
		c.Write(0, old("a"))
		c.Write(i%2, old("b"))
		c.Wait()
		time.Sleep(time.Second)
	}
}
