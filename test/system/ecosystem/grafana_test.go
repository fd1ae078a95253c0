package ecosystem

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

const dashboard = `{"title": "Services",
  "templating": {"list": [
    {"name": "region", "type": "query", "query": "label_values(requests_total, region)"},
    {"name": "service", "type": "query", "multi": true, "query": {"query": "label_values(requests_total{region=\"$region\"}, service)"}},
    {"name": "metric", "type": "query", "query": "label_values({__name__=~\"requests_.*\"}, __name__)"},
    {"name": "filters", "type": "adhoc", "filters": [{"key": "code"}]}]},
  "panels": [{"title": "Rate", "targets": [
    {"expr": "sum by (service) (rate(requests_total{region=\"$region\", service=~\"$service\"}[$__rate_interval]))"}]}]}`

// reply is what a client reads of a response.
type reply struct {
	code                     int
	Status, ErrorType, Error string
	Data                     json.RawMessage
	Warnings                 []string
	Terrace                  struct{ Source, Reason string }
}

// call sends parameters, which are names and values in turn, in the URL of a GET or the form of a POST.
func call(t *testing.T, base, method, path string, params ...string) (r reply) {
	t.Helper()
	values := url.Values{}
	for i := 0; i < len(params); i += 2 {
		values.Add(params[i], params[i+1])
	}
	target, form := base+"/api/v1/"+path, values.Encode()
	if method == http.MethodGet {
		target, form = target+"?"+form, ""
	}
	request, err := http.NewRequestWithContext(t.Context(), method, target, strings.NewReader(form))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(body, &r), "%s %s: %d %s", method, target, response.StatusCode, body)
	r.code = response.StatusCode
	return r
}

func decoded[T any](t *testing.T, r reply) (out T) {
	t.Helper()
	require.Equal(t, "success", r.Status, r.Error)
	require.Empty(t, r.Warnings)
	require.NoError(t, json.Unmarshal(r.Data, &out))
	return out
}

func unix(t time.Time) string { return fmt.Sprint(t.Unix()) }

