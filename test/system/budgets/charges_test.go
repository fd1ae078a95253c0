package budgets

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/xfail"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// mostUncharged is half of what a default aggregator has besides its budget.
const mostUncharged = 32 * mebibyte

var dataBytesLine = regexp.MustCompile(`(?m)^terrace_memory_data_bytes (.+)$`)

// beyondCharges has a node collect its garbage, and returns what it then has on its heap beyond the charges of its requests.
func beyondCharges(t *testing.T, p rig.Process) float64 {
	_, err := cluster.Get(p.URL + "/debug/pprof/heap?gc=1")
	assert.NoError(t, err)
	text, err := cluster.Get(p.URL + "/metrics")
	assert.NoError(t, err)
	line := dataBytesLine.FindSubmatch(text)
	if !assert.NotNil(t, line) {
		return 0
	}
	bytes, err := strconv.ParseFloat(string(line[1]), 64)
	assert.NoError(t, err)
	return bytes
}

// requireCharged runs some work. No node's heap may pass its charges by much more during that than before or after.
func (c *watched) requireCharged(name string, work func()) {
	ctx, stop := context.WithCancel(c.t.Context())
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer stop()
	for _, p := range c.Processes {
		before := beyondCharges(c.t, p)
		watchers.Go(func() {
			peak := before
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				peak = max(peak, beyondCharges(c.t, p))
			}
			uncharged := peak - max(before, beyondCharges(c.t, p))
			if uncharged > mostUncharged/4 {
				c.t.Logf("%s: %s had %.0f MiB uncharged", name, p.ID, uncharged/mebibyte)
			}
			assert.Less(c.t, uncharged, float64(mostUncharged), "%s, on %s", name, p.ID)
		})
	}
	work()
}

func noise(bytes int, seed int) string {
	random, text := rand.New(rand.NewPCG(uint64(seed), 1)), make([]byte, bytes)
	for i := range text {
		text[i] = byte('a' + random.IntN(26))
	}
	return string(text)
}

// dimension is an input that is large in one way. All its series are of the metric m, and differ in the label id.
type dimension struct {
	count  int
	series func(i int, end time.Time) prompb.TimeSeries
	// span is how far back its graphs go.
	span time.Duration
}

func namesOf(i int, more ...string) []string {
	return append([]string{"__name__", "m", "host", "h", "id", fmt.Sprint(i)}, more...)
}

var dimensions = map[string]dimension{
	"series": {count: 200_000, series: func(i int, end time.Time) prompb.TimeSeries { return gauge(end, 1, namesOf(i)...) }},
	"sources": {count: 30_000, series: func(i int, end time.Time) prompb.TimeSeries {
		return gauge(end, 1, "__name__", "m", "host", fmt.Sprint(i), "id", fmt.Sprint(i))
	}},
	"length of sources": {count: 1000, series: func(i int, end time.Time) prompb.TimeSeries {
		return gauge(end, 1, "__name__", "m", "host", noise(15_000, i), "id", fmt.Sprint(i))
	}},
	"length of labels": {count: 1000, series: func(i int, end time.Time) prompb.TimeSeries {
		return gauge(end, 1, "__name__", "m", "host", "h", "id", noise(30_000, i))
	}},
	"number of labels": {count: 10_000, series: func(i int, end time.Time) prompb.TimeSeries {
		var more []string
		for label := range 200 {
			more = append(more, fmt.Sprintf("l%03d", label), fmt.Sprint(i))
		}
		return gauge(end, 1, namesOf(i, more...)...)
	}},
	"samples": {count: 2000, span: sixHours, series: func(i int, end time.Time) prompb.TimeSeries {
		random := rand.New(rand.NewPCG(uint64(i), 1))
		return cluster.Series(end.Add(-sixHours), end, func(time.Duration) float64 { return random.Float64() }, namesOf(i)...)
	}},
	"buckets": {count: 2000, series: func(i int, end time.Time) prompb.TimeSeries {
		const buckets = 2000
		s, deltas := gauge(end, 1, namesOf(i)...), make([]int64, buckets)
		deltas[0] = 1
		s.Samples, s.Histograms = nil, []prompb.Histogram{{
			Timestamp: end.UnixMilli(), Schema: 8, Count: &prompb.Histogram_CountInt{CountInt: buckets},
			PositiveSpans: []prompb.BucketSpan{{Length: buckets}}, PositiveDeltas: deltas,
		}}
		return s
	}},
}

func TestNoInputTakesMuchMoreThanItIsCharged(t *testing.T) {
	xfail.OnRequest(t, "merges, long labels and large histograms take up to about 100 MiB more than they are charged")
	for name, d := range dimensions {
		t.Run(name, func(t *testing.T) {
			c := start(t, rig.Config{Agents: 1, Aggregators: 1, Engines: 1, Args: []string{"--agent-memory=1GiB", "--max-memory=raw=7GiB,agent=3GiB"}})
			d.drive(c, justNow())
		})
	}
}

// drive takes an input through every role.
func (d dimension) drive(c *watched, end time.Time) {
	const planned = "sum by (id) (m)"
	var all []prompb.TimeSeries
	for i := range d.count {
		all = append(all, d.series(i, end))
	}
	ask := func(name, base, path, parameters string) {
		c.requireCharged(name, func() {
			times := fmt.Sprintf("&start=%d&end=%d&step=15&timeout=2m", end.Add(-d.span).Unix(), end.Unix())
			status, text := post(c.t, base+"/api/v1/"+path, "application/x-www-form-urlencoded", parameters+times)
			assert.Equal(c.t, http.StatusOK, status, "%s: %.300s", name, text)
		})
	}
	c.requireCharged("a write", func() { c.Write(0, all...) })
	c.requireCharged("its repeat", func() { c.Write(0, all...) })
	for role, base := range map[string]string{"an engine": c.Query[0], "a raw node": c.RawQuery} {
		ask("series from "+role, base, "series", "match[]=m")
		ask("a raw query of "+role, base, "query_range", "source=store&query="+url.QueryEscape("m * 2"))
	}
	ask("a query that is pushed down", c.Query[0], "query_range", "query="+url.QueryEscape(planned))
	c.requireCharged("an install", func() {
		history := model.Duration(max(d.span, 10*time.Minute))
		c.install(cluster.File(c.t, "queries.yaml", fmt.Sprintf("queries: [{name: q, expr: %q, history: %s}]", planned, history)))
		c.Wait()
	})
	ask("a planned query", c.Query[0], "query_range", "query="+url.QueryEscape(planned))
	ask("a join of summaries", c.Query[0], "query_range", "query="+url.QueryEscape(planned+" / "+planned))
}
