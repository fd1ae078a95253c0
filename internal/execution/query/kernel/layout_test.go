package kernel

import (
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/table"
)

// The kernels themselves are compared with the Prometheus engine in package query.

func TestLayoutsFollowTheSeries(t *testing.T) {
	run := NewRun(NewLayouts(1<<20), []int64{0}, 100)
	all := []labels.Labels{labels.FromStrings("k", "c"), labels.FromStrings("k", "b"), labels.FromStrings("k", "a")}
	sorted := func(series []labels.Labels) []int32 {
		return run.Rows(&table.Table{Series: run.Intern(series), Values: [][]float64{make([]float64, len(series))}}, true)
	}
	require.Equal(t, []int32{1, 0}, sorted(all[:2]))
	require.Equal(t, []int32{2, 1, 0}, sorted(all), "a slice that grew in place is another slice")
	require.Same(t, &all[0], &run.Intern(slices.Clone(all))[0])
	require.Equal(t, []int32{0, 1, 2}, sorted([]labels.Labels{all[2], all[1], all[0]}))
}