// The methods, parameters and rounding are those of Grafana's Prometheus data source.
func TestGrafanasRequests(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, now := cluster.Start(t, rig.Config{Queries: []string{cluster.File(t, "services.json", dashboard)}, Agents: 2}), time.Now()
	requests := func(from, to time.Duration, host, region, service string) prompb.TimeSeries {
		return cluster.Steady(now.Add(from), now.Add(to), "__name__", "requests_total", "host", host, "region", region, "service", service, "code", "200", "k8s.zone", "z")
	}
	c.Write(0, requests(-7*time.Hour, 9*time.Minute, "a", "eu", "api.v1"), requests(-7*time.Hour, -5*time.Hour, "a", "eu", "retired"))
	c.Write(1, requests(-7*time.Hour, 9*time.Minute, "b", "us", "web"), requests(-20*time.Minute, -20*time.Minute, "b", "eu", "blip"),
		requests(-70*time.Second, -70*time.Second, "b", "eu", "new"), cluster.Steady(now.Add(-time.Hour), now, "__name__", "requests_failed", "host", "b"))
	c.Wait()
	get := func(path string, params ...string) reply { return call(t, c.Query[0], http.MethodGet, path, params...) }
	post := func(path string, params ...string) reply {
		return call(t, c.Query[0], http.MethodPost, path, params...)
	}
	// Look-ups round their range outwards to the minute, so it ends in the future.
	last := func(span time.Duration, params ...string) []string {
		minute := time.Now().Truncate(time.Minute)
		return append(params, "limit", "40000", "start", unix(minute.Add(-span)), "end", unix(minute.Add(time.Minute)))
	}

	t.Run("health check and start-up", func(t *testing.T) {
		require.JSONEq(t, `{"resultType": "scalar", "result": [4, "2"]}`, string(post("query", "query", "1+1", "time", "4").Data))
		info := decoded[map[string]string](t, get("status/buildinfo"))
		require.NotContains(t, info, "features", "which would mean Mimir")
		require.Regexp(t, `^3\.\d+\.\d+$`, info["version"])
		require.JSONEq(t, `{"groups": []}`, string(get("rules").Data))
		// This probe has its times in milliseconds.
		require.Empty(t, decoded[[]string](t, get("query_exemplars", "query", "test", "start", fmt.Sprint(now.UnixMilli()-1800_000), "end", fmt.Sprint(now.UnixMilli()))))
	})

	t.Run("drop-downs", func(t *testing.T) {
		for _, d := range []struct {
			label, match string
			span         time.Duration
			want         []string
		}{
			{"region", `requests_total`, time.Hour, []string{"eu", "us"}},
			{"service", `requests_total{region="eu"}`, 5 * time.Minute, []string{"api.v1", "new"}},
			{"service", `requests_total{region="eu"}`, time.Hour, []string{"api.v1", "blip", "new"}},
			{"service", `requests_total{region="eu"}`, 24 * time.Hour, []string{"api.v1", "blip", "new", "retired"}},
			{"service", `requests_total{region="nowhere"}`, time.Hour, []string{}},
			{"__name__", `{__name__=~"requests_.*"}`, time.Hour, []string{"requests_failed", "requests_total"}},
		} {
			r := get("label/"+d.label+"/values", last(d.span, "match[]", d.match)...)
			require.Equal(t, d.want, decoded[[]string](t, r), d)
			require.Equal(t, "summary", r.Terrace.Source, r.Terrace.Reason)
			// The raw store, like Prometheus, goes by whole blocks, and so may list more.
			require.Subset(t, decoded[[]string](t, get("label/"+d.label+"/values", last(d.span, "match[]", d.match, "source", "store")...)), d.want)
		}
		week := get("label/service/values", last(7*24*time.Hour, "match[]", "requests_total")...)
		require.Len(t, decoded[[]string](t, week), 5)
		require.Contains(t, week.Terrace.Reason, "history")
		require.Equal(t, http.StatusServiceUnavailable, get("label/code/values", last(time.Hour, "match[]", "requests_total", "source", "summary")...).code)
		require.Equal(t, []string{"eu", "us"}, decoded[[]string](t, get("label/region/values", last(time.Hour)...)))
		require.Len(t, decoded[[]model.Metric](t, post("series", last(time.Hour, "match[]", `{__name__="requests_total",region="us",service!=""}`)...)), 1)
	})

	t.Run("metrics browser", func(t *testing.T) {
		require.Equal(t, []string{"requests_failed", "requests_total"}, decoded[[]string](t, get("label/__name__/values", last(time.Hour)...)))
		require.Equal(t, []string{"__name__", "code", "host", "k8s.zone", "region", "service"}, decoded[[]string](t, post("labels", last(time.Hour)...)))
		require.Equal(t, []string{"z"}, decoded[[]string](t, get("label/U__k8s_2e_zone/values", last(time.Hour, "match[]", `{__name__="requests_total"}`)...)))
		require.Len(t, decoded[[]model.Metric](t, post("series", last(24*time.Hour, "match[]", `{__name__!=""}`)...)), 6)
		require.JSONEq(t, `{}`, string(get("metadata", "limit", "40000").Data))
	})

	t.Run("ad hoc filters", func(t *testing.T) {
		require.Contains(t, decoded[[]string](t, post("labels", last(time.Hour, "match[]", `{__name__=~"requests_total",region="eu"}`)...)), "code")
		require.Equal(t, []string{"200"}, decoded[[]string](t, get("label/code/values", last(time.Hour, "match[]", `{__name__=~"requests_total"}`)...)))
	})

	t.Run("panels", func(t *testing.T) {
		for _, p := range []struct {
			span, step time.Duration
			window     string
		}{{time.Hour, 15 * time.Second, "1m0s"}, {6 * time.Hour, 20 * time.Second, "1m0s"}, {24 * time.Hour, time.Minute, "1m15s"}} {
			// Several values are escaped and joined, and an ad hoc filter adds a matcher.
			expr := fmt.Sprintf(`sum by (service) (rate(requests_total{region="eu", service=~"(api\\.v1|web)", code="200"}[%s]))`, p.window)
			end := time.Now().Truncate(p.step)
			r := post("query_range", "query", expr, "start", unix(end.Add(-p.span)), "end", unix(end), "step", fmt.Sprint(p.step.Seconds()), "timeout", "60s")
			result := decoded[struct{ Result model.Matrix }](t, r).Result
			require.Equal(t, "summary", r.Terrace.Source, r.Terrace.Reason)
			require.Len(t, result, 1)
			require.InDelta(t, 1, float64(result[0].Values[len(result[0].Values)-1].Value), 1e-9)
		}
		stat := post("query", "query", `sum(rate(requests_total{region="us"}[1m0s]))`, "time", fmt.Sprintf("%.3f", float64(time.Now().UnixMilli())/1e3))
		require.Len(t, decoded[struct{ Result model.Vector }](t, stat).Result, 1)
		require.Equal(t, "summary", stat.Terrace.Source, stat.Terrace.Reason)
		// Grafana shows the message only for 400, 422 and 503.
		broken := post("query", "query", "sum(")
		require.Equal(t, http.StatusBadRequest, broken.code)
		require.Contains(t, broken.Error, "parse error")
	})
}
