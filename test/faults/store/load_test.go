//go:build linux

package store

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

const (
	hosts         = 24
	seriesPerHost = 20
	// rivals is how many agents write each host. They send the same times with different values, so all but one are refused.
	rivals = 2
)

// load writes to a site, and remembers what it was told.
type load struct {
	site  *site
	began int64
	// writers has, for each host, its rivals.
	writers [hosts][rivals]*writer
	stop    context.CancelFunc
	running sync.WaitGroup
	reads   atomic.Int64
}

// writer sends numbered batches, each until it is answered.
type writer struct {
	mu sync.Mutex
	// kept says for each batch that has been answered whether its samples were taken.
	kept    []bool
	longest time.Duration
}

func (w *writer) answers() []bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.kept
}

func startLoad(s *site) *load {
	ctx, stop := context.WithCancel(s.t.Context())
	l := &load{site: s, began: time.Now().UnixMilli(), stop: stop}
	s.t.Cleanup(l.running.Wait)
	for host := range hosts {
		for rival := range rivals {
			l.writers[host][rival] = new(writer)
			l.running.Go(func() { l.write(ctx, host, rival) })
		}
	}
	for first := range 4 {
		l.running.Go(func() { l.readMeanwhile(ctx, first*hosts/4) })
	}
	return l
}

// timeOf returns the time of a batch's samples. Every fifth batch is late, and ever more so.
func (l *load) timeOf(batch int) int64 {
	if batch%5 == 4 {
		return l.began - int64(batch)*1000
	}
	return l.began + int64(batch)
}

func valueOf(batch, rival int) float64 { return float64(batch*rivals + rival) }

func (l *load) batch(host, rival, number int) (batch []series.Series) {
	for i := range seriesPerHost {
		sample := series.Sample{T: l.timeOf(number), F: valueOf(number, rival)}
		if i == 0 {
			sample = series.Sample{T: sample.T, H: &histogram.FloatHistogram{Sum: sample.F, Count: 1, ZeroCount: 1}}
		}
		set := labels.FromStrings("__name__", fmt.Sprint("m", i%4), "host", strconv.Itoa(host), "n", strconv.Itoa(i))
		batch = append(batch, series.Series{Labels: set, Samples: []series.Sample{sample}})
	}
	return batch
}

// write ends only between batches, so that in the end every sample that was sent has been answered.
func (l *load) write(running context.Context, host, rival int) {
	t, w := l.site.t, l.writers[host][rival]
	client, self := l.site.agent(host*rivals + rival)
	newest := storeapi.Positions{}
	for number := 0; await.Sleep(running, 50*time.Millisecond); number++ {
		began := time.Now()
		write := storeapi.Write{Writer: self, Series: l.batch(host, rival, number), Newest: newest}
		appended, err := client.Append(t.Context(), write)
		for err != nil {
			if !await.Sleep(t.Context(), 100*time.Millisecond) {
				return
			}
			appended, err = client.Append(t.Context(), write)
		}
		assert.Empty(t, appended.Verdicts, "the log lacks a position that it gave to %s", self.ID)
		assert.Contains(t, []int{0, seriesPerHost}, len(appended.Refusals), "a batch was stored in part")
		for _, receipt := range appended.Receipts {
			newest[receipt.Position.Log] = receipt.Position
		}
		w.mu.Lock()
		w.kept = append(w.kept, len(appended.Refusals) == 0)
		w.longest = max(w.longest, time.Since(began))
		w.mu.Unlock()
	}
}

// readMeanwhile checks hosts in turn while the faults go on. A read may fail then, but must never be wrong.
func (l *load) readMeanwhile(ctx context.Context, first int) {
	client := l.site.client(certs.Admin)
	for host := first; await.Sleep(ctx, 50*time.Millisecond) && !l.site.t.Failed(); host++ {
		if l.check(ctx, client, host%hosts) == nil {
			l.reads.Add(1)
		}
	}
}

