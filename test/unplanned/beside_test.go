package unplanned

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
)

// BenchmarkBesidePrometheus prints Prometheus's median time for each request, and Terrace's as a multiple of it.
func BenchmarkBesidePrometheus(b *testing.B) {
	prometheus, c := startPrometheus(b), startTerrace(b)
	end := time.Now().Truncate(time.Minute)
	start := end.Add(-*history)
	data := newRecorder(b, start)
	fmt.Printf("%-28s %10s %8s %8s\n", "", "prometheus", "terrace", "store")
	report := func(name string, times [][]time.Duration) {
		fmt.Printf("%-28s %10v", name, percentile(times[0], 50))
		for _, own := range times[1:] {
			fmt.Printf(" %7.2fx", float64(percentile(own, 50))/float64(percentile(times[0], 50)))
		}
		fmt.Println()
	}

	ingest := func(name string, from, to time.Time, each time.Duration) {
		times := make([][]time.Duration, 2)
		for t := from.Add(each); !t.After(to); t = t.Add(each) {
			batch := data.until(t)
			for i, urls := range [][]string{{prometheus + "/api/v1/write"}, c.WriteURLs()} {
				times[i] = append(times[i], timed(func() { batch.send(b, urls...) }))
			}
		}
		report(name, times)
	}
	live := end.Add(-10 * time.Minute)
	ingest("write 5 minutes", start, live, 5*time.Minute)
	ingest("write 15 seconds", live, end, 15*time.Second)

	instant := func(expr string) string {
		return fmt.Sprintf("query?time=%d&query=%s", end.Unix(), url.QueryEscape(expr))
	}
	graph := func(expr string) string {
		return fmt.Sprintf("query_range?start=%d&end=%d&step=30&query=%s", end.Unix()-3600, end.Unix(), url.QueryEscape(expr))
	}
	between, host := fmt.Sprintf("start=%d&end=%d", start.Unix(), end.Unix()), fleet.HostName(0)
	var services struct{ Data []string }
	require.NoError(b, json.Unmarshal(succeed(b, http.MethodGet, prometheus+"/api/v1/label/service/values?match[]=http_request_duration_seconds_bucket", nil), &services))
	for _, request := range [][2]string{
		{"one series, instant", instant(`up{host="` + host + `"}`)},
		{"one host, 1h", graph(`sum by (mode) (rate(node_cpu_seconds_total{host="` + host + `"}[5m]))`)},
		{"one service p99, 1h", graph(`histogram_quantile(0.99, sum by (le) (rate(http_request_duration_seconds_bucket{service="` + services.Data[0] + `"}[5m])))`)},
		{"all rates, 1h", graph(`sum by (service) (rate(http_requests_total[5m]))`)},
		{"unaggregated rates, 1h", graph(`rate(http_requests_total[5m])`)},
		{"fleet p99, instant", instant(fleet.ExampleQuery)},
		{"native p99, instant", instant(`histogram_quantile(0.99, sum by (service) (rate(rpc_duration_seconds[5m])))`)},
		{"increase over 1h, instant", instant(`sum by (service) (increase(http_requests_total[1h]))`)},
		{"count everything, instant", instant(`count by (__name__) ({host=~".+"})`)},
		{"label names", "labels?" + between},
		{"values of a label", "label/service/values?" + between},
		{"values for a metric", "label/route/values?match[]=http_request_duration_seconds_bucket&" + between},
		{"series, one a host", "series?match[]=up&" + between},
		{"series of a histogram", "series?match[]=http_request_duration_seconds_bucket&" + between},
	} {
		servers := []string{prometheus, c.Query[0], c.RawQuery}
		times, answers := make([][]time.Duration, len(servers)), make([][]byte, len(servers))
		for began, round := time.Now(), 0; round < 9 || time.Since(began) < time.Second; round++ {
			for n := range servers {
				i := (n + round) % len(servers)
				times[i] = append(times[i], timed(func() { answers[i] = succeed(b, http.MethodGet, servers[i]+"/api/v1/"+request[1], nil) }))
			}
		}
		want := outline(b, answers[0])
		require.NotEmpty(b, want, request[0])
		for _, answer := range answers[1:] {
			require.Equal(b, want, outline(b, answer), request[0])
		}
		report(request[0], times)
	}
}

// outline returns an answer's items in order, with values in single precision, since sums differ by their order.
func outline(b *testing.B, body []byte) (items []string) {
	var list struct{ Data []json.RawMessage }
	if json.Unmarshal(body, &list) == nil {
		for _, item := range list.Data {
			items = append(items, string(item))
		}
		return slices.Sorted(slices.Values(items))
	}
	var answer struct {
		Data struct {
			Result []struct {
				Metric model.Metric
				Value  model.SamplePair
				Values []model.SamplePair
			}
		}
	}
	require.NoError(b, json.Unmarshal(body, &answer))
	for _, s := range answer.Data.Result {
		var item strings.Builder
		item.WriteString(s.Metric.String())
		for _, p := range append(s.Values, s.Value) {
			fmt.Fprint(&item, " ", int64(p.Timestamp), float32(p.Value))
		}
		items = append(items, item.String())
	}
	return slices.Sorted(slices.Values(items))
}
