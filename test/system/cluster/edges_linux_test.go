package cluster

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

var edges = flag.Bool("edges", false, "try the most that each limit lets in")

// atTheEdge runs a test on a cluster of its own, in which no node may die. These tests send the most that a limit lets in.
func atTheEdge(t *testing.T, name string, test func(*testing.T, *Cluster, time.Time)) {
	atTheEdgeWith(t, name, 1, test)
}

// atTheEdgeWith is for series that are past the limit of a store of 1 GiB.
func atTheEdgeWith(t *testing.T, name string, storeGiB uint64, test func(*testing.T, *Cluster, time.Time)) {
	if !*edges {
		t.Skip("takes minutes; pass -edges")
	}
	t.Run(name, func(t *testing.T) {
		ShrinkThreadStacks(t)
		c := startCappedWith(t, storeGiB)
		defer requireWell(t, c)
		test(t, c, time.Now().Add(-2*time.Minute).Truncate(time.Minute))
	})
}

// several returns n series of one host, each with a sample of 1000 at a time.
func several(n int, at time.Time, name string, labels ...string) []prompb.TimeSeries {
	series := make([]prompb.TimeSeries, n)
	for i := range series {
		series[i] = Steady(at, at, append([]string{"__name__", name, "host", "a", "i", fmt.Sprint(i)}, labels...)...)
	}
	return series
}

func fiveMillionSamples(end time.Time, value func(time.Duration) float64) []prompb.TimeSeries {
	series := make([]prompb.TimeSeries, 1000)
	for i := range series {
		series[i] = Series(end.Add(-4999*15*time.Second), end, value, "__name__", "m", "host", "a", "i", fmt.Sprint(i))
	}
	return series
}

// histogramOf has one observation in each bucket, and takes a byte for each in a request.
func histogramOf(buckets int, at time.Time, name string) prompb.TimeSeries {
	h := prompb.Histogram{
		Count: &prompb.Histogram_CountInt{CountInt: uint64(buckets)}, Sum: 1, Schema: 8, Timestamp: at.UnixMilli(),
		PositiveSpans: []prompb.BucketSpan{{Length: uint32(buckets)}}, PositiveDeltas: make([]int64, buckets),
	}
	h.PositiveDeltas[0] = 1
	return prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: name}, {Name: "host", Value: "a"}}, Histograms: []prompb.Histogram{h}}
}

// requireRefusedAlone checks that a bad series gets a 400, and that a good one beside it is kept.
func requireRefusedAlone(t *testing.T, c *Cluster, at time.Time, bad prompb.TimeSeries, says string) {
	status, text := c.Send(0, bad, Steady(at, at, "__name__", "good", "host", "a"))
	require.Equal(t, http.StatusBadRequest, status, text)
	require.Contains(t, text, says)
	require.Len(t, c.Stored("good"), 1)
}

