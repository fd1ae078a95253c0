package planner

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// This is the example of docs/api.md.
func TestASumOnATieIsThatOfSummingByHostFirst(t *testing.T) {
	one := func(host, i string, v float64) rawclient.Series {
		return rawclient.Series{Labels: labels.FromStrings("__name__", "x", "host", host, "i", i), Samples: []rawclient.Sample{{T: hour, F: v}}}
	}
	c, queries := newRig(t, []rawclient.Series{one("a", "1", 0.2), one("a", "2", 0.7), one("b", "1", 0.1)}, hour), exprs("sum(x)")
	queries[0].History = minute
	p := Plan(queries, laptop(), Measured{}, nil).Plan
	p.SetGeneration(1)
	engine := c.run(p)
	value := func(expr string, origin query.Origin) float64 {
		answer, err := engine.Query(t.Context(), query.Request{Query: expr, Start: hour, End: hour, MaxLag: time.Minute, Origin: origin})
		require.NoError(t, err)
		defer answer.Close()
		require.Zero(t, answer.RelativeError)
		return query.Plain(answer.Value).(promql.Vector)[0].F
	}
	require.Equal(t, 1.0, value("sum(x)", query.FromRaw))
	require.Equal(t, 0.9999999999999999, value("sum(x)", query.FromSummary))
	require.Equal(t, value("floor(sum(sum by (host) (x)))", query.FromRaw), value("floor(sum(x))", query.FromSummary))
}
