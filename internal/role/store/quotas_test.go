package store

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
)

// users returns series of a team's own metric, with the users numbered from one number up to another.
func users(team, host string, from, to int) (all []series.Series) {
	for user := from; user < to; user++ {
		name := labels.FromStrings("__name__", team+"_clicks", "host", host, "team", team, "user", fmt.Sprint(user))
		all = append(all, series.Series{Labels: name, Samples: []series.Sample{{T: now()}}})
	}
	return all
}

func TestAQuotaHoldsAcrossLogsAndATakeover(t *testing.T) {
	inWorld(t, 4, twoNodes, func(t *testing.T, w *world) {
		limits := cardinality.Limits{Teams: map[string]int64{"cart": 100}}
		for i := range cardinality.MaxTeams - 1 {
			limits.Teams[fmt.Sprint("team-", i)] = 1
		}
		a := w.agent("agent")
		requireCode(t, wire.Denied, a.SetLimits(t.Context(), limits))
		requireCode(t, wire.Invalid, w.admin().SetLimits(t.Context(), cardinality.Limits{SeriesPerTeam: -1}))
		require.NoError(t, w.admin().SetLimits(t.Context(), limits))
		scrape := func(team string, each int) (refused int) {
			for log := range 4 {
				refused += len(a.write(users(team, w.hostIn(log), 0, each)...).Refusals)
				time.Sleep(2 * shareTeamsEvery)
			}
			return refused
		}
		require.Zero(t, scrape("cart", 25))
		require.Equal(t, 20, scrape("cart", 30))
		require.Zero(t, scrape("payments", 500))

		w.nodes["a"].kill()
		require.Zero(t, scrape("cart", 25))
		require.Equal(t, 20, scrape("cart", 30))
		logs, err := w.admin().Status(t.Context())
		require.NoError(t, err)
		assert.Equal(t, "cart", logs[3].Offenders[0].Name)

		limits.Teams["cart"] = 112
		require.NoError(t, w.admin().SetLimits(t.Context(), limits))
		require.Equal(t, 8, scrape("cart", 30))
	})
}

func TestTheStatusOfTheTSDBFindsWhatHasGrown(t *testing.T) {
	inWorld(t, 4, twoNodes, func(t *testing.T, w *world) {
		a := w.agent("agent")
		for range 75 {
			time.Sleep(time.Minute)
			for log := range 4 {
				a.write(append(users("steady", w.hostIn(log), 0, 100), users("cart", w.hostIn(log), 0, 5)...)...)
			}
		}
		a.write(users("cart", w.hostIn(2), 100, 300)...)

		first := func(order, list string) cardinality.Count {
			var answer struct{ Data map[string]json.RawMessage }
			require.NoError(t, json.Unmarshal([]byte(w.get("http://a/api/v1/status/tsdb?limit=1&sort="+order)), &answer))
			require.Contains(t, string(answer.Data["headStats"]), `"numSeries":620,"seriesGrowth":200`)
			var counts cardinality.Counts
			require.NoError(t, json.Unmarshal(answer.Data[list], &counts))
			require.Len(t, counts, 1)
			return counts[0]
		}
		assert.Equal(t, cardinality.Count{Name: "steady_clicks", Value: 400}, first("", "seriesCountByMetricName"))
		assert.Equal(t, cardinality.Count{Name: "cart_clicks", Value: 220, Growth: 200}, first("growth", "seriesCountByMetricName"))
		assert.Equal(t, cardinality.Count{Name: "cart", Value: 220, Growth: 200}, first("growth", "seriesCountByTeam"))
		assert.Equal(t, cardinality.Count{Name: "host=" + w.hostIn(2), Value: 305, Growth: 200}, first("growth", "seriesCountBySource"))
		assert.Equal(t, cardinality.Count{Name: "__name__=steady_clicks", Value: 400}, first("", "seriesCountByLabelValuePair"))
		label := first("growth", "labelValueCountByLabelName")
		assert.Equal(t, "user", label.Name)
		assert.InDelta(t, 300, label.Value, 10)
		assert.InDelta(t, 200, label.Growth, 10)

		for _, bad := range []string{"limit=0", "limit=x", "limit=10001", "sort=x"} {
			status, body := w.request(wire.Stranger.Role, "http://a/api/v1/status/tsdb?"+bad, nil)
			assert.Equal(t, http.StatusBadRequest, status, body)
		}
	})
}

// refusedOnceCounted repeats a write while new owners count their series, and returns how many were refused.
func (a *agent) refusedOnceCounted(sent ...series.Series) int {
	for range 15 {
		appended, err := a.try(a.t.Context(), sent...)
		if err == nil {
			return len(appended.Refusals)
		}
		require.ErrorContains(a.t, err, "still counting")
		requireCode(a.t, wire.Unavailable, err)
		time.Sleep(time.Second)
	}
	return len(a.write(sent...).Refusals)
}

func TestAChangeOfOwnerLetsNoTeamPastItsQuota(t *testing.T) {
	for name, nodes := range map[string][]string{"a restart": oneNode, "a takeover": twoNodes} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, nodes, func(t *testing.T, w *world) {
				require.NoError(t, w.admin().SetLimits(t.Context(), cardinality.Limits{SeriesPerTeam: 100}))
				a := w.agent("agent")
				offer := func(team string, from, to int) (refused int) {
					for log := range 4 {
						refused += len(a.write(users(team, w.hostIn(log), from, to)...).Refusals)
					}
					return refused
				}
				require.Zero(t, offer("cart", 0, 25))
				time.Sleep(30 * time.Second)

				w.nodes["a"].kill()
				if len(nodes) == 1 {
					w.start("a")
				}
				for second := range 25 {
					for log := range 4 {
						appended, err := a.try(t.Context(), users("cart", w.hostIn(log), 25, 35)...)
						if err != nil && second < 15 {
							require.ErrorContains(t, err, "still counting")
							continue
						}
						require.NoError(t, err)
						require.Len(t, appended.Refusals, 10)
					}
					require.Zero(t, offer("small", second, second+1))
					time.Sleep(time.Second)
				}

				for _, node := range nodes {
					w.nodes[node].kill()
				}
				time.Sleep(61 * time.Minute)
				w.start("a")
				time.Sleep(time.Second)
				require.Zero(t, offer("cart", 25, 35), "none of its series is active")
			})
		})
	}
}

func TestARestartGivesATeamOnlyTheRoomThatItHad(t *testing.T) {
	const logs, quota, each = 4, 1000, 249
	inWorld(t, logs, oneNode, func(t *testing.T, w *world) {
		require.NoError(t, w.admin().SetLimits(t.Context(), cardinality.Limits{SeriesPerTeam: quota}))
		a := w.agent("agent")
		hosts := map[int][]string{}
		for i := range 200 {
			host := fmt.Sprint("h", i)
			log := series.LogOf(sourceOf(host), logs)
			hosts[log] = append(hosts[log], host)
		}
		for log := range logs {
			require.Empty(t, a.write(users("cart", hosts[log][0], 0, each)...).Refusals)
		}
		time.Sleep(30 * time.Second)

		w.nodes["a"].kill()
		w.start("a")
		taken := 0
		for log := range logs {
			for _, host := range hosts[log][1:] {
				taken += 10 - a.refusedOnceCounted(users("cart", host, 0, 10)...)
			}
		}
		const room = quota - logs*each
		assert.GreaterOrEqual(t, taken, room)
		assert.LessOrEqual(t, taken, logs*room, "each log may use the room before it hears of the others")
	})
}
