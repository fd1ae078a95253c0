package query

import (
	"context"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// fixedView stands for a partition on another engine, whose reads cost this one nothing until they return.
type fixedView struct {
	View
	table *table.Table
}

func (v fixedView) Read(context.Context, plan.Read, []int64) (*table.Table, error) {
	return v.table, nil
}

func TestJoiningPartitionsIsCharged(t *testing.T) {
	const partitions, series = 8, 1000
	s := &plan.Summary{Kind: plan.Sum, Grid: pane.Grid{1}, SplitBy: "service", Grouping: plan.Grouping{Labels: []string{"route", "service"}}}
	times := s.Grid.Times(pane.Span{From: 1, To: 100})
	p := &partitioned{summaries: slices.Repeat([]*plan.Summary{s}, partitions)}
	for n := range partitions {
		part := &table.Table{Times: times, Values: slices.Repeat([][]float64{make([]float64, series)}, len(times))}
		for i := range series {
			part.Series = append(part.Series, labels.FromStrings("route", strconv.Itoa(n*series+i)))
		}
		p.views = append(p.views, fixedView{table: part})
	}
	tables := int64(partitions * series * 8 * len(times))

	for name, grouping := range map[string]plan.Grouping{"side by side": s.Grouping, "merged": {Labels: []string{"route"}}} {
		// Twice the tables is room for them, and not for joining them too.
		for ceiling, want := range map[int64]error{2 * tables: memory.ErrShort, 12 * tables: nil} {
			hold := memory.New(ceiling).Open(memory.Query, func(error) {})
			_, err := p.Read(memory.With(t.Context(), hold), plan.Read{Summary: s, Grouping: grouping}, times)
			require.ErrorIs(t, err, want, name)
			require.Zero(t, hold.Bytes(), name)
		}
	}
}
