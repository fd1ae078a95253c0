package budgets

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// startSmall has ceilings that a test can reach in seconds.
func startSmall(t *testing.T, queries ...string) *watched {
	t.Parallel()
	return start(t, rig.Config{Queries: []string{cluster.QueryFile(t, queries...)}, Args: []string{
		"--engine-memory=128MiB", "--aggregator-memory=64MiB", "--max-memory=agent=160MiB,raw=320MiB,controller=256MiB,engine=320MiB",
	}})
}

// stall sends some text to a URL's host, and then neither sends nor reads.
func stall(t *testing.T, to, text string) {
	address, err := url.Parse(to)
	require.NoError(t, err)
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", address.Host)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.(*net.TCPConn).SetReadBuffer(4096))
	_, _ = io.WriteString(conn, text) // The node may have hung up.
}

func post(t *testing.T, to, kind, body string) (status int, text string) {
	response, err := http.Post(to, kind, strings.NewReader(body)) //nolint:noctx // The node's own timeout ends it.
	if !assert.NoError(t, err) {
		return 0, ""
	}
	defer response.Body.Close()
	start, _ := io.ReadAll(io.LimitReader(response.Body, 1000))
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode, string(start)
}

const sixHours = 6 * time.Hour

func graph(expr string, end time.Time) string {
	return fmt.Sprintf("query=%s&start=%d&end=%d&step=15", url.QueryEscape(expr), end.Add(-sixHours).Unix(), end.Unix())
}

// writeNoise stores six hours of 300 series of m, with no two values alike.
func writeNoise(c *watched, end time.Time) {
	random := rand.New(rand.NewPCG(1, 1))
	for i := range 300 {
		c.Write(0, cluster.Series(end.Add(-sixHours), end, func(time.Duration) float64 { return random.Float64() }, "__name__", "m", "host", "h", "svc", fmt.Sprint("s", i)))
	}
}

// requireServed allows for the second that a client may stall before it loses its memory.
func requireServed(t *testing.T, base, parameters string) {
	require.NoError(t, cluster.Await("the query is served", func() error {
		if status, text := post(t, base+"/api/v1/query_range", "application/x-www-form-urlencoded", parameters); status != http.StatusOK {
			return fmt.Errorf("%d: %s", status, text)
		}
		return nil
	}))
}

func TestClientsThatStallCannotPassACeiling(t *testing.T) {
	longtest.Skip(t)
	c, end := startSmall(t, "sum by (svc) (m)"), justNow()
	writeNoise(c, end)
	c.Wait()
	// Each answer is different, and takes some MiB. Together they are several times the ceiling.
	for i := range 150 {
		expr := fmt.Sprintf(`sum by (svc) (m{svc!="s%d"})`, i)
		stall(t, c.Query[0], "GET /api/v1/query_range?"+graph(expr, end)+" HTTP/1.1\r\nHost: localhost\r\n\r\n")
		if i%3 == 0 {
			for _, base := range []string{c.Query[0], c.RawQuery} {
				stall(t, base, "GET /api/v1/query_range?source=raw&"+graph(expr, end)+" HTTP/1.1\r\nHost: localhost\r\n\r\n")
			}
			stall(t, c.Query[0], "GET /api/v1/query_range?source=store&"+graph(expr, end)+" HTTP/1.1\r\nHost: localhost\r\n\r\n")
		}
		time.Sleep(50 * time.Millisecond)
	}
	requireServed(t, c.Query[0], graph("sum by (svc) (m)", end)+"&source=summary")
	requireServed(t, c.Query[0], graph("sum by (svc) (m)", end)+"&source=raw")
	requireServed(t, c.Query[0], graph("sum by (svc) (m)", end)+"&source=store")
	requireServed(t, c.RawQuery, graph("m", end))

	unfinished := "GET /-/healthy HTTP/1.1\r\nHost: localhost\r\nX: " + strings.Repeat("a", 900<<10)
	for _, p := range c.Processes {
		if strings.HasSuffix(p.ID, "-0") || p.Role == "raw" {
			for range 400 {
				stall(t, p.URL, unfinished)
			}
		}
	}
	c.Write(0, gauge(end, 1, "__name__", "after", "host", "h"))
	requireServed(t, c.Query[0], graph("after", end))
}

func TestWhatAQueryCreatesCannotPassACeiling(t *testing.T) {
	longtest.Skip(t)
	c, end := startSmall(t, "sum(up)"), justNow()
	writeNoise(c, end)
	// Each pod has one sample, as where pods come and go.
	c.write(0, 30_000, func(i int) prompb.TimeSeries {
		return gauge(end.Add(-time.Duration(i%1400)*15*time.Second), 1, "__name__", "pods", "host", "h", "pod", fmt.Sprint(i))
	})
	long := strings.Repeat("x", 60_000)
	greedy := []string{
		`count(count_values("v", m))`,
		`max_over_time(count(count_values("v", m))[1h:15s])`,
		`count(label_replace(pods, "a", "` + long + `", "", ""))`,
		`count(pods * on () group_left (a) label_replace(vector(1), "a", "` + long + `", "", ""))`,
		`count(pods * 2)`,
		`count(pods > 0)`,
		`count(sum by (pod) (pods))`,
		`count(topk by (pod) (1, pods))`,
		`count(max_over_time((pods * 2)[1h:5s]))`,
	}
	for _, base := range []string{c.Query[0], c.RawQuery} {
		ask := func(expr string) (int, string) {
			return post(t, base+"/api/v1/query_range", "application/x-www-form-urlencoded", graph(expr, end))
		}
		for _, expr := range greedy {
			status, text := post(t, base+"/api/v1/query_range", "application/x-www-form-urlencoded", graph(expr, end)+"&source=store")
			assert.Equal(t, http.StatusServiceUnavailable, status, "%.80s", expr)
			assert.Contains(t, text, "--max-memory", "%.80s", expr)
			if base == c.RawQuery {
				continue
			}
			// The raw nodes evaluate some of these a series at a time.
			status, text = ask(expr)
			refused := status == http.StatusServiceUnavailable && strings.Contains(text, "--max-memory")
			assert.True(t, refused || status == http.StatusOK, "%.80s: %d %s", expr, status, text)
		}
		// Each of these fits alone, and all together do not.
		const modest = `max(max_over_time((m * 2)[1h:15s]) + m)`
		var storm sync.WaitGroup
		for range 64 {
			storm.Go(func() {
				status, text := ask(modest)
				assert.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, status, text)
			})
		}
		storm.Wait()
		requireServed(t, base, graph(modest, end))
		requireServed(t, base, graph(`count_values("v", round(m * 10))`, end))
	}
}

