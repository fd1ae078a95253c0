package cluster

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestWrites(t *testing.T) {
	t.Parallel()
	c, now := Start(t, rig.Config{}), time.Now()
	one := func(at time.Time, name string) prompb.TimeSeries {
		return Steady(at, at, "__name__", name, "host", "a")
	}

	// Any order, back to 26 hours, and sent twice.
	for range 2 {
		for _, age := range []time.Duration{0, 26*time.Hour - 5*time.Minute, time.Hour, -9 * time.Minute} {
			c.Write(0, one(now.Add(-age), "any_order"))
		}
	}
	stored := c.Stored("any_order")
	require.Len(t, stored, 1)
	require.Equal(t, map[string]string{"__name__": "any_order", "host": "a"}, stored[0].Metric)
	require.Len(t, stored[0].Values, 4)

	status, text := c.Send(0, one(now.Add(20*time.Minute), "too_new"), one(now, "beside_too_new"))
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, text, "too_new")
	require.Empty(t, c.Stored("too_new"))
	require.Len(t, c.Stored("beside_too_new"), 1)

	batch := []prompb.TimeSeries{Steady(now, now, "__name__", "bad", "host", "a", "twice", "1", "twice", "2")}
	for i := range 99 {
		batch = append(batch, Steady(now, now, "__name__", "good", "host", "a", "n", fmt.Sprint(i)))
	}
	status, text = c.Send(0, batch...)
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, text, "bad")
	require.Contains(t, text, "twice")
	require.Len(t, c.Stored("good"), 99)
	require.Empty(t, c.Stored("bad"))

	// With the raw store gone, an agent may only say 503 until it is back: Write fails on anything else.
	require.NoError(t, c.Kill(c.Context(), c.IDs("raw")[0]))
	c.Write(0, one(now, "after_outage"))
	require.NoError(t, c.Wipe(c.Context(), c.Agents[0].ID))
	require.Len(t, c.Stored("after_outage"), 1)
	require.Len(t, c.Stored("good"), 99)
}

func TestSourcesOfEveryKind(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	const query = `sum by (host, instance, "näme.x") (rate(c[5m]))`
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, totalRate, query)}, Agents: 2}), pastMinute()
	steady := func(labels ...string) prompb.TimeSeries {
		return Steady(at.Add(-10*time.Minute), at, append([]string{"__name__", "c"}, labels...)...)
	}
	sent := []prompb.TimeSeries{
		steady("instance", "a"), steady("host", "a"), steady("host", "a", "instance", "a"), steady("host", "a.b"), steady("host", "a|b"),
		steady("host", "host=a"), steady("host", "日本\n\"x\\\x00"), steady("host", "\uFFFD"), steady("host", "agent-1", "instance", "x"),
		steady("host", "b", "näme.x", "🚚"), steady("host", " "), steady("host", strings.Repeat("long", 5000)),
	}
	c.Write(0, sent[:len(sent)-1]...)
	// A source too long to enrol is bad data, and costs no other series.
	status, text := c.Send(0, sent[len(sent)-1], steady("host", "beside"))
	require.Equal(t, http.StatusBadRequest, status, text)
	require.Contains(t, text, "longlong")
	sent[len(sent)-1] = steady("host", "beside")

	// A series with no source keeps its labels. An empty label is no label.
	c.Write(1, steady(), steady("host", "", "instance", "b"))
	sent = append(sent, steady(), steady("instance", "b"))

	// One series is dealt to both agents, and then each is sent a value that the other's contradicts.
	dealt := steady("host", "dealt")
	for i, sample := range dealt.Samples {
		c.Write(i%2, prompb.TimeSeries{Labels: dealt.Labels, Samples: []prompb.Sample{sample}})
	}
	for agent := range 2 {
		c.Write(agent, dealt)
		wrong := prompb.Sample{Timestamp: dealt.Samples[len(dealt.Samples)-1-agent].Timestamp, Value: 1}
		status, text := c.Send(1-agent, prompb.TimeSeries{Labels: dealt.Labels, Samples: []prompb.Sample{wrong}})
		require.Equal(t, http.StatusBadRequest, status)
		require.Contains(t, text, "dealt")
	}
	sent = append(sent, dealt)

	oracle := newOracle(sent)
	compare := func() {
		c.Wait()
		for _, source := range []string{"summary", "store"} {
			r := load.Range(query, at, 10*time.Minute, 15*time.Second)
			r.Source = source
			require.NoError(t, oracle.judge(t.Context(), r, c.Ask(r), false), source)
		}
	}
	compare()
	// Stand-ins select the same sources from the raw store.
	c.Pause(c.Agents[0].ID)
	c.Pause(c.Agents[1].ID)
	_, err := c.Terrace("plan", "install", QueryFile(t, query))
	require.NoError(t, err)
	compare()
}

func TestRemoteWrite2(t *testing.T) {
	t.Parallel()
	const count = `histogram_count(sum(n))`
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, count, `sum(g)`)}}), pastMinute()
	symbols := writev2.NewSymbolTable()
	series := func(pairs ...string) (refs []uint32) {
		for _, text := range pairs {
			refs = append(refs, symbols.Symbolize(text))
		}
		return refs
	}
	samples := []writev2.Sample{{Timestamp: at.UnixMilli(), Value: 2}, {Timestamp: at.Add(-time.Minute).UnixMilli(), Value: 1}}
	request := writev2.Request{Timeseries: []writev2.TimeSeries{
		{LabelsRefs: series("__name__", "g", "host", "a"), Samples: samples},
		{LabelsRefs: series("__name__", "n", "host", "a"), Histograms: []writev2.Histogram{writev2.FromFloatHistogram(0, at.UnixMilli(), nativeHistogram(0, 1))}},
	}}
	send := func(status int) {
		request.Symbols = symbols.Symbols()
		data, err := request.Marshal()
		require.NoError(t, err)
		post, err := http.NewRequestWithContext(c.Context(), http.MethodPost, c.Agents[0].Write, bytes.NewReader(snappy.Encode(nil, data)))
		require.NoError(t, err)
		post.Header.Set("Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request")
		response, err := http.DefaultClient.Do(post)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, status, response.StatusCode)
		require.Equal(t, "2", response.Header.Get("X-Prometheus-Remote-Write-Samples-Written"))
		require.Equal(t, "1", response.Header.Get("X-Prometheus-Remote-Write-Histograms-Written"))
	}
	c.Write(0, Steady(at, at, "__name__", "enrolled", "host", "a"))
	send(http.StatusNoContent)
	send(http.StatusNoContent)
	request.Timeseries = append(request.Timeseries, writev2.TimeSeries{LabelsRefs: series("__name__", "g", "host", "\xff"), Samples: samples})
	send(http.StatusBadRequest)
	c.Wait()
	require.InDelta(t, 2, c.Value(`sum(g)`, at, "summary"), 0)
	require.InDelta(t, 18, c.Value(count, at, "summary"), 0)
}
