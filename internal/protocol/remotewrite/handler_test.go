package remotewrite

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
)

const typeV1, typeV2 = "application/x-protobuf", "application/x-protobuf;proto=io.prometheus.write.v2.Request"

var now = time.Now().UnixMilli()

// sent is a series as a sender has it: unchecked, with names and values in turn.
type sent struct {
	pairs      []string
	samples    []series.Sample
	histograms []*histogram.Histogram
}

func on(name string, samples ...series.Sample) sent {
	return sent{pairs: []string{model.MetricNameLabel, name, "host", "h"}, samples: samples}
}

func marshal(t testing.TB, message interface{ Marshal() ([]byte, error) }) []byte {
	data, err := message.Marshal()
	require.NoError(t, err)
	return snappy.Encode(nil, data)
}

// body encodes with Prometheus's generated code. Each series has an exemplar and metadata.
func body(t testing.TB, contentType string, series ...sent) []byte {
	var one prompb.WriteRequest
	var two writev2.Request
	symbols := writev2.NewSymbolTable()
	for _, s := range series {
		a := prompb.TimeSeries{Exemplars: []prompb.Exemplar{{Value: 1}}}
		b := writev2.TimeSeries{Exemplars: []writev2.Exemplar{{Value: 1}}, Metadata: writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_GAUGE, HelpRef: symbols.Symbolize("Help.")}}
		for i := 0; i < len(s.pairs); i += 2 {
			a.Labels = append(a.Labels, prompb.Label{Name: s.pairs[i], Value: s.pairs[i+1]})
			b.LabelsRefs = append(b.LabelsRefs, symbols.Symbolize(s.pairs[i]), symbols.Symbolize(s.pairs[i+1]))
		}
		for _, sample := range s.samples {
			if sample.H != nil {
				a.Histograms = append(a.Histograms, prompb.FromFloatHistogram(sample.T, sample.H))
				b.Histograms = append(b.Histograms, writev2.FromFloatHistogram(0, sample.T, sample.H))
			} else {
				a.Samples = append(a.Samples, prompb.Sample{Timestamp: sample.T, Value: sample.F})
				b.Samples = append(b.Samples, writev2.Sample{Timestamp: sample.T, Value: sample.F, StartTimestamp: 1})
			}
		}
		for i, h := range s.histograms {
			a.Histograms = append(a.Histograms, prompb.FromIntHistogram(now+int64(i), h))
			b.Histograms = append(b.Histograms, writev2.FromIntHistogram(0, now+int64(i), h))
		}
		one.Timeseries, two.Timeseries = append(one.Timeseries, a), append(two.Timeseries, b)
	}
	two.Symbols = symbols.Symbols()
	if contentType == typeV2 {
		return marshal(t, &two)
	}
	one.Metadata = []prompb.MetricMetadata{{Type: prompb.MetricMetadata_GAUGE, MetricFamilyName: "a", Help: "Help."}}
	return marshal(t, &one)
}

type fixture struct {
	*Receiver
	store    *memstore.Store
	metadata map[string]metadata.Metadata
	err      error
}

func newFixture(limits Limits) *fixture {
	f := &fixture{store: memstore.New(), metadata: map[string]metadata.Metadata{}}
	f.Receiver = Handler(func(ctx context.Context, all []series.Series) ([]series.Refusal, error) {
		if f.err != nil {
			return nil, f.err
		}
		for _, s := range all {
			f.metadata[s.Family()] = s.Metadata
		}
		return f.store.Write(ctx, all)
	}, limits)
	return f
}

func post(handler http.Handler, contentType string, body []byte, headers ...string) *httptest.ResponseRecorder {
	req := httptest.NewRequestWithContext(context.Background(), http.MethodPost, "/", bytes.NewReader(body))
	req.Header.Set("Content-Type", contentType)
	req.Header.Set("Content-Encoding", "snappy")
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	w := httptest.NewRecorder()
	handler.ServeHTTP(w, req)
	return w
}

