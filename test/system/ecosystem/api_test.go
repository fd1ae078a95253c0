package ecosystem

import (
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

func awkwardSeries(at time.Time) []prompb.TimeSeries {
	values := []float64{math.NaN(), math.Inf(1), math.Inf(-1), math.Copysign(0, -1), 1e21, 1e-7, 0.1, 123456789012345678}
	from := at.Add(-10 * time.Minute)
	native := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "h"}, {Name: "host", Value: "a"}}}
	for i := range int64(5) {
		native.Histograms = append(native.Histograms, prompb.FromIntHistogram(at.UnixMilli()-(4-i)*15_000, &histogram.Histogram{
			Count: 4, Sum: 2.5, ZeroThreshold: 0.001, ZeroCount: 1,
			PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []int64{1, 0}, NegativeSpans: []histogram.Span{{Length: 1}}, NegativeBuckets: []int64{1},
		}))
	}
	return []prompb.TimeSeries{
		native, cluster.Steady(from, at, "__name__", "c", "host", "a"), cluster.Steady(from, at, "__name__", "c", "host", "b"),
		cluster.Steady(from, at, "__name__", "dotted.name", "a/b", "<\"\\\n\u00fc>", "host", "a"),
		cluster.Series(from, at, func(d time.Duration) float64 { return values[int(d/(15*time.Second))%len(values)] }, "__name__", "odd", "host", "a"),
	}
}

// startPrometheus starts a server that takes Remote Write, and returns its URL.
func startPrometheus(t *testing.T, config string) string {
	t.Helper()
	address := freeAddress(t)
	start(t, peer(t, peers.Prometheus), "--web.listen-address", address, "--web.enable-remote-write-receiver", "--web.enable-otlp-receiver",
		"--config.file", cluster.File(t, "prometheus.yml", config))
	await(t, "Prometheus", func() bool { return strings.Contains(fetch(t, "http://"+address+"/-/ready"), "is Ready") })
	return "http://" + address
}

