package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// A late batch of one metric changes who leads, and so the panes of another metric, before and after its own times.
func TestALateBatchOfAReplicaChangesEveryMetric(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	const who = `max(last_over_time(who[30s]))`
	c, end := Start(t, rig.Config{Queries: []string{QueryFile(t, who)}, Agents: 1}), pastMinute()
	minute := func(n int) time.Time { return end.Add(time.Duration(n-60) * time.Minute) }
	scrapes := func(metric, name string, value float64, from, to int) prompb.TimeSeries {
		return Series(minute(from), minute(to), func(time.Duration) float64 { return value }, "__name__", metric, "__replica__", name, "host", "h")
	}
	requireLeader := func(want float64, at time.Time) {
		t.Helper()
		c.Wait()
		for _, source := range []string{"summary", "raw", "store"} {
			require.InDelta(t, want, c.Value(who, at, source), 0, source)
		}
	}
	c.Write(0, scrapes("who", "a", 1, 0, 20), scrapes("who", "b", 2, 0, 20))
	requireLeader(1, minute(19))
	c.Write(0, scrapes("other", "b", 0, 20, 22))
	requireLeader(2, minute(19))

	c.Write(0, scrapes("who", "a", 1, 44, 48), scrapes("who", "b", 2, 43, 48))
	requireLeader(2, minute(47))
	c.Write(0, scrapes("other", "a", 0, 42, 44))
	requireLeader(1, minute(47))

	require.NoError(t, c.Node("agent-0").Wipe(c.Context()))
	c.Write(0, scrapes("other", "a", 0, 45, 45))
	requireLeader(1, minute(47))
}

// Both replicas scrape each second. The first is killed and comes back, and then the second is killed. The first's election then
// changes a pane of a join that has been served, and that every series has left behind. No comparison is retried.
func TestAServedJoinFollowsANewElection(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	const joined = `sum by (version) (rate(requests_total[20s]) * on(instance) group_left(version) build_info)`
	for name, agentOf := range map[string]map[string]int{"one agent": {"a": 0, "b": 0}, "two agents": {"a": 0, "b": 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := Start(t, rig.Config{Queries: []string{QueryFile(t, joined)}, Agents: 1 + agentOf["b"]})
			start := time.Now().Truncate(15 * time.Second).Add(-75 * time.Second)
			at := start.Add(45 * time.Second)
			// The replicas read one counter, but b a little later in its scrape.
			send := func(replica string, from, to int, metrics ...string) {
				for _, metric := range metrics {
					s := Steady(start, start, "__name__", metric, "__replica__", replica, "instance", "i")
					if metric == "build_info" {
						s.Labels = append(s.Labels, prompb.Label{Name: "version", Value: "1"})
					}
					s.Samples = nil
					for second := from; second <= to; second++ {
						sample := prompb.Sample{Timestamp: start.UnixMilli() + int64(second)*1000, Value: 1}
						if metric == "requests_total" {
							sample.Value = 1e6 + float64(second) + map[string]float64{"b": 0.5}[replica]
						}
						s.Samples = append(s.Samples, sample)
					}
					c.Write(agentOf[replica], s)
				}
			}
			agreed := func() float64 {
				t.Helper()
				c.Wait()
				stored := c.Value(joined, at, "store")
				for _, source := range []string{"summary", "raw"} {
					require.InEpsilon(t, stored, c.Value(joined, at, source), 1e-9, source)
				}
				return stored
			}
			all := []string{"up", "build_info", "requests_total"}
			send("a", 0, 15, all...)
			send("b", 5, 47, all...)
			send("a", 38, 53, all...)
			require.InEpsilon(t, 1, agreed(), 1e-9, "the whole window is b's")

			send("a", 54, 60, "up") // It is of neither side of the join.
			require.InEpsilon(t, 18.5/19, agreed(), 1e-9, "a's term begins in the window")

			send("b", 48, 60, all...)
			require.InEpsilon(t, 1, agreed(), 1e-9, "b was only late")
		})
	}
}

