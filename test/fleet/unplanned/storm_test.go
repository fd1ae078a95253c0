package unplanned

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

const (
	panel      = `sum by (host) (rate(light[5m]))`
	stormPhase = 12 * time.Second
)

// fill writes some hosts' series of a metric, a sample each 15 s, through agent 0.
func fill(b *testing.B, c *cluster.Cluster, name string, hosts, all int, back time.Duration) {
	now := time.Now().UnixMilli()
	for i := range hosts * all / 10 {
		some := make([]series.Series, 10)
		for j := range some {
			some[j].Labels = labels.FromStrings("__name__", name, "host", fmt.Sprint("h", i%hosts), "i", strconv.Itoa(10*i+j))
			for t := now - back.Milliseconds(); t < now; t += 15_000 {
				some[j].Samples = append(some[j].Samples, series.Sample{T: t, F: float64(rand.IntN(1000))})
			}
		}
		Batch{{remotewrite.Encode(some)}}.send(b, c.WriteURLs()[0])
	}
}

// graph returns the path of a graph that ends at a whole minute.
func graph(query string, length, step time.Duration) string {
	end := time.Now().Truncate(time.Minute).Add(-time.Minute)
	return fmt.Sprintf("/api/v1/query_range?query=%s&start=%d&end=%d&step=%v", url.QueryEscape(query), end.Add(-length).Unix(), end.Unix(), step.Seconds())
}

// tally has the times of some requests, by status.
type tally struct {
	mu    sync.Mutex
	times map[int][]time.Duration
}

