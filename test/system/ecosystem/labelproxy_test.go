package ecosystem

import (
	"bytes"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// labelProxy starts prom-label-proxy before a server, as docs/tasks/scope-reads.md does, and returns its URL.
func labelProxy(t *testing.T, upstream string, teams ...string) string {
	t.Helper()
	address := freeAddress(t)
	args := []string{"-insecure-listen-address", address, "-upstream", upstream, "-label", "team", "-enable-label-apis"}
	for _, team := range teams {
		args = append(args, "-label-value", team)
	}
	start(t, peer(t, peers.LabelProxy), args...)
	await(t, "the proxy", func() bool { return fetch(t, "http://"+address+"/healthz") != "" })
	return "http://" + address
}

// teamsSeries returns counters of three teams, which share the service "web". All that only the third has is named "hidden".
func teamsSeries(end time.Time) (all []prompb.TimeSeries) {
	for n, team := range []string{"red", "blue", "hidden"} {
		for i, service := range []string{"web", team + "-api"} {
			for j, code := range []string{"200", "500"} {
				rate := float64(1 + 16*n + 4*i + j*(1+n))
				counter := func(since time.Duration) float64 { return rate * since.Seconds() }
				all = append(all, cluster.Series(end.Add(-30*time.Minute), end, counter,
					"__name__", "requests_total", "code", code, "host", fmt.Sprint(team, i), "service", service, "team", team))
			}
		}
	}
	constant := func(time.Duration) float64 { return 0.5 }
	return append(all, cluster.Series(end.Add(-30*time.Minute), end, constant, "__name__", "hidden_ratio", "hidden_label", "x", "host", "hidden0", "team", "hidden"))
}

// withPrometheus starts a cluster and a Prometheus, which both have teamsSeries.
func withPrometheus(t *testing.T, config rig.Config, end time.Time) (c *cluster.Cluster, prometheus string) {
	t.Helper()
	c, prometheus = cluster.Start(t, config), startPrometheus(t, "{}")
	c.Write(0, teamsSeries(end)...)
	status, text := post(t, prometheus+"/api/v1/write", teamsSeries(end))
	require.Equal(t, http.StatusNoContent, status, text)
	return c, prometheus
}

func TestAProxysMatcherIsServedFromSummariesThatKeepItsLabel(t *testing.T) {
	long(t)
	end := time.Now().Add(-2 * time.Minute).Truncate(time.Minute)
	c, prometheus := withPrometheus(t, rig.Config{}, end)
	exprs := []string{
		`sum(rate(requests_total[5m]))`,
		`sum by (service) (rate(requests_total{code="500"}[5m])) / sum by (service) (rate(requests_total[5m]))`,
		`topk(1, sum by (service) (rate(requests_total[5m])))`,
		`topk(2, rate(requests_total[5m]))`,
		`avg by (code) (requests_total)`,
		`max(requests_total)`,
	}
	install := func(args ...string) {
		_, err := c.Terrace(append(args, cluster.QueryFile(t, exprs...))...)
		require.NoError(t, err)
		c.Wait()
	}
	// requireSame returns the source of the answer.
	requireSame := func(reference, server, expr string) string {
		request := load.Range(expr, end, 10*time.Minute, time.Minute)
		_, want := c.Try(reference, request)
		status, got := c.Try(server, request)
		require.Equal(t, http.StatusOK, status, got.Error)
		require.NotEmpty(t, want.Data.Result, expr)
		require.Len(t, got.Data.Result, len(want.Data.Result), expr)
		for i, series := range want.Data.Result {
			require.Equal(t, series.Metric, got.Data.Result[i].Metric, expr)
			require.Len(t, got.Data.Result[i].Values, len(series.Values), expr)
			for j, point := range series.Values {
				require.InEpsilon(t, point.V, got.Data.Result[i].Values[j].V, 1e-9, expr)
			}
		}
		return got.Terrace.Source
	}
	// The references and the servers are pairs: for one team, for two, and with no proxy.
	references := []string{labelProxy(t, prometheus, "red"), labelProxy(t, prometheus, "red", "blue"), prometheus}
	servers := []string{labelProxy(t, c.Query[0], "red"), labelProxy(t, c.Query[0], "red", "blue"), c.Query[0]}

	install("plan", "install")
	require.Equal(t, "raw", requireSame(references[0], servers[0], exprs[0]), "a summary without the label cannot serve the proxy")

	install("plan", "install", "--keep-label", "team")
	for i, server := range servers {
		for _, expr := range exprs {
			require.Equal(t, "summary", requireSame(references[i], server, expr), expr)
		}
	}
}

// send returns the status and the body of a response.
func send(t *testing.T, method, url, contentType, body string) (int, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", contentType)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(text)
}

func multipartForm(t *testing.T, params url.Values) (contentType, body string) {
	t.Helper()
	var text bytes.Buffer
	form := multipart.NewWriter(&text)
	for name := range params {
		require.NoError(t, form.WriteField(name, params.Get(name)))
	}
	require.NoError(t, form.Close())
	return form.FormDataContentType(), text.String()
}

// The manual lists what the proxy hides and what it does not, and this test holds both lists to the facts.
func TestWhatAProxyHides(t *testing.T) {
	long(t)
	end := time.Now().Add(-2 * time.Minute).Truncate(time.Minute)
	c, prometheus := withPrometheus(t, rig.Config{}, end)
	rules := cluster.File(t, "rules.yml", `groups: [{name: g, interval: 1s, rules: [
  {alert: Red, expr: vector(1), labels: {team: red}},
  {alert: Other, expr: vector(1), labels: {team: hidden}}]}]`)
	_, err := c.Terrace("plan", "install", "--evaluate", "--keep-label", "team", rules, cluster.QueryFile(t, `label_values(requests_total, service)`))
	require.NoError(t, err)
	c.Wait()
	await(t, "the alerts", func() bool { return len(data[struct{ Alerts []any }](t, c.Query[0], "alerts", nil).Alerts) == 2 })
	proxy, reference := labelProxy(t, c.Query[0], "red"), labelProxy(t, prometheus, "red")
	times := url.Values{"time": {unix(end)}, "start": {unix(end.Add(-10 * time.Minute))}, "end": {unix(end)}, "step": {"60"}}

	t.Run("series, labels, rules and alerts", func(t *testing.T) {
		const everything = `{__name__=~".+"}`
		params := url.Values{"query": {everything}, "match[]": {everything}}
		multipartType, multipartBody := multipartForm(t, params)
		for _, path := range []string{"query", "query_range", "series", "labels", "label/service/values", "label/__name__/values", "rules", "alerts"} {
			at := "/api/v1/" + path + "?" + times.Encode()
			whole := at + "&" + params.Encode()
			if path == "rules" {
				whole = at
			}
			require.Contains(t, fetch(t, c.Query[0]+whole), "hidden", "without the proxy, %s shows the other team", path)
			status, body := send(t, http.MethodGet, proxy+whole, "", "")
			require.Equal(t, http.StatusOK, status, body)
			require.Regexp(t, `red|requests_total|team`, body, path)
			require.NotContains(t, body, "hidden", path)
			for _, target := range []string{at, whole} {
				for contentType, form := range map[string]string{"application/x-www-form-urlencoded": params.Encode(), multipartType: multipartBody} {
					for _, method := range []string{http.MethodGet, http.MethodPost} {
						_, body = send(t, method, proxy+target, contentType, form)
						require.NotContains(t, body, "hidden", "%s %s as %s", method, target, contentType)
					}
				}
			}
		}
	})

	t.Run("a public name needs the Host header rewritten", func(t *testing.T) {
		address := freeAddress(t)
		start(t, peer(t, peers.LabelProxy), "-insecure-listen-address", address, "-upstream", c.Query[0],
			"-label", "team", "-header-name", "X-Team", "-rewrite-host-header-to", "localhost")
		await(t, "the proxy", func() bool { return fetch(t, "http://"+address+"/healthz") != "" })
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+"/api/v1/query?query=requests_total&"+times.Encode(), nil)
		require.NoError(t, err)
		request.Host = "metrics.example.com"
		request.Header.Set("X-Team", "blue")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Contains(t, string(body), "blue-api")
		require.NotContains(t, string(body), "hidden")
	})

	t.Run("a drop-down comes from summaries", func(t *testing.T) {
		body := fetch(t, proxy+"/api/v1/label/service/values?source=summary&match[]=requests_total&"+times.Encode())
		require.Contains(t, body, `"data":["red-api","web"]`)
	})

	t.Run("other paths and functions are refused", func(t *testing.T) {
		for _, path := range []string{"/", "/metrics", "/api/v1/metadata", "/api/v1/status/tsdb", "/api/v1/status/buildinfo", "/api/v1/read"} {
			status, _ := send(t, http.MethodGet, proxy+path, "", "")
			require.Equal(t, http.StatusNotFound, status, path)
		}
		for _, expr := range []string{`info(requests_total)`, `quantile_over_time_by(0.5, requests_total[5m], "service")`} {
			status, _ := send(t, http.MethodGet, proxy+"/api/v1/query?query="+url.QueryEscape(expr), "", "")
			require.Equal(t, http.StatusBadRequest, status, expr)
		}
	})

	t.Run("an aggregation's parameter is not hidden, before Prometheus either", func(t *testing.T) {
		const expr = `quantile(scalar(hidden_ratio), vector(0) or label_replace(vector(1), "a", "b", "", ""))`
		for _, server := range []string{proxy, reference} {
			_, answer := c.Try(server, load.Instant(expr, end))
			require.Len(t, answer.Data.Result, 1, answer.Error)
			require.InDelta(t, 0.5, answer.Data.Result[0].Value.V, 1e-9)
		}
	})
}
