package histograms

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// answer has each number of a result under a name: a float, or the count, the sum or a bucket of a histogram.
type answer struct {
	numbers map[string]float64
	notices []string
	source  string
}

func (a *answer) add(series string, t int64, part string, v float64) {
	a.numbers[fmt.Sprintf("%s at %d: %s", series, t, part)] = v
}

func bucketName(lower, upper float64) string {
	return fmt.Sprintf("bucket from %g to %g", lower, upper)
}

var engine = dialect.NewPlainEngine(promql.EngineOpts{})

// A Prometheus server compacts a histogram that it scrapes, and takes one from Remote Write as it was sent.
func scraped(h *histogram.FloatHistogram) *histogram.FloatHistogram { return h.Compact(0) }
func asSent(h *histogram.FloatHistogram) *histogram.FloatHistogram  { return h }

// promised is the manual's rule. Empty buckets count for nothing, but a side with no others keeps one beside a zero bucket that is in use.
func promised(h *histogram.FloatHistogram) *histogram.FloatHistogram {
	matter := h.ZeroCount != 0 && h.ZeroThreshold > 0
	positive, negative := matter && len(h.PositiveBuckets) > 0, matter && len(h.NegativeBuckets) > 0
	h.Compact(0)
	far := int32(math.Ldexp(1024, int(h.Schema))) + 2
	if positive && len(h.PositiveBuckets) == 0 {
		h.PositiveSpans, h.PositiveBuckets = []histogram.Span{{Offset: far, Length: 1}}, []float64{0}
	}
	if negative && len(h.NegativeBuckets) == 0 {
		h.NegativeSpans, h.NegativeBuckets = []histogram.Span{{Offset: far, Length: 1}}, []float64{0}
	}
	return h
}

// stored returns series as a Prometheus server takes them in: no finer than schema 8, and without the senders' hints about resets.
func stored(ctx context.Context, sent []prompb.TimeSeries, take func(*histogram.FloatHistogram) *histogram.FloatHistogram) (storage.Queryable, error) {
	var all []series.Series
	for _, s := range sent {
		batch := series.Series{Labels: s.ToLabels(new(labels.ScratchBuilder), nil)}
		for _, p := range s.Samples {
			batch.Samples = append(batch.Samples, series.Sample{T: p.Timestamp, F: p.Value})
		}
		for _, p := range s.Histograms {
			h := p.ToFloatHistogram().Copy()
			if h.Schema > histogram.ExponentialSchemaMax {
				if err := h.ReduceResolution(histogram.ExponentialSchemaMax); err != nil {
					return nil, err
				}
			}
			if h.CounterResetHint != histogram.GaugeType {
				h.CounterResetHint = histogram.UnknownCounterReset
			}
			batch.Samples = append(batch.Samples, series.Sample{T: p.Timestamp, H: take(h)})
		}
		slices.SortFunc(batch.Samples, func(a, b series.Sample) int { return int(a.T - b.T) })
		all = append(all, batch)
	}
	store := memstore.New()
	_, err := store.Write(ctx, all)
	return store, err
}

func exact(ctx context.Context, store storage.Queryable, expr string, start, end int64) (*answer, error) {
	q, err := engine.NewRangeQuery(ctx, store, nil, expr, time.UnixMilli(start), time.UnixMilli(end), step*time.Millisecond)
	if err != nil {
		return nil, err
	}
	defer q.Close()
	result := q.Exec(ctx)
	matrix, err := result.Matrix()
	warnings, infos := result.Warnings.AsStrings(expr, 0, 0)
	a := &answer{numbers: map[string]float64{}, notices: append(warnings, infos...)}
	for _, s := range matrix {
		name := s.Metric.String()
		for _, p := range s.Floats {
			a.add(name, p.T, "float", p.F)
		}
		for _, p := range s.Histograms {
			a.add(name, p.T, "count", p.H.Count)
			a.add(name, p.T, "sum", p.H.Sum)
			for it := p.H.AllBucketIterator(); it.Next(); {
				if b := it.At(); b.Count != 0 {
					a.add(name, p.T, bucketName(b.Lower, b.Upper), b.Count)
				}
			}
		}
	}
	return a, err
}

