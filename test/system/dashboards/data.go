package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql/parser"
)

const (
	scrapeInterval = 15 * time.Second
	// targets is how many instances have each selector's series.
	targets = 3
)

var (
	bucketBounds = []string{"0.01", "0.1", "1.0", "10.0", "+Inf"}
	counterName  = regexp.MustCompile(`_(total|count|sum|bucket)$`)
	constantName = regexp.MustCompile(`^up$|_(info|labels|owner)$|:relabel$`)
)

// series is one to write. A classic histogram's has no le, and stands for all its buckets.
type series struct {
	labels          labels.Labels
	counter, native bool
}

// metric is all that the expressions say of one metric.
type metric struct {
	names           map[string]bool
	selectors       [][]*labels.Matcher
	counter, native bool
}

// seriesFor makes up series that the selectors match, with every label that their expressions name.
func seriesFor(exprs []parser.Expr) (all []series) {
	metrics := map[string]*metric{}
	for _, expr := range exprs {
		parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
			if selector, ok := node.(*parser.VectorSelector); ok {
				name := example(selector.LabelMatchers, model.MetricNameLabel, "unnamed")
				if metrics[name] == nil {
					metrics[name] = &metric{names: map[string]bool{"instance": true}, counter: counterName.MatchString(name)}
				}
				metrics[name].learn(name, selector, path)
			}
			return nil
		})
	}
	seen := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(metrics)) {
		m := metrics[name]
		for _, matchers := range m.selectors {
			for target := range targets {
				b := labels.NewBuilder(labels.EmptyLabels())
				for label := range m.names {
					usual := fmt.Sprint("v", 1+target%2)
					if label == "instance" || label == "pod" {
						usual = fmt.Sprint("v", 1+target)
					}
					b.Set(label, example(matchers, label, usual))
				}
				if ls := b.Set(model.MetricNameLabel, name).Del(labels.BucketLabel).Labels(); !seen[ls.String()] {
					seen[ls.String()], all = true, append(all, series{ls, m.counter, m.native})
				}
			}
		}
	}
	return all
}

func (m *metric) learn(name string, selector *parser.VectorSelector, path []parser.Node) {
	m.selectors = append(m.selectors, selector.LabelMatchers)
	var names []string
	for _, matcher := range selector.LabelMatchers {
		names = append(names, matcher.Name)
	}
	for _, node := range path {
		switch n := node.(type) {
		case *parser.AggregateExpr:
			names = append(names, n.Grouping...)
		case *parser.BinaryExpr:
			if n.VectorMatching != nil {
				names = slices.Concat(names, n.VectorMatching.MatchingLabels, n.VectorMatching.Include)
			}
		case *parser.Call:
			m.counter = m.counter || slices.Contains([]string{"rate", "irate", "increase"}, n.Func.Name)
			m.native = m.native || strings.HasPrefix(n.Func.Name, "histogram_") && !strings.Contains(name, "_bucket") && !strings.Contains(name, ":")
		}
	}
	for _, name := range names {
		m.names[name] = true
	}
}

// example returns a value of a label that all its matchers accept, if it finds one. It prefers the usual one.
func example(matchers []*labels.Matcher, label, usual string) string {
	own := slices.DeleteFunc(slices.Clone(matchers), func(m *labels.Matcher) bool { return m.Name != label })
	tries := []string{usual}
	for _, m := range own {
		tries = append(tries, m.Value)
		if pattern, err := syntax.Parse(m.Value, syntax.Perl); err == nil {
			tries = append(tries, matching(pattern))
		}
	}
	for _, value := range append(tries, "other", "") {
		if !slices.ContainsFunc(own, func(m *labels.Matcher) bool { return !m.Matches(value) }) {
			return value
		}
	}
	return usual
}

// matching returns a string that a pattern matches.
func matching(pattern *syntax.Regexp) (text string) {
	switch pattern.Op {
	case syntax.OpLiteral:
		return string(pattern.Rune)
	case syntax.OpCharClass:
		return string(pattern.Rune[:min(len(pattern.Rune), 1)])
	case syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return "0"
	case syntax.OpRepeat:
		return strings.Repeat(matching(pattern.Sub[0]), pattern.Min)
	case syntax.OpAlternate, syntax.OpCapture, syntax.OpPlus:
		return matching(pattern.Sub[0])
	case syntax.OpConcat:
		for _, sub := range pattern.Sub {
			text += matching(sub)
		}
	default:
	}
	return text
}

// samples returns s with noisy values. Counters reset now and then.
func (s series) samples(start, end time.Time) []prompb.TimeSeries {
	name, rng := s.labels.Get(model.MetricNameLabel), rand.New(rand.NewPCG(s.labels.Hash(), 1))
	out := []prompb.TimeSeries{{Labels: prompb.FromLabels(s.labels, nil)}}
	if strings.Contains(name, "_bucket") {
		out = nil
		for _, bound := range bucketBounds {
			out = append(out, prompb.TimeSeries{Labels: prompb.FromLabels(labels.NewBuilder(s.labels).Set(labels.BucketLabel, bound).Labels(), nil)})
		}
	}
	counts := make([]float64, len(bucketBounds))
	for t := start.Add(time.Duration(rng.Int64N(int64(scrapeInterval)))); t.Before(end); t = t.Add(scrapeInterval) {
		if !s.counter && !s.native || rng.IntN(500) == 0 {
			clear(counts)
		}
		total := 0.0
		for i := range counts {
			counts[i] += float64(1 + rng.IntN(200))
			total += counts[i]
			if i >= len(out) || s.native {
				continue
			}
			if constantName.MatchString(name) {
				total = 1
			}
			out[i].Samples = append(out[i].Samples, prompb.Sample{Timestamp: t.UnixMilli(), Value: total})
		}
		if s.native {
			h := &histogram.FloatHistogram{Count: total, Sum: total / 3, PositiveSpans: []histogram.Span{{Offset: -3, Length: uint32(len(counts))}}, PositiveBuckets: slices.Clone(counts)}
			out[0].Histograms = append(out[0].Histograms, prompb.FromFloatHistogram(t.UnixMilli(), h))
		}
	}
	return out
}

// write sends each source's series to one agent.
func write(ctx context.Context, agents []string, all []series, start, end time.Time) error {
	for chunk := range slices.Chunk(all, 200) {
		requests := make([]prompb.WriteRequest, len(agents))
		for _, s := range chunk {
			source := s.labels.Get("host")
			if source == "" {
				source = s.labels.Get("instance")
			}
			r := &requests[xxhash.Sum64String(source)%uint64(len(agents))]
			r.Timeseries = append(r.Timeseries, s.samples(start, end)...)
		}
		for i := range requests {
			if err := send(ctx, agents[i], &requests[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// send retries as a sender does.
func send(ctx context.Context, url string, r *prompb.WriteRequest) error {
	data, err := r.Marshal()
	if err != nil {
		return err
	}
	for ; ; time.Sleep(200 * time.Millisecond) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(snappy.Encode(nil, data)))
		if err != nil {
			return err
		}
		request.Header.Set("Content-Type", "application/x-protobuf")
		request.Header.Set("Content-Encoding", "snappy")
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		text, _ := io.ReadAll(response.Body) // The status is the verdict.
		_ = response.Body.Close()
		switch code := response.StatusCode; {
		case code/100 == 2:
			return nil
		case code != http.StatusServiceUnavailable && code != http.StatusTooManyRequests:
			return fmt.Errorf("writing to %s: HTTP %d: %s", url, code, text)
		}
	}
}