func encode(t *testing.T, series []prompb.TimeSeries) string {
	message, err := (&prompb.WriteRequest{Timeseries: series}).Marshal()
	require.NoError(t, err)
	return string(snappy.Encode(nil, message))
}

// fillUp writes batches of new series until some are refused for a limit, and returns the refusal.
func fillUp(t *testing.T, c *watched, series func(i int) prompb.TimeSeries) string {
	const each = 2000
	for n := 0; ; n += each {
		require.Less(t, n, 1_000_000, "nothing was refused")
		batch := make([]prompb.TimeSeries, each)
		for i := range batch {
			batch[i] = series(n + i)
		}
		body := encode(t, batch)
		var status int
		var text string
		require.NoError(t, cluster.Await("the write is decided", func() error {
			status, text = post(t, c.Agents[0].Write, "application/x-protobuf", body)
			if status == http.StatusServiceUnavailable {
				return fmt.Errorf("%s", text)
			}
			return nil
		}))
		if status != http.StatusNoContent {
			t.Logf("refused after %d", n)
			require.Equal(t, http.StatusBadRequest, status, text)
			return text
		}
	}
}

// requireKnownSeriesGoOn writes a series that was stored before the node filled up.
func requireKnownSeriesGoOn(t *testing.T, c *watched, at time.Time) {
	c.Write(0, gauge(at, 7, "__name__", "up", "host", "h"))
	c.Wait()
	require.InDelta(t, 7, c.Value("sum(up)", at, "summary"), 0)
}

func TestNewSeriesCannotPassTheStoresCeiling(t *testing.T) {
	longtest.Skip(t)
	c, at, padding := startSmall(t, "sum(up)"), justNow(), strings.Repeat("p", 1000)
	c.Write(0, gauge(at.Add(-time.Minute), 1, "__name__", "up", "host", "h"))
	require.Contains(t, fillUp(t, c, func(i int) prompb.TimeSeries {
		return gauge(at, 1, "__name__", "flood", "host", "h", "id", fmt.Sprint(i, padding))
	}), "the raw node is at its series limit")
	requireKnownSeriesGoOn(t, c, at)
}

// The agent fills first, and leaves further sources to the store and to stand-ins.
func TestNewSourcesCannotPassTheCeilingOfAnAgentOrAnAggregator(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c := start(t, rig.Config{Queries: []string{cluster.QueryFile(t, "sum(up)")}, Args: []string{"--max-memory=agent=112MiB", "--aggregator-memory=256MiB"}})
	at := justNow()
	c.Write(0, gauge(at.Add(-time.Minute), 1, "__name__", "up", "host", "h"))
	c.Wait() // An aggregator states its room in a round.
	require.Contains(t, fillUp(t, c, func(i int) prompb.TimeSeries {
		return gauge(at, 1, "__name__", "flood", "host", fmt.Sprintf("pod-%020d", i))
	}), "memory ceiling of aggregator-0")
	requireKnownSeriesGoOn(t, c, at)
}

func TestLargeWritesAndPlansCannotPassACeiling(t *testing.T) {
	longtest.Skip(t)
	c, at := startSmall(t, "sum(up)"), justNow()
	history := func(series int) (batch []prompb.TimeSeries) {
		for i := range series {
			batch = append(batch, cluster.Steady(at.Add(-sixHours), at, "__name__", "m", "host", "h", "i", fmt.Sprint(i)))
		}
		return batch
	}
	status, text := c.Send(0, history(3000)...)
	require.Equal(t, http.StatusRequestEntityTooLarge, status, text)
	require.Contains(t, text, "--max-memory")
	var senders sync.WaitGroup
	batch := history(200)
	for range 24 {
		senders.Go(func() {
			status, text := c.Send(0, batch...)
			assert.Contains(t, []int{0, http.StatusNoContent, http.StatusServiceUnavailable}, status, text) // 0 if it hung up on the body
		})
	}
	senders.Wait()
	c.Write(0, batch...)

	var request admin.PlanRequest
	for i := range 10_000 {
		request.Queries = append(request.Queries, plan.Query{Name: fmt.Sprint("q", i), Expr: fmt.Sprintf(`avg by (a, b) (rate(m%d{l="%0200d"}[5m]))`, i, i)})
	}
	body, err := json.Marshal(request)
	require.NoError(t, err)
	status, text = post(t, c.Query[0]+admin.Prefix+"plan/check", "application/json", string(body))
	require.Equal(t, http.StatusServiceUnavailable, status, text)
	require.Contains(t, text, "--max-memory")
	requireKnownSeriesGoOn(t, c, at)
}
