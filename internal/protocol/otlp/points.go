package otlp

import (
	"math"

	"github.com/prometheus/common/model"
	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// point is a data point of any type.
type point interface {
	Timestamp() pcommon.Timestamp
	Attributes() pcommon.Map
}

func millis(p point) int64 { return int64(p.Timestamp() / 1e6) }

// hull returns the span of all points' times.
func hull(metrics pmetric.Metrics) pane.Span {
	span := pane.Span{From: math.MaxInt64, To: math.MinInt64}
	removePoints(metrics, func(_ pmetric.Metric, p point) bool {
		span = pane.Span{From: min(span.From, millis(p)), To: max(span.To, millis(p))}
		return false
	})
	return span
}

// removeInvalid takes out the points that would harm others. The translator leaves a metric at its first bad point.
// It also repeats target_info from a resource's oldest point to its newest: 12 million times, if one point has no time.
func removeInvalid(metrics pmetric.Metrics, accepted pane.Span) (refusals []Refusal) {
	check := checker{accepted: accepted, validNames: map[string]bool{}}
	removePoints(metrics, func(m pmetric.Metric, p point) bool {
		cause := check.fault(m, p)
		if cause == "" {
			return false
		}
		pairs := []labels.Label{{Name: model.MetricNameLabel, Value: m.Name()}}
		for name, v := range p.Attributes().All() {
			pairs = append(pairs, labels.Label{Name: name, Value: v.AsString()})
		}
		refusals = append(refusals, Refusal{Labels: pairs, Times: []int64{millis(p)}, Cause: cause})
		return true
	})
	return refusals
}

type checker struct {
	accepted   pane.Span
	namer      otlptranslator.LabelNamer
	validNames map[string]bool
}

// fault says what is wrong with a point, if anything.
func (c *checker) fault(m pmetric.Metric, p point) string {
	exponential, isExponential := p.(pmetric.ExponentialHistogramDataPoint)
	switch {
	case millis(p) < c.accepted.From:
		return "too old: check the sender's clock, and that timestamps are in nanoseconds"
	case millis(p) > c.accepted.To:
		return "too far in the future: check the sender's clock"
	case isDelta(m):
		return "it has delta temporality: export cumulative metrics, or use the collector's deltatocumulative processor"
	case isExponential && exponential.Scale() < histogram.ExponentialSchemaMin:
		return "invalid exponential histogram: its scale is below -4"
	}
	for name := range p.Attributes().All() {
		if c.validNames[name] {
			continue
		}
		_, err := c.namer.Build(name)
		if err != nil {
			return "it has an attribute whose name has no letter or digit"
		}
		c.validNames[name] = true
	}
	return ""
}

func isDelta(m pmetric.Metric) bool {
	const delta = pmetric.AggregationTemporalityDelta
	switch m.Type() {
	case pmetric.MetricTypeSum:
		return m.Sum().AggregationTemporality() == delta
	case pmetric.MetricTypeHistogram:
		return m.Histogram().AggregationTemporality() == delta
	case pmetric.MetricTypeExponentialHistogram:
		return m.ExponentialHistogram().AggregationTemporality() == delta
	default:
		return false
	}
}

func removePoints(metrics pmetric.Metrics, remove func(pmetric.Metric, point) bool) {
	for _, ofResource := range metrics.ResourceMetrics().All() {
		for _, ofScope := range ofResource.ScopeMetrics().All() {
			for _, m := range ofScope.Metrics().All() {
				removePointsOf(m, remove)
			}
		}
	}
}

func removePointsOf(m pmetric.Metric, remove func(pmetric.Metric, point) bool) {
	switch m.Type() {
	case pmetric.MetricTypeGauge:
		m.Gauge().DataPoints().RemoveIf(func(p pmetric.NumberDataPoint) bool { return remove(m, p) })
	case pmetric.MetricTypeSum:
		m.Sum().DataPoints().RemoveIf(func(p pmetric.NumberDataPoint) bool { return remove(m, p) })
	case pmetric.MetricTypeHistogram:
		m.Histogram().DataPoints().RemoveIf(func(p pmetric.HistogramDataPoint) bool { return remove(m, p) })
	case pmetric.MetricTypeExponentialHistogram:
		m.ExponentialHistogram().DataPoints().RemoveIf(func(p pmetric.ExponentialHistogramDataPoint) bool { return remove(m, p) })
	case pmetric.MetricTypeSummary:
		m.Summary().DataPoints().RemoveIf(func(p pmetric.SummaryDataPoint) bool { return remove(m, p) })
	case pmetric.MetricTypeEmpty:
	}
}
