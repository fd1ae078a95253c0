package ecosystem

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// BenchmarkDropDown lists 500 services and 40,000 pods, of one metric with more and more series.
// Each pod has one series with a day of history, and the others have one sample.
func BenchmarkDropDown(b *testing.B) {
	const pods, hosts, agents = 40_000, 400, 8
	queries := cluster.QueryFile(b, `label_values(c{region="$region"}, service)`, `label_values(c, pod)`)
	c, now, written := cluster.Start(b, rig.Config{Agents: agents}), time.Now(), 0
	for _, perPod := range []int{1, 10, 50} {
		for host := range hosts {
			var batch []prompb.TimeSeries
			for pod := host; pod < pods; pod += hosts {
				for n := written; n < perPod; n++ {
					s := cluster.Steady(now, now, "__name__", "c", "host", fmt.Sprint(host), "n", fmt.Sprint(n), "pod", fmt.Sprintf("pod-%05d", pod),
						"region", fmt.Sprint(host%7), "service", fmt.Sprint("service-", pod%500))
					for back := 1; n == 0 && back <= 144; back++ {
						s.Samples = append(s.Samples, prompb.Sample{Timestamp: now.Add(time.Duration(-back) * 10 * time.Minute).UnixMilli()})
					}
					batch = append(batch, s)
				}
			}
			c.Write(host%agents, batch...)
		}
		written = perPod
		_, err := c.Terrace("plan", "install", "--rebuild", queries)
		require.NoError(b, err)
		c.Wait()
		for _, lookup := range [][2]string{{"service", `c{region="3"}`}, {"pod", `c`}} {
			for _, source := range []string{"summary", "store"} {
				b.Run(fmt.Sprintf("series=%d/%s/%s", pods*perPod, lookup[0], source), func(b *testing.B) {
					params := url.Values{"match[]": {lookup[1]}, "start": {unix(now.Add(-24 * time.Hour))}, "end": {unix(now.Add(time.Hour))}, "source": {source}}
					request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, c.Query[0]+"/api/v1/label/"+lookup[0]+"/values?"+params.Encode(), nil)
					require.NoError(b, err)
					for b.Loop() {
						response, err := http.DefaultClient.Do(request)
						require.NoError(b, err)
						body, err := io.ReadAll(response.Body)
						require.NoError(b, err)
						require.NoError(b, response.Body.Close())
						require.Equal(b, http.StatusOK, response.StatusCode, "%.500s", body)
						require.Greater(b, len(body), 4000)
					}
				})
			}
		}
	}
}