func TestWritesAtTheEdge(t *testing.T) {
	t.Parallel()
	atTheEdge(t, "source", func(t *testing.T, c *Cluster, at time.Time) {
		const hosts = 500
		longest := func(i int) string { return fmt.Sprintf("%0*d", plan.MaxSourceBytes-len("host="), i) }
		var series []prompb.TimeSeries
		for i := range hosts {
			series = append(series, Steady(at, at, "__name__", "jobs", "host", longest(i)))
		}
		c.Write(0, series...)
		c.Wait()
		require.InDelta(t, hosts*1000, c.Value("sum(jobs)", at, "summary"), 0)
		requireRefusedAlone(t, c, at, Steady(at, at, "__name__", "jobs", "host", longest(0)+"0"), "16384 bytes")
	})
	atTheEdge(t, "reserved name", func(t *testing.T, c *Cluster, at time.Time) {
		requireRefusedAlone(t, c, at, Steady(at, at, "__name__", "__terrace_x", "host", "a"), "__terrace")
		requireRefusedAlone(t, c, at, Steady(at, at, "__name__", "x", "__terrace_x", "y", "host", "a"), "__terrace")
	})
	atTheEdge(t, "histogram", func(t *testing.T, c *Cluster, at time.Time) {
		const buckets = native.MaxBuckets
		c.Write(0, histogramOf(buckets, at, "h"))
		require.InDelta(t, buckets, c.Value("histogram_count(h)", at, "store"), 0)
		requireRefusedAlone(t, c, at, histogramOf(1<<20, at, "larger"), "1048576 bytes")
		requireRefusedAlone(t, c, at, histogramOf(buckets+1, at, "more"), "32768 buckets")
	})
	atTheEdgeWith(t, "many histograms", 2, func(t *testing.T, c *Cluster, at time.Time) {
		var series []prompb.TimeSeries
		for i := range 120 {
			series = append(series, histogramOf(1<<20-64, at, fmt.Sprint("h", i)))
		}
		for _, n := range []int{120, 15, 6} {
			status, text := c.Send(0, series[:n]...)
			require.Equal(t, http.StatusRequestEntityTooLarge, status, text)
		}
		series = nil
		for i := range 160 {
			series = append(series, histogramOf(native.MaxBuckets, at, fmt.Sprint("h", i)))
		}
		c.Write(0, series...)
		require.InDelta(t, 160*native.MaxBuckets, c.Value(`sum(histogram_count(label_replace({__name__=~"h.+"}, "i", "$1", "__name__", "(.*)")))`, at, "store"), 0)
	})
	atTheEdgeWith(t, "series", 3, func(t *testing.T, c *Cluster, at time.Time) {
		// One is another host's, which leaves room under the store's limit on a metric for requireWell.
		c.Write(0, append(several(499_999, at, "jobs"), Steady(at, at, "__name__", "jobs", "host", "b"))...)
		c.Wait()
		require.InDelta(t, 500_000*1000, c.Value("sum(jobs)", at, "summary"), 0)
	})
	atTheEdge(t, "samples", func(t *testing.T, c *Cluster, at time.Time) {
		c.Write(0, fiveMillionSamples(at, func(time.Duration) float64 { return 1 })...)
		require.InDelta(t, 5_000_000, c.Value("sum(count_over_time(m[1d]))", at, "store"), 0)
	})
	atTheEdge(t, "decompressed bytes", func(t *testing.T, c *Cluster, at time.Time) {
		c.Write(0, several(2040, at, "jobs", "l", strings.Repeat("v", 64<<10-100))...)
		c.Wait()
		require.InDelta(t, 2040*1000, c.Value("sum(jobs)", at, "summary"), 0)
	})
	// Each request repeats one sample, so that what is measured is requests in progress and not what is stored.
	inProgress := func(name string, senders int, request func(*testing.T, time.Time) []byte) {
		atTheEdge(t, name+" in progress", func(t *testing.T, c *Cluster, at time.Time) {
			a := attempt{url: c.Agents[0].Write, kind: protobuf, body: fixed(request(t, at))}
			statuses := a.sendAtOnce(t, senders)
			require.Equal(t, senders, statuses[http.StatusNoContent]+statuses[http.StatusServiceUnavailable])
			// A 503 is only right if a retry mends it.
			require.NoError(t, Await("the request is taken", func() error {
				status, text, err := a.send(t)
				if err == nil && status != http.StatusNoContent {
					err = fmt.Errorf("%d: %s", status, text)
				}
				return err
			}))
			require.Len(t, c.Stored("m"), 1)
		})
	}
	inProgress("labels", 16, func(t *testing.T, at time.Time) []byte {
		return encode(t, slices.Repeat(several(1, at, "m", "l", strings.Repeat("v", 64<<10-100)), 2040)...)
	})
	inProgress("buckets", 16, func(t *testing.T, at time.Time) []byte {
		return encode(t, slices.Repeat([]prompb.TimeSeries{histogramOf(1000, at, "m")}, 5000)...)
	})
}

// sendAtOnce counts the statuses. No answer is status 0.
func (a attempt) sendAtOnce(t *testing.T, n int) map[int]int {
	var mu sync.Mutex
	var senders sync.WaitGroup
	statuses := map[int]int{}
	for range n {
		senders.Go(func() {
			status, _, _ := a.send(t)
			mu.Lock()
			defer mu.Unlock()
			statuses[status]++
		})
	}
	senders.Wait()
	t.Log(statuses)
	return statuses
}

// nearlyTooManyPoints stores some series, and returns the parameters of a range query for 8 million of their points.
func nearlyTooManyPoints(c *Cluster, at time.Time) string {
	at = at.Add(-4 * time.Hour)
	c.Write(0, several(1000, at, "wide")...)
	return fmt.Sprintf("query=last_over_time(wide[1d])&start=%d&end=%d&step=1&timeout=20s", at.Unix(), at.Unix()+8000)
}

// stall sends some text to a URL's host, and then neither sends nor reads.
func stall(t *testing.T, to, text string) net.Conn {
	address, err := url.Parse(to)
	require.NoError(t, err)
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", address.Host)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	_, err = io.WriteString(conn, text)
	require.NoError(t, err)
	return conn
}

