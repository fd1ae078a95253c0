package controller

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

func TestAHostsWholeNameHidesThoseThatContainIt(t *testing.T) {
	serving(t, func(c *cluster) {
		for i := range 12 {
			c.write(fmt.Sprint("web-", i))
		}
		for name, total := range map[string]int{"web-1": 1, "host=web-1": 1, "EB-1": 3, "web": 12, "db": 0} {
			found := ask(c, admin.HostsMethod, name)
			require.Equal(c, total, found.Total, name)
			require.Len(c, found.Hosts, min(total, header.MaxFound), name)
		}
	})
}

func TestWhatOthersWriteAboutADeadHostIsNoReport(t *testing.T) {
	serving(t, func(c *cluster) {
		write := func(metric string, v float64) {
			_, err := c.store.Client(wire.Agent, "a0").Append(c.Context(), storeapi.Write{
				Writer: header.Writer{ID: "a0", Address: urlOf("a0")},
				Series: []series.Series{{Labels: labels.FromStrings("__name__", metric, "host", "db"), Samples: []series.Sample{{T: now(), F: v}}}},
			})
			require.NoError(c, err)
		}
		died := now()
		write("load", 0)
		require.Equal(c, admin.HostReporting, ask(c, admin.HostsMethod, "db").Hosts[0].State)

		time.Sleep(5 * time.Minute)
		write("load", math.Float64frombits(value.StaleNaN))
		for _, metric := range []string{"up", "scrape_duration_seconds", "ALERTS", "host:load:max"} {
			write(metric, 0)
		}
		host := ask(c, admin.HostsMethod, "db").Hosts[0]
		require.Equal(c, admin.HostSilent, host.State)
		require.Equal(c, died, host.LastSample)
	})
}

func TestAFewStoppedAgentsAreNoProblem(t *testing.T) {
	serving(t, func(c *cluster) {
		c.write("late-1")
		require.Empty(c, c.status().Problems, "it is late, but it writes")
		time.Sleep(stoppedAfter + time.Second)
		require.Equal(c, []string{"agent_down"}, problemCodes(c.status()))
		c.write("b0", "b1", "b2", "b3", "b4")
		require.Empty(c, c.status().Problems, "it is one of ten")
	})
}

func TestFailingSummariesAreCountedWithTheirCause(t *testing.T) {
	serving(t, func(c *cluster) {
		c.script(func() {
			c.judge = func(string, *plan.Summary) controlapi.SummaryReport {
				return controlapi.SummaryReport{Problem: wire.Errorf(wire.Unavailable, "no round ends")}
			}
		})
		time.Sleep(10 * time.Second)
		require.Equal(c, []string{"summary_failing"}, problemCodes(c.status()))
		require.Regexp(c, "cannot refresh 2 summaries, such as .*no round ends", c.statusText())

		c.store.Pause()
		require.Equal(c, []string{"raw_store"}, problemCodes(c.status()))
		require.Contains(c, c.statusText(), "were last on raw; so engines cannot refresh 2 summaries")
		c.store.Up()
	})
}
