package raw

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/api"
	"github.com/pellucid-freight/terrace/internal/query"
	"github.com/pellucid-freight/terrace/internal/rawstore"
)

var benchClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: benchHosts, DisableCompression: true}}

func succeeds(b *testing.B, method, url string, body []byte) bool {
	req, err := http.NewRequestWithContext(b.Context(), method, url, bytes.NewReader(body))
	if err != nil {
		return false
	}
	resp, err := benchClient.Do(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	_, err = io.Copy(io.Discard, resp.Body)
	return err == nil && resp.StatusCode/100 == 2
}

func startPrometheus(b *testing.B) string {
	binary := os.Getenv("TERRACE_TEST_PROMETHEUS")
	if binary == "" {
		b.Skip("set TERRACE_TEST_PROMETHEUS to the path of a Prometheus 3 server")
	}
	free := httptest.NewServer(nil)
	free.Close()
	process := exec.CommandContext(b.Context(), binary, "--config.file="+os.DevNull, "--storage.tsdb.path="+b.TempDir(),
		"--web.listen-address="+free.Listener.Addr().String(), "--web.enable-remote-write-receiver")
	require.NoError(b, process.Start())
	b.Cleanup(func() { _ = process.Wait() })
	require.Eventually(b, func() bool { return succeeds(b, http.MethodGet, free.URL+"/-/ready", nil) }, time.Minute, 50*time.Millisecond)
	return free.URL
}

// BenchmarkBesidePrometheus prints median times for the same requests, sent to each server in turn.
// "engine" is the query API over Remote Read, which is how engines answer from raw.
func BenchmarkBesidePrometheus(b *testing.B) {
	const scrapes = 480
	peer, store := startPrometheus(b), start(b, b.TempDir())
	mux := http.NewServeMux()
	api.Register(mux, query.New(nil, store, query.Limits{}, prometheus.NewRegistry()), store.Metadata)
	engine := httptest.NewServer(mux)
	defer engine.Close()
	compare := func(name string, rounds int, servers []string, do func(server string, round int)) {
		times := make([][]time.Duration, len(servers))
		for round := range rounds {
			for i, server := range servers {
				begin := time.Now()
				do(server, round)
				times[i] = append(times[i], time.Since(begin))
			}
		}
		fmt.Printf("%-22s", name)
		for i, own := range times {
			slices.Sort(own)
			median := own[rounds/2]
			fmt.Printf(" %s %9v (%.2fx)", []string{"prometheus", "raw", "engine"}[i], median.Round(10*time.Microsecond), float64(median)/float64(times[0][rounds/2]))
		}
		fmt.Println()
	}

	end := time.Now().Unix()
	var bodies [benchHosts][][]byte
	generate(end*1000-scrapes*scrapeInterval, scrapes, 1, func(h int, series []rawstore.Series) {
		bodies[h] = append(bodies[h], rawstore.Encode(series))
	})
	compare("ingest 20 scrapes", scrapes/20, []string{peer, store.url}, func(server string, round int) {
		var hosts sync.WaitGroup
		for _, own := range bodies {
			hosts.Go(func() {
				for _, body := range own[20*round:][:20] {
					assert.True(b, succeeds(b, http.MethodPost, server+"/api/v1/write", body))
				}
			})
		}
		hosts.Wait()
	})
	ranged := func(expr string) string {
		return fmt.Sprintf("query_range?start=%d&end=%d&step=15&query=%s", end-3600, end, url.QueryEscape(expr))
	}
	for _, c := range [][2]string{
		{"p99, instant", "query?query=" + url.QueryEscape("histogram_quantile(0.99, sum by (le) (rate(latency_0_bucket[5m])))")},
		{"p99, 1h", ranged("histogram_quantile(0.99, sum by (le) (rate(latency_0_bucket[5m])))")},
		{"one host, 1h", ranged(`rate(latency_0_bucket{host="host-1",le="1"}[1m])`)},
		{"count all, instant", "query?query=" + url.QueryEscape(`count({service="checkout"})`)},
		{"label names", "labels"},
		{"label values", "label/route/values?match[]=latency_0_bucket"},
		{"series", "series?match[]=latency_0_bucket"},
	} {
		compare(c[0], 31, []string{peer, store.url, engine.URL}, func(server string, _ int) {
			require.True(b, succeeds(b, http.MethodGet, server+"/api/v1/"+c[1], nil))
		})
	}
}
