// Package outcome compares the results of PromQL queries.
package outcome

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/stretchr/testify/require"
)

// Steps are the times of a query, in milliseconds. Step is 0 for an instant.
type Steps = struct{ Start, End, Step int64 }

// Outcome is a result in a form that compares well.
type Outcome struct {
	Points map[string]float64 // by series and time
	others map[string]string  // native histograms
	Order  []string
	Notes  []string
	Failed bool
}

// Of returns the outcome of an evaluation, whose value is one of package promql's.
func Of(value parser.Value, notes annotations.Annotations, err error) Outcome {
	if err != nil {
		return Outcome{Failed: true}
	}
	o := Outcome{Points: map[string]float64{}, others: map[string]string{}, Notes: slices.Sorted(maps.Keys(notes))}
	add := func(series labels.Labels, t int64, f float64, h *histogram.FloatHistogram) {
		if h == nil {
			o.Points[fmt.Sprint(series, t)] = f
		} else {
			o.others[fmt.Sprint(series, t)] = h.String()
		}
	}
	switch v := value.(type) {
	case promql.Scalar:
		o.Order = append(o.Order, labels.EmptyLabels().String())
		add(labels.EmptyLabels(), v.T, v.V, nil)
	case promql.Vector:
		for _, s := range v {
			o.Order = append(o.Order, s.Metric.String())
			add(s.Metric, s.T, s.F, s.H)
		}
	default:
		for _, s := range v.(promql.Matrix) {
			o.Order = append(o.Order, s.Metric.String())
			for _, p := range s.Floats {
				add(s.Metric, p.T, p.F, nil)
			}
			for _, p := range s.Histograms {
				add(s.Metric, p.T, 0, p.H)
			}
		}
	}
	return o
}

// RequireClose fails unless two outcomes have the same series and times, and values within a relative error.
func RequireClose(t *testing.T, want, got Outcome, relative float64, what string) {
	t.Helper()
	require.Equal(t, want.Failed, got.Failed, what)
	require.Equal(t, slices.Sorted(maps.Keys(want.Points)), slices.Sorted(maps.Keys(got.Points)), what)
	require.Equal(t, want.others, got.others, what)
	for key, w := range want.Points {
		g := got.Points[key]
		require.True(t, w == g || math.IsNaN(w) && math.IsNaN(g) || math.Abs(g-w) <= relative*math.Abs(w), "%s: %s is %v, want %v", what, key, g, w)
	}
}

// NewQuery returns an instant or a range query.
func NewQuery(ctx context.Context, engine *promql.Engine, over storage.Queryable, text string, s Steps) (promql.Query, error) {
	if s.Step == 0 {
		return engine.NewInstantQuery(ctx, over, nil, text, time.UnixMilli(s.Start))
	}
	return engine.NewRangeQuery(ctx, over, nil, text, time.UnixMilli(s.Start), time.UnixMilli(s.End), time.Duration(s.Step)*time.Millisecond)
}

// OfPrometheus returns the outcome of a query in the Prometheus engine alone.
func OfPrometheus(t *testing.T, engine *promql.Engine, over storage.Queryable, text string, s Steps) Outcome {
	q, err := NewQuery(t.Context(), engine, over, text, s)
	require.NoError(t, err)
	defer q.Close()
	result := q.Exec(t.Context())
	return Of(result.Value, result.Warnings, result.Err)
}