func written(w *httptest.ResponseRecorder) (counts []string) {
	for _, kind := range []string{"Samples", "Histograms", "Exemplars"} {
		counts = append(counts, w.Header().Get("X-Prometheus-Remote-Write-"+kind+"-Written"))
	}
	return counts
}

func inBothVersions(t *testing.T, test func(t *testing.T, contentType string)) {
	t.Run("1.0", func(t *testing.T) { test(t, typeV1) })
	t.Run("2.0", func(t *testing.T) { test(t, typeV2) })
}

func TestAnyOrderAndRepeats(t *testing.T) {
	inBothVersions(t, func(t *testing.T, contentType string) {
		f, old := newFixture(Limits{}), now-(49*time.Hour).Milliseconds()
		fine := &histogram.Histogram{Schema: 9, Count: 3, Sum: 3, PositiveSpans: []histogram.Span{{Offset: 1, Length: 2}}, PositiveBuckets: []int64{1, 1}}
		request := body(t, contentType,
			on("a", series.Sample{T: now, F: 2}, series.Sample{T: old, F: 1}),
			sent{pairs: []string{"host", "h", "empty", "", model.MetricNameLabel, "a"}, samples: []series.Sample{{T: now + 1, F: stale}, {T: now, F: 2}}},
			on("b.é", series.Sample{T: now + 1}, series.Sample{T: now, H: someHistogram(1)}),
			sent{pairs: on("c").pairs, histograms: []*histogram.Histogram{fine}})
		for range 2 {
			w := post(f, contentType, request)
			require.Equal(t, http.StatusNoContent, w.Code, w.Body)
			require.Equal(t, []string{"5", "2", "0"}, written(w))
		}
		requireSame(t, map[string][]series.Sample{
			"a":   {{T: old, F: 1}, {T: now, F: 2}, {T: now + 1, F: stale}},
			"b.é": {{T: now, H: someHistogram(1)}, {T: now + 1}},
			"c":   {{T: now, H: &histogram.FloatHistogram{Schema: 8, Count: 3, Sum: 3, PositiveSpans: []histogram.Span{{Offset: 1, Length: 1}}, PositiveBuckets: []float64{3}}}},
		}, read(t, f.store, "h"))
		require.Equal(t, metadata.Metadata{Type: model.MetricTypeGauge, Help: "Help."}, f.metadata["a"])
	})
}

func TestARepeatAmongManySeriesIsFound(t *testing.T) {
	var all []series.Series
	for i := range 500 {
		all = append(all, series.Series{Labels: labels.FromStrings("n", strconv.Itoa(i))})
		require.True(t, SurelyDistinct(all))
		require.False(t, SurelyDistinct(append(all, all[i*7%len(all)])))
	}
}

func TestBadSeriesAreNamedAndTheRestKept(t *testing.T) {
	sample := []series.Sample{{T: now}}
	with := func(pairs ...string) sent { return sent{pairs: append(on("bad").pairs, pairs...), samples: sample} }
	for cause, bad := range map[string]sent{
		"duplicate label name":     with("host", "again"),
		"empty name":               with("", "x"),
		"UTF-8":                    with("x", "\xff"),
		"reserved":                 with(series.ReservedPrefix+"_writer", "w"),
		"are reserved":             {pairs: []string{model.MetricNameLabel, series.ReservedPrefix + "_x", "x", "bad"}, samples: sample},
		"more than 4 labels":       with("a", "1", "b", "2", "c", "3", "d", "4"),
		"longer than 100 bytes":    with("x", strings.Repeat("x", 100)),
		"no metric name":           {pairs: []string{"x", "bad"}, samples: sample},
		"too old":                  on("bad", series.Sample{T: now / 1000}),
		"too far in the future":    on("bad", series.Sample{T: now + (time.Hour).Milliseconds()}),
		"invalid native histogram": {pairs: on("bad").pairs, histograms: []*histogram.Histogram{{Count: 5, Sum: 1}}},
	} {
		t.Run(cause, func(t *testing.T) {
			inBothVersions(t, func(t *testing.T, contentType string) {
				f := newFixture(Limits{Labels: 4, LabelBytes: 100})
				w := post(f, contentType, body(t, contentType, on("a", sample...), bad, on("b", sample...)))
				require.Equal(t, http.StatusBadRequest, w.Code)
				require.Contains(t, w.Body.String(), cause)
				require.Contains(t, w.Body.String(), `"bad"`)
				require.Equal(t, []string{"2", "0", "0"}, written(w))
				requireSame(t, map[string][]series.Sample{"a": sample, "b": sample}, read(t, f.store, "h"))
			})
		})
	}
}

