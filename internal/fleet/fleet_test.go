package fleet

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
)

const someTime = 1_800_000_000_000

type sampleKey struct {
	series string
	t      int64
}

// decode reads a request with Prometheus's types. A histogram is represented by its text.
func decode(t *testing.T, body []byte, v2 bool, into map[sampleKey]any) {
	data, err := snappy.Decode(nil, body)
	require.NoError(t, err)
	b := labels.NewScratchBuilder(0)
	if v2 {
		var r writev2.Request
		require.NoError(t, r.Unmarshal(data))
		for _, s := range r.Timeseries {
			ls, err := s.ToLabels(&b, r.Symbols)
			require.NoError(t, err)
			for _, p := range s.Samples {
				into[sampleKey{ls.String(), p.Timestamp}] = math.Float64bits(p.Value)
			}
			for _, p := range s.Histograms {
				require.NoError(t, p.ToIntHistogram().Validate())
				into[sampleKey{ls.String(), p.Timestamp}] = p.ToFloatHistogram().String()
			}
		}
		return
	}
	var r prompb.WriteRequest
	require.NoError(t, r.Unmarshal(data))
	for _, s := range r.Timeseries {
		ls := s.ToLabels(&b, nil)
		for _, p := range s.Samples {
			into[sampleKey{ls.String(), p.Timestamp}] = math.Float64bits(p.Value)
		}
		for _, p := range s.Histograms {
			require.NoError(t, p.ToIntHistogram().Validate())
			into[sampleKey{ls.String(), p.Timestamp}] = p.ToFloatHistogram().String()
		}
	}
}

func TestRequestsHoldTheModelHoweverTheyAreBatched(t *testing.T) {
	h := Model{Seed: 3, Series: 90, Services: 10}.Host(5)
	first := h.nextChurn(h.Scrape(someTime)) - 20
	last := first + 40

	want, row, markers := map[sampleKey]any{}, make([]float64, h.Width), 0
	for scrape := first; scrape <= last; scrape++ {
		h.Fill(scrape, row)
		for _, s := range h.Series(first, last) {
			key := sampleKey{s.Labels.String(), h.Time(scrape)}
			switch {
			case h.Missed(scrape) || scrape < s.First || scrape > s.Last+1:
			case scrape > s.Last:
				want[key] = value.StaleNaN
				markers++
			case s.Native:
				want[key] = Histogram(row[s.Column:]).String()
			default:
				want[key] = math.Float64bits(row[s.Column])
			}
		}
	}
	require.Positive(t, markers)

	for _, v2 := range []bool{false, true} {
		for _, batch := range []int64{1, 7, 100} {
			got, e, total := map[sampleKey]any{}, encoder{host: h, v2: v2}, 0
			for next := first; next <= last; {
				body, end, samples := e.encode(next, min(last, next+batch-1))
				if body != nil {
					decode(t, body, v2, got)
				}
				next, total = end+1, total+samples
			}
			require.Equal(t, want, got, "v2=%v batch=%d", v2, batch)
			require.Len(t, want, total)
		}
	}
}

func TestHostsHaveTheirSizeAndTheirTroubles(t *testing.T) {
	m := DefaultModel()
	var late, gaps, resets int
	for number := range 1000 {
		if delay := m.Delay(number); delay > 0 {
			require.InDelta(t, 75, delay.Seconds(), 45)
			late++
		}
	}
	require.Equal(t, 10, late)

	for number := range 10 {
		h := m.Host(number)
		first := h.nextChurn(h.Scrape(someTime)) + 1
		require.InDelta(t, 1500, len(h.Series(first, first)), 5)
		before, row := make([]float64, h.Width), make([]float64, h.Width)
		for scrape := first; scrape < first+1000; scrape++ {
			h.Fill(scrape, row)
			if h.Missed(scrape) {
				gaps++
			}
			p := h.pods[0]
			restarted := scrape == max(p.lives.start(scrape), p.restarts.start(scrape))
			for column := h.nodeWidth(); column < h.nodeWidth()+h.routes*routeSeries; column++ {
				if row[column] < before[column] {
					require.True(t, restarted, "a counter fell without a restart")
					resets++
				}
			}
			before, row = row, before
		}
	}
	require.Positive(t, gaps)
	require.Positive(t, resets)
}

func TestWriterRetriesAndRecords(t *testing.T) {
	var calls, status atomic.Int64
	status.Store(http.StatusNoContent)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if n := calls.Add(1); n <= 2 {
			w.WriteHeader([]int{http.StatusServiceUnavailable, http.StatusTooManyRequests}[n-1])
			return
		}
		w.WriteHeader(int(status.Load()))
	}))
	defer server.Close()

	start, m := time.UnixMilli(someTime), Model{Seed: 1, Series: 50, Services: 5, Late: 0.01}
	w, err := NewWriter(WriterConfig{Model: m, To: 3, URLs: []string{server.URL}, Start: start})
	require.NoError(t, err)
	until := start.Add(30 * time.Minute)
	require.NoError(t, w.Load(t.Context(), until))
	require.EqualValues(t, 2, w.Stats().Retries)

	status.Store(http.StatusServiceUnavailable)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, w.Load(ctx, until.Add(5*time.Minute)), context.DeadlineExceeded)
	now := time.Now().UnixMicro()
	for _, r := range w.Record().Hosts {
		due := m.Clock(r.Host).Scrape(until.Add(-m.Delay(r.Host)).UnixMilli())
		require.Equal(t, due, r.AckedBefore(now))
		require.Equal(t, r.First-1, r.SentBefore(0))
	}
	require.Greater(t, w.Record().Hosts[0].SentBefore(now), w.Record().Hosts[0].AckedBefore(now))

	status.Store(http.StatusBadRequest)
	require.ErrorContains(t, w.Load(t.Context(), until.Add(5*time.Minute)), "refused")

	path := filepath.Join(t.TempDir(), "record")
	require.NoError(t, w.Record().Save(path))
	read, err := ReadRecords(path)
	require.NoError(t, err)
	require.Equal(t, w.Record(), read)
	_, err = ReadRecords(path, path)
	require.ErrorContains(t, err, "two records")
}