func TestADeadReplicaPutsNoSourceBehindWhileItsPartnerSends(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, `sum(c)`)}, Agents: 1}), pastMinute()
	send := func(name string, until time.Duration) {
		c.Write(0, Steady(at.Add(-10*time.Minute), at.Add(until), "__name__", "c", "__replica__", name, "host", "h"))
	}
	requireBehind := func(want int) {
		t.Helper()
		c.Wait()
		require.NoError(t, Await("the count of sources behind", func() error {
			for _, source := range []string{"summary", "store"} {
				r := load.Instant(`sum(c)`, at)
				r.Source = source
				if got := c.Ask(r).Terrace.SourcesBehind; got != want {
					return fmt.Errorf("it is %d from %s", got, source)
				}
			}
			return nil
		}))
	}
	send("a", -time.Minute)
	send("b", -time.Minute)
	requireBehind(1)
	send("b", 0)
	requireBehind(0)
}

func TestUsersNeitherSeeNorWriteBeats(t *testing.T) {
	t.Parallel()
	c, at := Start(t, rig.Config{Agents: 1}), pastMinute()
	c.Write(0, Steady(at, at, "__name__", "c", "prometheus_replica", "a", "host", "h"))
	for _, base := range []string{c.Query[0], c.RawQuery} {
		for _, path := range []string{"labels", "label/__name__/values", `series?match[]={host="h"}`, `query?query={host="h"}`} {
			body, err := Get(base + "/api/v1/" + path)
			require.NoError(t, err)
			require.Regexp(t, `"c"|"host"`, string(body), path)
			require.NotRegexp(t, "replica|beat", string(body), path)
		}
	}
	for _, reserved := range [][]string{{"__name__", replica.BeatName}, {"__name__", "c", replica.Label, "/a"}} {
		status, text := c.Send(0, Steady(at, at, reserved...))
		require.Equal(t, http.StatusBadRequest, status)
		require.Contains(t, text, "reserved")
	}
}

// The heir's first values are below the dead leader's last. That is a counter which lags, or a gauge which has fallen.
func TestOnlyReadersOfCountersHoldAFallAtAChangeOfReplica(t *testing.T) {
	t.Parallel()
	const resets, increase, lowest = `sum(resets(x[5m]))`, `sum(increase(x[20m]))`, `min(idelta(x[1m]))`
	c, end := Start(t, rig.Config{Queries: []string{QueryFile(t, resets, increase, lowest)}, Agents: 1}), pastMinute()
	death := end.Add(-10 * time.Minute)
	rising := func(from float64) func(time.Duration) float64 {
		return func(passed time.Duration) float64 { return from + passed.Seconds() }
	}
	c.Write(0,
		Series(death.Add(-20*time.Minute), death.Add(-15*time.Second), rising(10_000), "__name__", "x", "__replica__", "a", "host", "h"),
		Series(death, end, rising(11_140), "__name__", "x", "__replica__", "b", "host", "h"))
	c.Wait()
	for _, source := range []string{"summary", "raw", "store"} {
		require.Zero(t, c.Value(resets, death.Add(2*time.Minute), source), source)
		require.InDelta(t, 1140, c.Value(increase, end, source), 15, source)
		require.InDelta(t, -45, c.Value(lowest, death, source), 0, source)
	}

	for _, base := range []string{c.Query[0], c.RawQuery} {
		atDeath := func(hints *prompb.ReadHints) float64 { return readRemotely(t, base, "x", death, hints) }
		require.InDelta(t, 11_185, atDeath(&prompb.ReadHints{Func: "rate", RangeMs: 60_000}), 0)
		require.InDelta(t, 11_185, atDeath(nil), 0, "a client that gives no hints may be reading a counter")
		require.InDelta(t, 11_140, atDeath(&prompb.ReadHints{Func: "max_over_time", RangeMs: 60_000}), 0)
		require.InDelta(t, 11_140, atDeath(&prompb.ReadHints{}), 0)
	}
}

