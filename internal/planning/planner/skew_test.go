package planner

import (
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// Each partition has an equal share of the room, so one that holds most groups would outgrow it.
func TestASummaryIsNotSplitByALabelWithOneVeryCommonValue(t *testing.T) {
	longtest.Skip(t)
	const groups, lanes = 120_000, 1000
	for name, c := range map[string]struct {
		hosts, inFirstLane int
		// onEveryHost is how many groups of the first lane all hosts have.
		onEveryHost int
		byLane      bool
	}{
		"even":                         {hosts: 1, byLane: true},
		"skewed":                       {hosts: 1, inFirstLane: 100_000},
		"skewed, over many hosts":      {hosts: 10, inFirstLane: 100_000},
		"even, with a widespread lane": {hosts: 12, onEveryHost: 6000, inFirstLane: 6000, byLane: true},
	} {
		t.Run(name, func(t *testing.T) {
			var all []series.Series
			add := func(group, lane, host int) {
				all = append(all, series.Series{
					Labels:  labels.FromStrings("__name__", "x", "host", strconv.Itoa(host), "lane", strconv.Itoa(lane), "parcel", strconv.Itoa(group)),
					Samples: []series.Sample{{T: hour, F: 1}},
				})
			}
			for group := range groups {
				switch {
				case group < c.onEveryHost:
					for host := range c.hosts {
						add(group, 0, host)
					}
				case group < c.inFirstLane:
					add(group, 0, group%c.hosts)
				default:
					add(group, group%lanes, group%c.hosts)
				}
			}
			queries := []plan.Query{{Expr: `sum by (lane, parcel) (x)`, Filters: []string{"lane"}, History: hour}}
			r := Plan(queries, fleetOf(Nodes{Count: 5}), newRig(t, all, hour).measure(queries), nil)
			require.True(t, r.Fits, r.Reason)
			require.Greater(t, r.Summaries[0].Partitions, 1)
			require.Equal(t, c.byLane, r.Summaries[0].SplitBy == "lane")
		})
	}
}
