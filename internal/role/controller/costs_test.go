package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

func TestOwnersCostsAddUp(t *testing.T) {
	serving(t, func(c *cluster) {
		c.script(func() {
			c.judge = func(string, *plan.Summary) controlapi.SummaryReport {
				return controlapi.SummaryReport{Ready: true, Bytes: 1000, Disk: 30}
			}
		})
		for _, team := range []string{"red", "blue", "green"} {
			r := byTeam(team, "of_"+team)
			r.Queries = append(r.Queries, plan.Query{Name: "copy", Expr: fmt.Sprintf("sum by (k) (shared{service=%q})", team)})
			c.admitted(r)
			time.Sleep(10 * time.Second)
		}
		require.Len(t, c.served(plan.Large), 6)
		var written []series.Series
		for i := range 1000 {
			name := labels.FromStrings("__name__", "jobs", "host", fmt.Sprint("h", i%7), "n", fmt.Sprint(i), "team", fmt.Sprint("team-", i%500))
			written = append(written, series.Series{Labels: name, Samples: []series.Sample{{T: now(), F: 1}}})
		}
		c.store.Write(written...)

		costs := ask(c, admin.CostsMethod, wire.Empty{})
		require.Empty(t, costs.Missing)
		require.Equal(t, admin.Cost{Series: 1004, Figures: admin.Figures{Memory: 6 * 2 * 1000, Disk: 6 * 2 * 30}}, costs.Total)
		require.Len(t, costs.Owners, 505)
		for owner, want := range map[string]admin.Cost{
			"":         {Series: 4},
			"team-499": {Series: 2},
			"default":  {Figures: admin.Figures{Memory: 4000, Disk: 120}},
			"blue":     {Figures: admin.Figures{Memory: 2000 + 666, Disk: 60 + 20}},
			"green":    {Figures: admin.Figures{Memory: 2000 + 667, Disk: 60 + 20}},
			"red":      {Figures: admin.Figures{Memory: 2000 + 667, Disk: 60 + 20}},
		} {
			require.Equal(t, want, costs.Owners[owner], owner)
		}
		require.Equal(t, 3*505, testutil.CollectAndCount(costMetrics{c.controllers["c0"]}))
		require.Zero(t, testutil.CollectAndCount(costMetrics{c.controllers["c1"]}))

		t.Log("What cannot be counted is named.")
		c.stop("e1")
		time.Sleep(recent + time.Second)
		c.store.Down()
		costs = ask(c, admin.CostsMethod, wire.Empty{})
		require.Len(t, costs.Missing, 2)
		require.Empty(t, costs.TeamLabel)
		require.Equal(t, admin.Cost{Figures: admin.Figures{Memory: 6 * 1000, Disk: 6 * 30}}, costs.Total)
	})
}