func TestQueriesAtTheEdge(t *testing.T) {
	t.Parallel()
	// A query fetches the same data once for each of its terms. Terms are added until it is refused.
	fetchMore := func(t *testing.T, c *Cluster, at time.Time, term, says string) {
		for terms := 1; ; terms += 1 + terms/3 {
			began := time.Now()
			request := load.Instant(term+strings.Repeat("+"+term, terms-1), at)
			request.Source = "store" // Otherwise the raw nodes evaluate it, and the engine fetches nothing.
			status, response := c.Try(c.Query[0], request)
			if status != http.StatusOK {
				t.Logf("%d terms: %d after %v: %s", terms, status, time.Since(began).Round(time.Millisecond), response.Error)
				require.Greater(t, terms, 1)
				require.Contains(t, response.Error, says)
				return
			}
		}
	}
	atTheEdge(t, "series", func(t *testing.T, c *Cluster, at time.Time) {
		c.Write(0, several(100_000, at, "m", "pod", strings.Repeat("p", 100))...)
		fetchMore(t, c, at, "count(m)", "--query-raw-max-series")
	})
	atTheEdge(t, "samples", func(t *testing.T, c *Cluster, at time.Time) {
		random := rand.New(rand.NewPCG(1, 1)) // such values do not compress
		for series := range slices.Chunk(fiveMillionSamples(at, func(time.Duration) float64 { return random.Float64() }), 250) {
			c.Write(0, series...)
		}
		fetchMore(t, c, at, "sum(count_over_time(m[1d]))", "--query-raw-max-samples")
	})
	// Each query is just within the limit on points. There are more of them than may run and wait together.
	atTheEdge(t, "points and queue", func(t *testing.T, c *Cluster, at time.Time) {
		a := attempt{url: c.Query[0] + "/api/v1/query_range", kind: form, body: fixed(nearlyTooManyPoints(c, at))}
		statuses := a.sendAtOnce(t, 1200)
		require.NotZero(t, statuses[http.StatusOK])
		require.Equal(t, 1200, statuses[http.StatusOK]+statuses[http.StatusServiceUnavailable])
	})
	atTheEdge(t, "time", func(t *testing.T, c *Cluster, at time.Time) {
		c.Write(0, fiveMillionSamples(at, func(d time.Duration) float64 { return d.Seconds() })...)
		began := time.Now()
		body := "query=" + url.QueryEscape("max(max_over_time(mad_over_time(m[1d])[2h:1s]))")
		status, text, err := attempt{url: c.Query[0] + "/api/v1/query", kind: form, body: fixed(body)}.send(t)
		t.Logf("%d after %v: %s", status, time.Since(began).Round(time.Second), text)
		require.NoError(t, err)
		require.Contains(t, text, `"errorType":"timeout"`)
	})
	atTheEdge(t, "answers that nobody reads", func(t *testing.T, c *Cluster, at time.Time) {
		path := "/api/v1/query_range?" + nearlyTooManyPoints(c, at)
		for range 12 {
			stall(t, c.Query[0], "GET "+path+" HTTP/1.1\r\nHost: localhost\r\n\r\n")
			time.Sleep(2 * time.Second)
		}
		// They hold every turn at the raw store until they are cut off.
		require.Eventually(t, func() bool {
			status, _, _ := attempt{url: c.Query[0] + "/api/v1/query", kind: form, body: fixed("query=count(wide)&timeout=5s")}.send(t)
			return status == http.StatusOK
		}, Patience, time.Second)
	})
}

