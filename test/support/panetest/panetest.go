// Package panetest reads the panes that an evaluation has given, as an engine would.
package panetest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/columns"
)

// Values returns each series' value in the one pane of a result.
func Values(t *testing.T, panes *columns.Store, s *plan.Summary, result pull.Result) map[string]float64 {
	t.Helper()
	require.Nil(t, result.Err, s.Input)
	require.NoError(t, panes.Put(s, [][]*summary.Block{result.Blocks}))
	read, err := panes.Read(plan.Read{Summary: s, Grouping: s.Grouping}, result.Blocks[0].Times)
	require.NoError(t, err)
	values := map[string]float64{}
	for i, v := range read.Values[0] {
		if !table.IsAbsent(v) {
			values[read.Series[i].String()] = v
		}
	}
	return values
}