// ask makes a request as a user of Grafana. One that ctx cuts short is not counted.
func (t *tally) ask(ctx context.Context, user, url string) (status int) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	request.Header.Set("X-Grafana-User", user)
	took := timed(func() {
		if response, err := http.DefaultClient.Do(request); err == nil {
			defer response.Body.Close()
			if _, err := io.Copy(io.Discard, response.Body); err == nil {
				status = response.StatusCode
			}
		}
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.times == nil {
		t.times = map[int][]time.Duration{}
	}
	if ctx.Err() == nil {
		t.times[status] = append(t.times[status], took)
	}
	return status
}

func (t *tally) String() (text string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, status := range []int{http.StatusOK, http.StatusServiceUnavailable, http.StatusUnprocessableEntity, 0} {
		if times := t.times[status]; len(times) > 0 {
			text += fmt.Sprintf(" %d×%d p50 %v p99 %v max %v;", len(times), status, percentile(times, 50), percentile(times, 99), slices.Max(times).Round(time.Millisecond))
		}
	}
	return text
}

// every begins a request at each interval for as long as more returns true, and then waits for them all.
func (t *tally) every(ctx context.Context, interval time.Duration, more func() bool, user string, url func() string) {
	var asked sync.WaitGroup
	for ; more(); time.Sleep(interval) {
		asked.Go(func() { t.ask(ctx, user, url()) })
	}
	asked.Wait()
}

// BenchmarkStorm prints the times of a cheap raw query, of a planned panel, and of another user's heavy query, while
// one user keeps some heavy queries going. Set GOMAXPROCS, which the nodes inherit, to less than the machine has.
func BenchmarkStorm(b *testing.B) {
	c := cluster.Start(b, rig.Config{Binary: *binary, Queries: []string{cluster.QueryFile(b, panel)}})
	fill(b, c, "light", 20, 10, 50*time.Minute)
	fill(b, c, "up", 20, 10, 50*time.Minute)
	fill(b, c, "dense", 20, 100, 50*time.Minute)
	c.Wait()
	heavy := func(q float64) string {
		return c.Query[0] + graph(fmt.Sprintf("sum(quantile_over_time(%v, dense[30m]))", q), 30*time.Minute, 5*time.Second)
	}
	for _, storm := range []struct {
		name    string
		clients int
		query   func() string
	}{
		{"no storm", 0, nil},
		{"6 heavy", 6, func() string { return heavy(0.5) }},
		{"60 heavy, all different", 60, func() string { return heavy(rand.Float64()) }},
		{"300 heavy, with 30 s each", 300, func() string { return heavy(0.6) + "&timeout=30s" }},
	} {
		ctx, stop := context.WithCancel(b.Context())
		var crowd, others sync.WaitGroup
		var own, cheap, fresh, planned, other tally
		for range storm.clients {
			crowd.Go(func() {
				for ctx.Err() == nil {
					if own.ask(ctx, "storm", storm.query()) != http.StatusOK {
						await.Sleep(ctx, 5*time.Second)
					}
				}
			})
		}
		time.Sleep(time.Second / 2)
		began := time.Now()
		more := func() bool { return time.Since(began) < stormPhase }
		// The cheap query comes from the very user who sends the storm.
		others.Go(func() {
			cheap.every(ctx, 50*time.Millisecond, more, "storm", func() string { return c.Query[0] + "/api/v1/query?timeout=30s&query=up+%3D%3D+0" })
		})
		others.Go(func() {
			planned.every(ctx, 10*time.Millisecond, more, "viewer", func() string { return c.Query[0] + graph(panel, 30*time.Minute, time.Minute) + "&source=summary" })
		})
		others.Go(func() {
			fresh.every(ctx, 100*time.Millisecond, more, "storm", func() string {
				return fmt.Sprint(c.Query[0], "/api/v1/query?timeout=30s&query=up+%3D%3D+-", rand.Int())
			})
		})
		others.Go(func() { other.ask(ctx, "other", heavy(0.9)+"&timeout=30s") })
		others.Wait()
		stop()
		crowd.Wait()
		fmt.Printf("%s\n  up == 0   %v\n  new cheap %v\n  planned   %v\n  other user%v\n  the storm %v\n", storm.name, &cheap, &fresh, &planned, &other, &own)
		time.Sleep(2 * time.Second)
	}
}

// BenchmarkBesideHistory installs a slow summary and two cheap ones. It prints when each has its history, and the
// times and the lag of a panel that is being served meanwhile.
func BenchmarkBesideHistory(b *testing.B) {
	file := func(exprs ...string) string {
		text := "queries:\n"
		for i, expr := range exprs {
			text += fmt.Sprintf("- {name: q%d, expr: %q, history: 24h}\n", i, expr)
		}
		return cluster.File(b, "queries.yaml", text)
	}
	c := cluster.Start(b, rig.Config{Binary: *binary, Queries: []string{file(panel)}})
	fill(b, c, "light", 1, 200, 25*time.Hour)
	fill(b, c, "dense", 1, 60, 48*time.Hour)
	fill(b, c, "plain", 1, 60, 48*time.Hour)
	c.Wait()
	watch := func(name string, more func() bool) {
		var planned tally
		var lags []time.Duration
		var lagging sync.WaitGroup
		lagging.Go(func() {
			for ; more(); time.Sleep(100 * time.Millisecond) {
				lags = append(lags, lagOf(b, c))
			}
		})
		planned.every(b.Context(), 10*time.Millisecond, more, "viewer", func() string { return c.Query[0] + graph(panel, time.Hour, time.Minute) + "&source=summary" })
		lagging.Wait()
		fmt.Printf("%-14s planned%v lag p50 %v p99 %v\n", name, &planned, percentile(lags, 50), percentile(lags, 99))
	}
	began := time.Now()
	watch("at rest", func() bool { return time.Since(began) < stormPhase })

	_, err := c.Terrace("plan", "install", file(panel, `sum(quantile_over_time(0.9, dense[1d]))`, `sum(rate(plain[1d]))`, `sum(plain)`))
	require.NoError(b, err)
	began = time.Now()
	building, built := context.WithTimeout(b.Context(), time.Minute)
	go func() {
		defer built()
		for ready, percent := 0, 0; percent < 100 && await.Sleep(building, 250*time.Millisecond); {
			var status admin.Status
			_ = json.Unmarshal(succeed(b, http.MethodGet, c.Query[0]+admin.Prefix+"status", nil), &status) // It is asked again.
			for _, g := range status.Generations {
				if g.Number > 1 && (g.ReadySummaries > ready || int(100*g.Progress) >= min(percent+20, 100)) {
					ready, percent = g.ReadySummaries, int(100*g.Progress)
					fmt.Printf("%d of %d summaries ready, and %d%% of history, after %v\n", ready, g.Summaries, percent, time.Since(began).Round(100*time.Millisecond))
				}
			}
		}
	}()
	watch("while building", func() bool { return building.Err() == nil })
}

// lagOf returns how far the panel's as_of is behind.
func lagOf(b *testing.B, c *cluster.Cluster) time.Duration {
	var answer struct {
		Terrace struct {
			AsOf float64 `json:"as_of"`
		}
	}
	_ = json.Unmarshal(succeed(b, http.MethodGet, c.Query[0]+"/api/v1/query?source=summary&query="+url.QueryEscape(panel), nil), &answer) // A failure shows as years of lag.
	return time.Since(time.UnixMilli(int64(1000 * answer.Terrace.AsOf)))
}