func TestPlansAtTheEdge(t *testing.T) {
	t.Parallel()
	check := func(t *testing.T, c *Cluster, queries []plan.Query, says string) {
		body, err := json.Marshal(admin.PlanRequest{Queries: queries})
		require.NoError(t, err)
		began := time.Now()
		status, text, err := attempt{url: c.Query[0] + admin.Prefix + "plan/check", kind: jsonType, body: fixed(body)}.send(t)
		t.Logf("%d bytes: %d after %v: %.200s", len(body), status, time.Since(began).Round(time.Millisecond), text)
		require.NoError(t, err)
		assert.Contains(t, text[:min(len(text), 1000)], says)
	}
	// forms returns queries whose forms each have a number of terms. A term is a format for a number of its own.
	forms := func(queries, each, terms int, term string) (all []plan.Query) {
		n := 0
		for i := range queries {
			q := plan.Query{Name: fmt.Sprint("q", i), Expr: "sum(m)"}
			for range each {
				sum := make([]string, terms)
				for j := range sum {
					sum[j], n = fmt.Sprintf(term, n), n+1
				}
				q.Forms = append(q.Forms, plan.Form{Expr: strings.Join(sum, "+")})
			}
			all = append(all, q)
		}
		return all
	}
	atTheEdge(t, "forms", func(t *testing.T, c *Cluster, _ time.Time) {
		check(t, c, forms(100_001, 1, 1, "m%d"), "more than 100000 queries")
		check(t, c, forms(10_000, 5, 1, "sum(m)*%d"), `"fits":true`)
	})
	atTheEdge(t, "summaries", func(t *testing.T, c *Cluster, _ time.Time) {
		check(t, c, forms(10_000, 5, 1, "sum(m%d)"), `"fits":true`)
		check(t, c, forms(10_000, 2, 1, `sum by (a, b) (rate(m%d{k="v", l="`+strings.Repeat("v", 160)+`"}[5m]))`), `"fits":true`)
	})
	atTheEdge(t, "tokens", func(t *testing.T, c *Cluster, _ time.Time) {
		check(t, c, forms(1, 1, 1, strings.Repeat("(", 4_000_000)+"%d"), "10000 tokens")
		check(t, c, forms(5100, 1, 50, "m%d"), `"fits":true`)
		check(t, c, forms(10_000, 1, 1, "sum(m%d"+strings.Repeat("+m", 23)+")"), `"fits"`)
		check(t, c, forms(3, 1, 1, "sum(m%d"+strings.Repeat("+m", 4990)+")"), `"fits"`)
	})
	atTheEdge(t, "text", func(t *testing.T, c *Cluster, _ time.Time) {
		long := `sum(m%d{l="` + strings.Repeat("v", 64_000) + `"})`
		check(t, c, forms(500, 1, 1, long), `"fits":true`)
		check(t, c, forms(65, 1, 1, long), `"fits"`)
	})
	atTheEdge(t, "steps and filters", func(t *testing.T, c *Cluster, _ time.Time) {
		with := func(steps, filters int) []plan.Query {
			q := plan.Query{Name: "q", Expr: "sum(m)", Forms: []plan.Form{{Expr: "sum(m)"}}}
			for _, prime := range []int64{5, 7, 11, 13, 17, 19, 23, 29, 31, 37, 41, 43, 47, 53, 59, 61, 67}[:steps] {
				q.Forms[0].Steps = append(q.Forms[0].Steps, prime*1000)
			}
			for i := range filters {
				q.Filters = append(q.Filters, fmt.Sprint("l", i))
			}
			return []plan.Query{q}
		}
		check(t, c, with(16, 64), `"fits":true`)
		check(t, c, with(17, 64), "16")
		check(t, c, with(16, 65), "64")
	})
}

func TestTheTimeToSendAtTheEdge(t *testing.T) {
	t.Parallel()
	atTheEdge(t, "write", func(t *testing.T, c *Cluster, _ time.Time) {
		conn := stall(t, c.Agents[0].Write, "POST /api/v1/write HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\nhalf")
		require.NoError(t, conn.SetDeadline(time.Now().Add(6*time.Minute)))
		reply, err := io.ReadAll(conn)
		require.NoError(t, err)
		require.Contains(t, string(reply), "503", "a sender drops what gets a 400")
	})
}

// The two largest writes, up to 20 times and each time of new series, must leave a store of 1 GiB within that.
// The first reaches its series limit. The histograms are few series, and are all taken.
func TestWritesPastTheStoresEdge(t *testing.T) {
	if !*edges {
		t.Skip("takes minutes; pass -edges")
	}
	at := time.Now().Add(-2 * time.Minute).Truncate(time.Minute)
	writes := map[string]func(round int) []prompb.TimeSeries{
		"series": func(round int) []prompb.TimeSeries { return several(500_000, at, fmt.Sprint("jobs", round)) },
		"histograms": func(round int) (series []prompb.TimeSeries) {
			for i := range 160 {
				series = append(series, histogramOf(native.MaxBuckets, at, fmt.Sprint("h", round, "_", i)))
			}
			return series
		},
	}
	for name, write := range writes {
		t.Run(name, func(t *testing.T) {
			c := Start(t, rig.Config{Args: []string{"--max-memory=raw=1GiB"}})
			c.Write(0, Steady(at, at, "__name__", "before", "host", "a"))
			status, text := http.StatusNoContent, ""
			for round := 0; round < 20 && status == http.StatusNoContent; round++ {
				status, text = c.Send(0, write(round)...)
			}
			if name == "series" {
				require.Equal(t, http.StatusBadRequest, status, text)
				require.Contains(t, text, "series limit")
			} else {
				require.Equal(t, http.StatusNoContent, status, text)
			}
			c.Write(0, Steady(at, at.Add(15*time.Second), "__name__", "before", "host", "a")) // A stored series still takes samples.
			require.InDelta(t, 2, c.Value("count_over_time(before[1m])", at.Add(15*time.Second), "store"), 0)
			require.NotRegexp(t, "ended", readFile(t, c.Config.LogFile()), "a node died")
			for _, p := range c.Processes {
				process, err := procfs.NewProc(p.PID)
				require.NoError(t, err)
				memory, err := process.NewStatus()
				require.NoError(t, err)
				require.LessOrEqual(t, memory.VmHWM, uint64(memoryCap), p.ID)
			}
		})
	}
}