// check fails the test unless a read of a host agrees with every answer that came before it. It returns the read's own error.
func (l *load) check(ctx context.Context, client *storeapi.Client, host int) error {
	var answers [rivals][]bool
	for rival, w := range l.writers[host] {
		answers[rival] = w.answers()
	}
	stored, err := readHost(ctx, client, host)
	if err != nil {
		return err
	}
	for rival, kept := range answers {
		for number, wasKept := range kept {
			values := stored[l.timeOf(number)]
			if len(values) != seriesPerHost || slices.ContainsFunc(values, func(v float64) bool { return (v == valueOf(number, rival)) != wasKept }) {
				l.site.t.Errorf("Batch %d of host %d and rival %d was answered as kept=%v, but the store has %v", number, host, rival, wasKept, values)
				return nil
			}
		}
	}
	return nil
}

// readHost returns the values of a host's series by time. That of a histogram is its sum.
func readHost(ctx context.Context, client *storeapi.Client, host int) (map[int64][]float64, error) {
	all, err := readSeries(ctx, client, strconv.Itoa(host), 0, math.MaxInt64)
	values := map[int64][]float64{}
	for _, samples := range all {
		for _, s := range samples {
			if s.H != nil {
				s.F = s.H.Sum
			}
			values[s.T] = append(values[s.T], s.F)
		}
	}
	return values, err
}

// readSeries returns a host's samples by their series' labels.
func readSeries(ctx context.Context, client *storeapi.Client, host string, from, to int64) (map[string][]series.Sample, error) {
	q, err := client.Querier(from, to)
	if err != nil {
		return nil, err
	}
	defer q.Close()
	stored := map[string][]series.Sample{}
	set := q.Select(ctx, false, nil, labels.MustNewMatcher(labels.MatchEqual, "host", host))
	for set.Next() {
		var samples []series.Sample
		it := set.At().Iterator(nil)
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			var s series.Sample
			if kind == chunkenc.ValFloat {
				s.T, s.F = it.At()
			} else {
				s.T, s.H = it.AtFloatHistogram(nil)
			}
			samples = append(samples, s)
		}
		err := it.Err()
		if err != nil {
			return nil, err
		}
		stored[set.At().Labels().String()] = samples
	}
	return stored, set.Err()
}

// awaitProgress waits until every writer has had two more batches answered, and logs the longest wait since the last call.
func (l *load) awaitProgress(after string) {
	t := l.site.t
	var wanted [hosts][rivals]int
	for host := range hosts {
		for rival, w := range l.writers[host] {
			wanted[host][rival] = len(w.answers()) + 2
		}
	}
	var longest time.Duration
	for host := range hosts {
		for rival, w := range l.writers[host] {
			// The limit is past the longest wait for a takeover. How soon writes resume is for the benchmark to say.
			require.Eventually(t, func() bool { return len(w.answers()) >= wanted[host][rival] }, 4*time.Minute, 10*time.Millisecond, "host %d cannot write after %s", host, after)
			w.mu.Lock()
			longest, w.longest = max(longest, w.longest), 0
			w.mu.Unlock()
		}
	}
	t.Logf("After %s, a write waited for up to %.1f s", after, longest.Seconds())
}

// finish reads back every sample that was acknowledged.
func (l *load) finish() {
	t := l.site.t
	l.stop()
	l.running.Wait()
	batches := 0
	for host := range hosts {
		require.NoError(t, l.check(t.Context(), l.site.admin, host))
		sent := max(len(l.writers[host][0].kept), len(l.writers[host][1].kept))
		stored, err := readHost(t.Context(), l.site.admin, host)
		require.NoError(t, err)
		assert.Equal(t, sent, len(stored), "host %d has samples that nobody sent", host)
		batches += sent
	}
	logs, err := l.site.admin.Status(t.Context())
	require.NoError(t, err)
	for _, log := range logs {
		assert.Empty(t, log.Gaps)
	}
	assert.Positive(t, l.reads.Load())
	t.Logf("Read back %d samples, and checked %d reads meanwhile", batches*seriesPerHost, l.reads.Load())
}