func TestQueryFileParses(t *testing.T) {
	var file struct{ Queries []struct{ Name, Expr string } }
	require.NoError(t, yaml.Unmarshal(Queries(), &file))
	example, err := dialect.Parse(ExampleQuery)
	require.NoError(t, err)
	var exprs []string
	for _, q := range file.Queries {
		expr, err := dialect.Parse(q.Expr)
		require.NoError(t, err, q.Name)
		exprs = append(exprs, expr.String())
	}
	require.Contains(t, exprs, example.String())
}

func BenchmarkEncodeScrape(b *testing.B) {
	for name, v2 := range map[string]bool{"v1": false, "v2": true} {
		b.Run(name, func(b *testing.B) {
			e := encoder{host: DefaultModel().Host(1), v2: v2}
			scrape, total := e.host.Scrape(someTime), 0
			b.ReportAllocs()
			for b.Loop() {
				_, _, samples := e.encode(scrape, scrape)
				scrape, total = scrape+1, total+samples
			}
			b.ReportMetric(float64(total)/b.Elapsed().Seconds(), "samples/s")
		})
	}
}

func TestRampGivesEachHostDataFromItsOwnStart(t *testing.T) {
	start := time.UnixMilli(someTime)
	w, err := NewWriter(WriterConfig{Model: DefaultModel(), From: 100, To: 200, URLs: []string{"unused"}, Start: start, Ramp: 100 * time.Second})
	require.NoError(t, err)
	for i, h := range w.Record().Hosts {
		clock, own := DefaultModel().Clock(h.Host), start.Add(time.Duration(i)*time.Second).UnixMilli()
		require.GreaterOrEqual(t, clock.Time(h.First), own)
		require.Less(t, clock.Time(h.First-1), own)
	}
}

func TestALargeFleetScrapesEvenly(t *testing.T) {
	const hosts, minute, slot = 40_000, 60_000, 100
	var slots [minute / slot]int
	for host := range hosts {
		for clock, at := DefaultModel().Clock(host), int64(0); at < minute; at += clock.Interval {
			slots[(at+clock.Phase)/slot]++
		}
	}
	// A host scrapes five times a minute on average.
	require.Less(t, slices.Max(slots[:]), hosts*5/len(slots)*13/10)
}

func TestPersistentWriterRetriesARefusal(t *testing.T) {
	var calls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if calls.Add(1) == 1 {
			w.WriteHeader(http.StatusBadRequest)
		}
	}))
	defer server.Close()
	start := time.UnixMilli(someTime)
	w, err := NewWriter(WriterConfig{Model: Model{Series: 50, Services: 5}, To: 1, URLs: []string{server.URL}, Start: start, Persist: true})
	require.NoError(t, err)
	before := time.Now()
	require.NoError(t, w.Load(t.Context(), start.Add(5*time.Minute)))
	require.EqualValues(t, 1, w.Stats().Refused)
	progress := w.Record().Progress(before, time.Now().Add(time.Minute))
	require.Equal(t, 1, progress.Started)
	require.Zero(t, progress.Waiting)
	require.Len(t, progress.Acks, len(w.Record().Hosts[0].Batches))
}

func TestRecordIsSmallAndExact(t *testing.T) {
	record, random := &Record{Version: recordVersion, Model: DefaultModel(), Until: 7}, rand.New(rand.NewPCG(1, 0))
	for host := range 1000 {
		clock := record.Model.Clock(host)
		h := HostRecord{Host: host, First: clock.Scrape(someTime)}
		for scrape := h.First; clock.Time(scrape) < someTime+25*60_000; scrape++ {
			sent := 1000*clock.Time(scrape) + record.Model.Delay(host).Microseconds() + int64(2000*random.ExpFloat64())
			h.Batches = append(h.Batches, Batch{scrape, sent, sent + 20_000 + int64(100_000*random.ExpFloat64())})
		}
		h.Batches[len(h.Batches)-1].Acked *= int64(host % 2)
		record.Hosts = append(record.Hosts, h)
	}
	path := filepath.Join(t.TempDir(), "record")
	require.NoError(t, record.Save(path))
	read, err := ReadRecords(path)
	require.NoError(t, err)
	require.Equal(t, record, read)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	t.Log(len(data), "bytes")
	require.Less(t, len(data), 768<<10)

	require.NoError(t, os.WriteFile(path, data[:len(data)/2], 0o600))
	_, err = ReadRecords(path)
	require.ErrorContains(t, err, "is not a write record")
}

func TestADeployReplacesEveryPodAndChangesNothingEarlier(t *testing.T) {
	calm, deployed := DefaultModel(), DefaultModel()
	deployed.Deploy = someTime
	require.Equal(t, calm.Samples(0, 3, someTime-60_000, someTime), deployed.Samples(0, 3, someTime-60_000, someTime))
	for number := range 20 {
		h := deployed.Host(number)
		before, after := h.Scrape(someTime), h.Scrape(someTime+DeployLength.Milliseconds())
		for _, s := range h.Series(before, after) {
			require.False(t, s.Labels.Has("pod") && s.First <= before && s.Last >= after, "%s outlives the deploy", s.Labels)
		}
	}
}
