//go:build linux

package ledger

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

const hour = int64(time.Hour / time.Millisecond)

// shape is writes that are each within the limits, and that together strain one part of a node.
type shape struct {
	writes, seriesPerWrite int
	series                 func(now int64, write, i int) series.Series
}

func floats(name labels.Labels, first, step int64, count int) series.Series {
	one := series.Series{Labels: name}
	for i := range int64(count) {
		one.Samples = append(one.Samples, series.Sample{T: first + i*step, F: float64(i % 7)})
	}
	return one
}

func named(metric string, host int, more ...string) labels.Labels {
	return labels.FromStrings(append(more, "__name__", metric, "host", fmt.Sprint("h", host))...)
}

var shapes = map[string]shape{
	"one dense series": {200, 1, func(now int64, write, _ int) series.Series {
		return floats(named("dense", 0), now-20*hour+int64(write)*50_000, 1, 50_000)
	}},
	"one series of wide histograms": {200, 1, func(now int64, write, _ int) series.Series {
		one := floats(named("wide", 0), now-30*hour+int64(write)*500_000, 1000, 500)
		h := &histogram.FloatHistogram{Schema: 5, Count: 800, PositiveSpans: []histogram.Span{{Length: 800}}}
		for range 800 {
			h.PositiveBuckets = append(h.PositiveBuckets, 1)
		}
		for i := range one.Samples {
			one.Samples[i].H = h
		}
		return one
	}},
	"two days of many pods": {300, 1000, func(now int64, write, i int) series.Series {
		return floats(named("pod", write%100, "uid", fmt.Sprintf("%032d", write*1000+i)), now-49*hour, 2*hour, 24)
	}},
	"old series that share a long label": {100, 1000, func(now int64, write, i int) series.Series {
		return floats(named("statement", 0, "id", fmt.Sprint(write*1000+i), "text", strings.Repeat("x", 2000)), now-3*hour, 1, 1)
	}},
	"old series with long labels of their own": {400, 500, func(now int64, write, i int) series.Series {
		return floats(named("statement", write%50, "text", fmt.Sprintf("%02000d", write*500+i)), now-45*hour+int64(write)*hour/10, 1, 1)
	}},
	"headers with many sets of metrics": {6000, 3000, func(now int64, write, i int) series.Series {
		host, round := write%400, write/400
		return floats(named(fmt.Sprint("m", i+round), host), now-3*hour+int64(round), 1, 1)
	}},
	"repeats of many dotted metrics": {160, 20_000, func(now int64, write, i int) series.Series {
		return floats(named(fmt.Sprint("servers.eu.west.application.requests.latency.", i, ".upper.bound.of.the.last.interval"), 0), now-3*hour+int64(write%140)*20, 1, 20)
	}},
}

// repeatWrite repeats a write as a sender does.
func repeatWrite(t *testing.T, n *node, write []series.Series) (err error) {
	for giveUp := time.Now().Add(75 * time.Second); time.Now().Before(giveUp); time.Sleep(200 * time.Millisecond) {
		err = writeDirectly(t.Context(), n.url(), write)
		if err == nil || errors.Is(err, errBadRequest) {
			break
		}
	}
	return err
}

// insist is repeatWrite, but bad data counts as done.
func insist(t *testing.T, n *node, write []series.Series) error {
	err := repeatWrite(t, n, write)
	if errors.Is(err, errBadRequest) {
		return nil
	}
	return err
}

func (s shape) write(now int64, number int) []series.Series {
	write := make([]series.Series, s.seriesPerWrite)
	for i := range write {
		write[i] = s.series(now, number, i)
	}
	return write
}

func (s shape) send(t *testing.T, n *node, now int64) {
	for number := range s.writes {
		require.NoError(t, insist(t, n, s.write(now, number)), "write %d", number)
	}
}

func TestNoShapeOfDataWedgesANodeOrPassesItsCeiling(t *testing.T) {
	terrace := build(t)
	terrace.timers = []string{"--roll-up-every=10s"}
	for name, s := range shapes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, terrace, []string{"--max-memory", "256MiB"})
			n, now := c.nodes[0], time.Now().UnixMilli()
			defer func() { assert.LessOrEqual(t, n.peak.Load(), int64(256), "MiB at the peak") }()
			s.send(t, n, now)
			time.Sleep(12 * time.Second) // for a roll-up
			t.Logf("%d MiB while writing", n.peak.Load())
			c.restart(n)
			t.Logf("%d MiB after a restart", n.peak.Load())
			require.NoError(t, insist(t, n, []series.Series{floats(named("up", 0), now, 1, 1)}))
			for at := now - 50*hour; at <= now; at += hour {
				require.NoError(t, readUp(t, n, at-60_000, at))
			}
		})
	}
}