func TestConflicts(t *testing.T) {
	f := newFixture(Limits{})
	w := post(f, typeV2, body(t, typeV2, on("a", series.Sample{T: now, F: 1}, series.Sample{T: now, F: 2})))
	require.Contains(t, w.Body.String(), "two different values")
	require.Equal(t, []string{"1", "0", "0"}, written(w))
	w = post(f, typeV2, body(t, typeV2, on("a", series.Sample{T: now, F: 3}, series.Sample{T: now, F: 3}, series.Sample{T: now + 1})))
	require.Equal(t, http.StatusBadRequest, w.Code)
	require.Contains(t, w.Body.String(), series.Conflict)
	require.Equal(t, []string{"1", "0", "0"}, written(w))
	require.Equal(t, []series.Sample{{T: now, F: 1}, {T: now + 1}}, read(t, f.store, "h")["a"])
}

func TestBadSymbols(t *testing.T) {
	samples := []writev2.Sample{{Timestamp: now}}
	w := post(newFixture(Limits{}), typeV2, marshal(t, &writev2.Request{
		Symbols: []string{"", model.MetricNameLabel, "a"},
		Timeseries: []writev2.TimeSeries{
			{LabelsRefs: []uint32{1, 9}, Samples: samples}, {LabelsRefs: []uint32{1, 2, 2}, Samples: samples},
			{LabelsRefs: []uint32{1, 2}, Samples: samples, Metadata: writev2.Metadata{HelpRef: 9}}, {LabelsRefs: []uint32{1, 2}, Samples: samples},
		},
	}))
	require.Equal(t, http.StatusBadRequest, w.Code)
	require.Equal(t, 3, strings.Count(w.Body.String(), "series {"), w.Body)
	require.Equal(t, []string{"1", "0", "0"}, written(w))
}