func ask(base, expr, source string, start, end int64) (*answer, error) {
	body, err := cluster.Get(base + "/api/v1/query_range?" + url.Values{
		"query": {expr}, "source": {source}, "start": {fmt.Sprint(start / 1000)}, "end": {fmt.Sprint(end / 1000)}, "step": {fmt.Sprint(step / 1000)},
	}.Encode())
	var response struct {
		Data            struct{ Result model.Matrix }
		Warnings, Infos []string
		Terrace         struct{ Source string }
	}
	if err == nil {
		err = json.Unmarshal(body, &response)
	}
	a := &answer{numbers: map[string]float64{}, notices: append(response.Warnings, response.Infos...), source: response.Terrace.Source}
	for _, s := range response.Data.Result {
		builder := labels.NewBuilder(labels.EmptyLabels())
		for name, value := range s.Metric {
			builder.Set(string(name), string(value))
		}
		name := builder.Labels().String()
		for _, p := range s.Values {
			a.add(name, int64(p.Timestamp), "float", float64(p.Value))
		}
		for _, p := range s.Histograms {
			a.add(name, int64(p.Timestamp), "count", float64(p.Histogram.Count))
			a.add(name, int64(p.Timestamp), "sum", float64(p.Histogram.Sum))
			for _, b := range p.Histogram.Buckets {
				a.add(name, int64(p.Timestamp), bucketName(float64(b.Lower), float64(b.Upper)), float64(b.Count))
			}
		}
	}
	return a, err
}

// nearest returns what is nearest to a, among the answers whose floats lie between those of two others. One that is absent counts as 0.
func (a *answer) nearest(one, other *answer) *answer {
	out := &answer{numbers: map[string]float64{}, notices: one.notices}
	maps.Copy(out.numbers, other.numbers)
	maps.Copy(out.numbers, one.numbers)
	for name := range out.numbers {
		x, inOne := one.numbers[name]
		y, inOther := other.numbers[name]
		if v, ok := a.numbers[name]; ok && min(x, y) <= v && v <= max(x, y) {
			out.numbers[name] = v
		} else if !ok && inOne != inOther {
			delete(out.numbers, name)
		}
	}
	return out
}

// told are the notices that every path must give exactly when Prometheus does.
var told = []string{"mismatched custom buckets", "mix of histograms and floats", "mix of histograms with exponential and custom", "is not a counter", "is not a gauge"}

// differs returns the first difference. The terms of all sums are under 1,000, which sets what rounding may leave of a zero.
func (a *answer) differs(exact *answer) error {
	all := maps.Clone(exact.numbers)
	maps.Copy(all, a.numbers)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		got, present := a.numbers[name]
		want, wanted := exact.numbers[name]
		slack := 1e-9 * math.Abs(want)
		if !strings.HasSuffix(name, "float") || math.Abs(want) > 1e-20 || want == 0 {
			slack += 1e-12
		}
		same := got == want || math.IsNaN(got) && math.IsNaN(want) || math.Abs(got-want) <= slack && !math.IsInf(want, 0)
		if !same || present != wanted && !strings.Contains(name, "bucket") {
			return fmt.Errorf("%s is %v (present: %t), and exactly %v (present: %t)", name, got, present, want, wanted)
		}
	}
	for _, text := range told {
		has := func(notice string) bool { return strings.Contains(notice, text) }
		if slices.ContainsFunc(a.notices, has) != slices.ContainsFunc(exact.notices, has) {
			return fmt.Errorf("the notices are %.300q, and exactly %.300q", a.notices, exact.notices)
		}
	}
	return nil
}