// readUp reads one series, and waits out a merge that has the memory.
func readUp(t *testing.T, n *node, from, to int64) (err error) {
	for range 20 {
		_, err = readByQuery(t.Context(), n.url(), question{matchers: matching("__name__", "up"), from: from, to: to})
		if err == nil {
			break
		}
		time.Sleep(time.Second)
	}
	return err
}

func TestOneSeriesCanBeReadAcrossBlocksWithManyLabelValues(t *testing.T) {
	n, now := newCluster(t, build(t), []string{"--max-memory", "256MiB"}).nodes[0], time.Now().UnixMilli()
	wide := shapes["old series with long labels of their own"]
	shape{wide.writes, wide.seriesPerWrite + 2500, func(now int64, write, i int) series.Series {
		one := wide.series(now, write, i)
		if i >= wide.seriesPerWrite {
			one.Labels = named("many", 0, "id", fmt.Sprint(i))
		}
		return one
	}}.send(t, n, now)
	assert.NoError(t, readUp(t, n, now-50*hour, now))

	assert.Equal(t, 2500*wide.writes, countSamples(t, n, "many", now))
	var names []string
	_, err := askAPI(t.Context(), n.url(), "labels", url.Values{"start": {seconds(now - 50*hour)}, "end": {seconds(now)}}, &names)
	assert.NoError(t, err)
	assert.Contains(t, names, "text")
	// The labels of this answer take more than the ceiling. It may be refused, but must not pass that.
	_, err = readByQuery(t.Context(), n.url(), question{matchers: matching("__name__", "statement"), from: now - 50*hour, to: now})
	t.Logf("statement: %v", err)
	t.Logf("%d MiB at the peak", n.peak.Load())
	assert.LessOrEqual(t, n.peak.Load(), int64(256), "MiB at the peak")
}

// countSamples counts what a selector has in the 50 hours up to a time. It waits out a merge that has the memory.
func countSamples(t *testing.T, n *node, selector string, now int64) int {
	var data struct{ Result []struct{ Value [2]any } }
	question := url.Values{"query": {"sum(count_over_time(" + selector + "[50h]))"}, "time": {seconds(now)}}
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, err := askAPI(t.Context(), n.url(), "query", question, &data)
		assert.NoError(c, err)
	}, time.Minute, 10*time.Millisecond)
	if len(data.Result) == 0 {
		return 0
	}
	count, err := strconv.Atoi(data.Result[0].Value[1].(string))
	require.NoError(t, err)
	return count
}

// someShape has up to about 100 MB of labels, and 10 million samples.
func someShape(r *rand.Rand) shape {
	hosts, ids, length := pick(r, 1, 30, 500), pick(r, 1, 3, 30), pick(r, 8, 40, 600)
	samples, age, step := pick(r, 1, 5, 50), pick(r, hour/2, 3*hour, 45*hour), pick(r, 1, hour/120)
	const writes = 100
	width := min(2000, 1_000_000/(ids*length))
	kept := pick(r, 1, 1, 10) // how many writes have the same series
	return shape{writes, width, func(now int64, write, i int) series.Series {
		batch := write / kept
		more := []string{"batch", fmt.Sprint(batch * kept)}
		for id := range ids {
			more = append(more, fmt.Sprint("id", id), fmt.Sprintf("%0*d", length, (batch*width+i)*ids+id))
		}
		return floats(named("m", i%hosts, more...), now-age+int64(write)*min(age/200, 60), step, samples)
	}}
}

func TestANodeOf256MiBKeepsEveryShapeThatItTakes(t *testing.T) {
	terrace := buildHurried(t)
	for number := *seed; number < *seed+12; number++ {
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, terrace, []string{"--max-memory", "256MiB"})
			n, now := c.nodes[0], time.Now().UnixMilli()
			s := someShape(rand.New(rand.NewPCG(number, 0)))
			sent, acknowledged := map[string]int{}, map[string]int{}
			for number := range s.writes {
				write := s.write(now, number)
				batch, samples := write[0].Labels.Get("batch"), len(write)*len(write[0].Samples)
				sent[batch] += samples
				err := repeatWrite(t, n, write)
				if !errors.Is(err, errBadRequest) {
					require.NoError(t, err, "write %d", number)
					acknowledged[batch] += samples
				}
			}
			time.Sleep(15 * time.Second) // for cuts and merges
			c.restart(n)
			require.NoError(t, repeatWrite(t, n, []series.Series{floats(named("up", 0), now, 1, 1)}))
			require.NotEmpty(t, acknowledged)
			for batch := range sent {
				stored := countSamples(t, n, fmt.Sprintf("m{batch=%q}", batch), now)
				require.GreaterOrEqual(t, stored, acknowledged[batch])
				require.LessOrEqual(t, stored, sent[batch])
			}
			assert.LessOrEqual(t, n.peak.Load(), int64(256), "MiB at the peak")
		})
	}
}

func matching(name, pattern string) []*labels.Matcher {
	return []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, name, pattern)}
}