func TestWholeRequestsRefused(t *testing.T) {
	two := []sent{on("a", series.Sample{T: now}), on("b", series.Sample{T: now})}
	one, other := body(t, typeV1, two...), body(t, typeV2, two...)
	wide := sent{pairs: []string{model.MetricNameLabel, strings.Repeat("x", 900)}, samples: two[0].samples}
	for name, c := range map[string]struct {
		limits      Limits
		contentType string
		body        []byte
		headers     []string
		err         error
		status      int
	}{
		"JSON":                 {contentType: "application/json", body: one, status: 415},
		"unknown message":      {contentType: typeV1 + ";proto=v3", body: one, status: 415},
		"brotli":               {contentType: typeV1, body: one, headers: []string{"Content-Encoding", "br"}, status: 415},
		"2.0 labelled 1.0":     {contentType: typeV1, body: other, status: 400},
		"1.0 labelled 2.0":     {contentType: typeV2, body: one, status: 400},
		"not compressed":       {contentType: typeV1, body: []byte("plain text"), status: 400},
		"not protobuf":         {contentType: typeV1, body: snappy.Encode(nil, []byte{0x0a, 0x7f}), status: 400},
		"false length":         {contentType: typeV1, body: binary.AppendUvarint(nil, 100<<20), status: 400},
		"bomb":                 {contentType: typeV1, body: binary.AppendUvarint(nil, 1<<30), status: 413},
		"body":                 {limits: Limits{BodyBytes: 10}, contentType: typeV1, body: one, status: 413},
		"series":               {limits: Limits{Series: 1}, contentType: typeV2, body: other, status: 413},
		"samples":              {limits: Limits{Samples: 1}, contentType: typeV1, body: one, status: 413},
		"symbols multiplied":   {limits: Limits{DecodedBytes: 2000}, contentType: typeV2, body: body(t, typeV2, wide, wide, wide), status: 413},
		"store down":           {contentType: typeV1, body: one, err: errors.New("down"), status: 503},
		"a peer's bad request": {contentType: typeV1, body: one, err: wire.Errorf(wire.Invalid, "no"), status: 503},
		"over budget":          {contentType: typeV1, body: one, err: wire.Errorf(wire.OverBudget, "full"), status: 503},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(c.limits)
			f.err = c.err
			w := post(f, c.contentType, c.body, c.headers...)
			require.Equal(t, c.status, w.Code, w.Body)
			require.Equal(t, []string{"0", "0", "0"}, written(w))
			require.Empty(t, read(t, f.store, "h"))
		})
	}
}

func TestTooMuchInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		handler := Handler(func(context.Context, []series.Series) ([]series.Refusal, error) {
			<-release
			return nil, nil
		}, Limits{InFlightBytes: 1})
		request := body(t, typeV1, on("a", series.Sample{T: time.Now().UnixMilli()}))
		go post(handler, typeV1, request)
		synctest.Wait()
		require.Equal(t, http.StatusServiceUnavailable, post(handler, typeV1, request).Code)
		close(release)
		require.Equal(t, http.StatusNoContent, post(handler, typeV1, request).Code)
	})
}

func TestRequestsInFlightCountByTheirMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Version 2.0 sends the long value once, so this request of 10 KB takes 1 MB.
		all := on("a", series.Sample{T: time.Now().UnixMilli()})
		all.pairs = append(all.pairs, "long", strings.Repeat("v", 10_000))
		request := body(t, typeV2, slices.Repeat([]sent{all}, 100)...)
		release := make(chan struct{})
		handler := Handler(func(context.Context, []series.Series) ([]series.Refusal, error) {
			<-release
			return nil, nil
		}, Limits{InFlightBytes: 1_500_000})
		go post(handler, typeV2, request)
		synctest.Wait()
		time.AfterFunc(maxWait+time.Second, func() { close(release) })
		require.Equal(t, http.StatusServiceUnavailable, post(handler, typeV2, request).Code)
		require.Equal(t, http.StatusNoContent, post(handler, typeV2, request).Code, "it waits until the first has ended")
	})
}

func TestPackedBucketsCountByTheirMemory(t *testing.T) {
	h := prompb.Histogram{Count: &prompb.Histogram_CountInt{}, Timestamp: now, PositiveSpans: []prompb.BucketSpan{{Length: 1000}}, PositiveDeltas: make([]int64, 1000)}
	request := &prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{Labels: []prompb.Label{{Name: "__name__", Value: "h"}}, Histograms: []prompb.Histogram{h}}}}
	for limit, want := range map[int]int{24_000: http.StatusRequestEntityTooLarge, 26_000: http.StatusNoContent} {
		handler := Handler(func(context.Context, []series.Series) ([]series.Refusal, error) { return nil, nil }, Limits{DecodedBytes: limit})
		require.Equal(t, want, post(handler, typeV1, marshal(t, request)).Code, limit)
	}
}

