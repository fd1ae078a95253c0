package eval

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query/render"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

func TestRestampMovesEveryFormOfAVectorAndLeavesTheOriginal(t *testing.T) {
	series := labels.FromStrings("service", "a")
	one := &table.Table{Times: []int64{15_000}, Series: []labels.Labels{series}, Values: [][]float64{{0.5}}}
	chunk, _ := render.NewChunk(one, []int32{0}, 0, 1, 0)
	at := func(t int64) promql.Vector { return promql.Vector{{Metric: series, T: t, F: 0.5}} }
	for _, value := range []parser.Value{at(15_000), &Columns{Table: one, Rows: []int32{0}, Instant: true}, render.Join([]*render.Chunk{chunk}, true)} {
		require.Equal(t, at(22_250), Plain(Restamp(value, 22_250)))
		require.Equal(t, at(15_000), Plain(value))
	}
	subquery := &Columns{Table: one, Rows: []int32{0}}
	require.Same(t, subquery, Restamp(subquery, 22_250))
}