// readRemotely returns the one sample that Remote Read has of a metric at a time.
func readRemotely(t *testing.T, base, metric string, at time.Time, hints *prompb.ReadHints) float64 {
	t.Helper()
	request, err := (&prompb.ReadRequest{Queries: []*prompb.Query{{
		StartTimestampMs: at.UnixMilli(), EndTimestampMs: at.UnixMilli(), Hints: hints,
		Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: metric}},
	}}}).Marshal()
	require.NoError(t, err)
	reply, err := http.Post(base+"/api/v1/read", "application/x-protobuf", bytes.NewReader(snappy.Encode(nil, request)))
	require.NoError(t, err)
	defer reply.Body.Close()
	compressed, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	message, err := snappy.Decode(nil, compressed)
	require.NoError(t, err, "%s", compressed)
	var response prompb.ReadResponse
	require.NoError(t, response.Unmarshal(message))
	return response.Results[0].Timeseries[0].Samples[0].Value
}

func TestStatusAndAnswersNameTheTargetThatTwoPairsShare(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	const shared, other = `sum(recorded)`, `sum(scraped)`
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, shared, other)}, Agents: 2}), pastMinute()
	for agent, region := range []string{"east", "west"} {
		for _, name := range []string{region + "-0", region + "-1"} {
			external := []string{"cluster", "eu", "region", region, "__replica__", name}
			c.Write(agent,
				Steady(at.Add(-20*time.Minute), at, append(external, "__name__", "recorded")...),
				Steady(at.Add(-20*time.Minute), at, append(external, "__name__", "scraped", "instance", region)...))
		}
	}
	c.Wait()
	const warning = `two HA pairs seem to share the target \{cluster="eu"\}(?s:.*)Add the label "region" to --replica-group-labels`
	ask := func(base, expr, source string) []string {
		r := load.Instant(expr, at)
		r.Source = source
		status, answer := c.Try(base, r)
		require.Equal(t, http.StatusOK, status)
		return answer.Warnings
	}
	for _, way := range [][2]string{{c.Query[0], "summary"}, {c.Query[0], "store"}, {c.RawQuery, ""}} {
		require.NoError(t, Await("the warning", func() error {
			if len(ask(way[0], shared, way[1])) == 0 {
				return errors.New("there is none")
			}
			return nil
		}))
		require.Regexp(t, warning, ask(way[0], shared, way[1])[0])
		require.Empty(t, ask(way[0], other, way[1]))
	}
	status, _ := c.Terrace("status")
	require.Regexp(t, warning, string(status))
}

// Both replicas write to one agent, whose copy gets the grades ofly from the replies to its writes.
func TestALateQueueHandsOverEveryMetricOnEveryTier(t *testing.T) {
	t.Parallel()
	const who = `max(last_over_time(who[30s]))`
	c, end := Start(t, rig.Config{Queries: []string{QueryFile(t, who)}, Agents: 1}), pastMinute()
	minute := func(n int) time.Time { return end.Add(time.Duration(n-20) * time.Minute) }
	scrapes := func(metric, name string, value float64, from, to int) prompb.TimeSeries {
		return Series(minute(from), minute(to), func(time.Duration) float64 { return value }, "__name__", metric, "__replica__", name, "host", "h")
	}
	requireLeader := func(want float64, at time.Time) {
		t.Helper()
		c.Wait()
		for _, source := range []string{"summary", "raw", "store"} {
			require.InDelta(t, want, c.Value(who, at, source), 0, source)
		}
	}
	c.Write(0, scrapes("who", "a", 1, 0, 10), scrapes("late", "a", 0, 0, 10), scrapes("who", "b", 2, 0, 10), scrapes("late", "b", 0, 0, 10))
	c.Write(0, scrapes("who", "a", 1, 10, 20))
	requireLeader(1, minute(15))
	c.Write(0, scrapes("who", "b", 2, 10, 20), scrapes("late", "b", 0, 10, 20))
	requireLeader(1, minute(9))
	requireLeader(2, minute(15))

	c.Write(0, scrapes("late", "a", 0, 10, 16))
	requireLeader(1, minute(15))
	requireLeader(2, minute(19))

	require.NoError(t, c.Node("agent-0").Wipe(c.Context()))
	c.Write(0, scrapes("late", "a", 0, 16, 17))
	requireLeader(1, minute(15))
	requireLeader(2, minute(19))
}