func TestASharedHelpTextCountsForEachMetric(t *testing.T) {
	for metrics, want := range map[int]int{1: http.StatusNoContent, 100: http.StatusRequestEntityTooLarge} {
		symbols, request := writev2.NewSymbolTable(), &writev2.Request{}
		for i := range 100 {
			request.Timeseries = append(request.Timeseries, writev2.TimeSeries{
				LabelsRefs: symbols.SymbolizeLabels(labels.FromStrings(model.MetricNameLabel, fmt.Sprint("m", i%metrics), "i", fmt.Sprint(i)), nil),
				Samples:    []writev2.Sample{{Timestamp: now}},
				Metadata:   writev2.Metadata{HelpRef: symbols.Symbolize(strings.Repeat("h", 10_000))},
			})
		}
		request.Symbols = symbols.Symbols()
		handler := Handler(func(_ context.Context, all []series.Series) ([]series.Refusal, error) {
			require.Greater(t, series.Bytes(all[0]), 10_000, "batches are cut by that")
			return nil, nil
		}, Limits{DecodedBytes: 500_000})
		require.Equal(t, want, post(handler, typeV2, marshal(t, request)).Code, metrics)
	}
}

func TestEncodeRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		series := randomWrite(random, "h", now)
		encoded := Encode(series)
		got, err := Decode(encoded)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(series), fmt.Sprint(got))

		message, err := snappy.Decode(nil, encoded)
		require.NoError(t, err)
		var standard prompb.WriteRequest
		require.NoError(t, standard.Unmarshal(message))
		for i, s := range standard.Timeseries {
			require.Len(t, series[i].Samples, len(s.Samples)+len(s.Histograms))
		}
	}
}

// FuzzHandler checks what the handler promises its callback, whatever arrives.
func FuzzHandler(f *testing.F) {
	for _, contentType := range []string{typeV1, typeV2} {
		message, err := snappy.Decode(nil, body(f, contentType,
			on("a", series.Sample{T: now, F: 1}, series.Sample{T: now - 1, H: someHistogram(2)}), on("a", series.Sample{T: now})))
		require.NoError(f, err)
		f.Add(message, contentType == typeV2)
	}
	f.Fuzz(func(t *testing.T, message []byte, second bool) {
		handler := Handler(func(_ context.Context, all []series.Series) ([]series.Refusal, error) {
			for _, s := range all {
				require.True(t, s.Labels.IsValid(model.UTF8Validation) && s.Labels.Has(model.MetricNameLabel))
				require.IsIncreasing(t, series.Times(s.Samples))
			}
			_, err := Decode(Encode(all))
			require.NoError(t, err)
			return nil, nil
		}, Limits{})
		w := post(handler, map[bool]string{false: typeV1, true: typeV2}[second], snappy.Encode(nil, message))
		require.Contains(t, []int{204, 400, 413}, w.Code)
	})
}

// BenchmarkReceive takes one scrape of a host, beside what only decoding it with the generated types costs.
func BenchmarkReceive(b *testing.B) {
	all := make([]sent, 1500)
	for i := range all {
		all[i] = on(fmt.Sprint("http_request_duration_seconds_bucket_", i%50), series.Sample{T: now, F: float64(i)})
		all[i].pairs = append(all[i].pairs, "le", fmt.Sprint(i/50%10), "route", fmt.Sprint("/api/", i/500), "service", "checkout")
	}
	handler := Handler(func(context.Context, []series.Series) ([]series.Refusal, error) { return nil, nil }, Limits{})
	one, two := body(b, typeV1, all...), body(b, typeV2, all...)
	run := func(name string, f func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				f()
			}
		})
	}
	run("1.0", func() { post(handler, typeV1, one) })
	run("2.0", func() { post(handler, typeV2, two) })
	run("generated 1.0", func() {
		message, _ := snappy.Decode(nil, one)
		var request prompb.WriteRequest
		_ = request.Unmarshal(message)
		builder := labels.NewScratchBuilder(8)
		for _, s := range request.Timeseries {
			s.ToLabels(&builder, nil)
		}
	})
}