// Prometheus is the specification of its HTTP API, so both get the same samples and the same awkward requests.
func TestAPIAgreesWithPrometheus(t *testing.T) {
	long(t)
	prometheus, c, at := startPrometheus(t, "{}"), cluster.Start(t, rig.Config{}), time.Now().Truncate(time.Minute)
	series := awkwardSeries(at)
	c.Write(0, series...)
	status, text := post(t, prometheus+"/api/v1/write", series)
	require.Equal(t, http.StatusNoContent, status, text)

	end, start := unix(at), unix(at.Add(-5*time.Minute))
	instant := func(expr string, more ...string) []string {
		return append([]string{"query", "query", expr, "time", end}, more...)
	}
	ranged := func(expr, start, end, step string, more ...string) []string {
		return append([]string{"query_range", "query", expr, "start", start, "end", end, "step", step}, more...)
	}
	for _, request := range [][]string{
		instant(`c`), instant(`odd[5m]`), instant(`h`), instant(`h[1m]`), instant(`{"dotted.name"}`), instant(`"text"`), instant(`NaN`), instant(`none`),
		instant(`none[1m]`), instant(`rate(c[1m])[3m:1m]`), instant(`sort_desc(c)`), instant(`c + h`), instant(`quantile(2, c)`), instant(`c + on () c`),
		instant(``), instant(`sum(`), instant(`c @ 1e18`), instant(`c`, "limit", "1"), instant(`c`, "limit", "-1"), instant(`c`, "limit", "x"),
		instant(`c`, "timeout", "x"), instant(`c`, "timeout", "1m"), instant(`c offset -10s`, "lookback_delta", "5s"), instant(`c`, "lookback_delta", "x"),
		{"query", "query", "time()", "time", "1.2345"}, {"query", "query", "time()", "time", "-1.5"}, {"query", "query", "1", "time", "soon"},
		{"query", "query", "time()", "time", "2020-01-02T03:04:05.678+01:00"},
		ranged(`odd`, start, end, "15s"), ranged(`h`, start, end, "30"), ranged(`time()`, "0", "2", "0.5"), ranged(`c`, end, end, "1d"), ranged(`none`, start, end, "1m"),
		ranged(`c`, end, start, "1m"), ranged(`c`, start, end, "0"), ranged(`c`, start, end, "-1"), ranged(`c`, start, end, ""), ranged(`c`, "", end, "1m"),
		ranged(`none`, "0", "11000", "1"), ranged(`none`, "0", "11001", "1"), ranged(`c[1m]`, start, end, "1m"), ranged(`"text"`, start, end, "1m"),
		ranged(`c`, start, end, "1m", "limit", "1"), ranged(`c @ start() - c @ end()`, start, end, "1m"),
		{"series"}, {"series", "match[]", "c"}, {"series", "match[]", "c", "match[]", `{host="a"}`}, {"series", "match[]", `{a=""}`}, {"series", "match[]", "sum(c)"},
		{"series", "match[]", "c", "limit", "1"}, {"series", "match[]", "c", "limit", "2"}, {"series", "match[]", "c", "start", "0", "end", "1"},
		{"series", "match[]", "c", "start", "x"}, {"series", "match[]", "none"},
		{"labels"}, {"labels", "match[]", "c"}, {"labels", "match[]", "none"}, {"labels", "limit", "2"}, {"labels", "match[]", "{}"}, {"labels", "start", "0", "end", "1"},
		{"labels", "match[]", "c", "match[]", `{"dotted.name"}`},
		{"label/host/values"}, {"label/__name__/values"}, {"label/none/values"}, {"label/U__a_2f_b/values"}, {"label/host/values", "match[]", "odd"},
		{"label/__name__/values", "limit", "2"}, {"label/host/values", "match[]", `{host!=""}`, "start", start, "end", end}, {"label/%ff/values"},
		{"metadata"}, {"metadata", "limit", "x"}, {"metadata", "metric", "none"}, {"format_query", "query", "sum(c)by(host)"}, {"format_query", "query", "sum("},
		{"query_exemplars", "query", "c"}, {"query_exemplars", "query", "sum("}, {"rules"}, {"alerts"}, {"alertmanagers"},
		{"query_exemplars", "query", "c", "start", end, "end", start}, {"query_exemplars", "query", "c", "start", "x"},
		{"targets"}, {"targets/metadata"}, {"rules", "type", "x"}, {"rules", "type", "alert"}, {"query"}, {"query_range"}, {"format_query"}, {"query_exemplars"},
		{"labels", "limit", "-1"}, {"label/host/values", "limit", "x"}, {"label/a.b/values"},
		{"labels", "start", "-292273086-05-16T16:47:06Z", "end", "292277025-08-18T07:12:54.999999999Z"},
		{"metadata", "limit", "0"}, {"metadata", "limit", "-1"}, {"metadata", "limit_per_metric", "x"},
		instant(`c`, "timeout", "0"), instant(`c`, "timeout", "-1"), instant(`c`, "lookback_delta", "0"), instant(`c`, "lookback_delta", "-1"), instant(`c`, "limit", "0"),
		instant(`1/0`), instant(`-0`), instant(`topk(NaN, c)`), instant(`rate(odd[5m])`), instant(`label_replace(c, "host", "x", "", "")`),
		instant(`histogram_quantile(0.5, c)`), instant(`c[0s]`), ranged(`c`, start, end, "1e30"), ranged(`c`, start, end, "NaN"), ranged(`1`, start, end, "1y"),
	} {
		want := call(t, prometheus, http.MethodGet, request[0], request[1:]...)
		for _, base := range []string{c.Query[0], c.RawQuery} {
			got := call(t, base, http.MethodGet, request[0], request[1:]...)
			assert.Equal(t, fmt.Sprint(want.code, want.ErrorType, want.Warnings), fmt.Sprint(got.code, got.ErrorType, got.Warnings), "%q: %s; %s", request, want.Error, got.Error)
			if want.code == http.StatusOK && got.code == http.StatusOK && !unordered(t, request, want, got) {
				assert.JSONEq(t, string(want.Data), string(got.Data), "%q", request)
			}
		}
	}

	// These differences are deliberate, and journal/decisions/rules-of-answers.md lists them.
	for _, d := range []struct {
		request             []string
		prometheus, terrace int
	}{
		{instant(`limitk(1, c)`), http.StatusBadRequest, http.StatusOK},
		{[]string{"query", "query", "time()", "time", "NaN"}, http.StatusOK, http.StatusBadRequest},
		{[]string{"query", "query", "time()", "time", "1e12"}, http.StatusOK, http.StatusBadRequest},
		{ranged(`time()`, "0", "0.001", "0.0001"), http.StatusUnprocessableEntity, http.StatusBadRequest},
	} {
		for base, code := range map[string]int{prometheus: d.prometheus, c.Query[0]: d.terrace, c.RawQuery: d.terrace} {
			assert.Equal(t, code, call(t, base, http.MethodGet, d.request[0], d.request[1:]...).code, "%s %q", base, d.request)
		}
	}

	// A Prometheus with no samples of its own reads them all from the raw store, or from an engine.
	for _, base := range []string{c.RawQuery, c.Query[0]} {
		reader := startPrometheus(t, fmt.Sprintf(`remote_read: [{url: "%s/api/v1/read", read_recent: true}]`, base))
		for _, expr := range []string{`{host="a"}[3m]`, `sum(rate(c{host=~"a|b"}[2m]))`, `count({__name__=~".+"})`} {
			require.JSONEq(t, result(t, prometheus, expr, at), result(t, reader, expr, at), expr)
		}
	}
}

// unordered compares the answers of a request for series, whose order Prometheus leaves open.
func unordered(t *testing.T, request []string, want, got reply) bool {
	t.Helper()
	if request[0] != "series" || len(want.Warnings) > 0 {
		return false
	}
	assert.ElementsMatch(t, decoded[[]map[string]string](t, want), decoded[[]map[string]string](t, got), "%q", request)
	return true
}
