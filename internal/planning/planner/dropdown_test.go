package planner

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/importer"
)

func TestADropDownGivesWayToPanels(t *testing.T) {
	file, err := importer.Parse("file", []byte(`queries:
  - {name: panel, expr: 'sum(rate(c[5m]))'}
  - {name: ids, expr: 'label_values(c{job=~"$job"}, id)'}`))
	require.NoError(t, err)
	for ids, served := range map[float64]Served{500: FromSummary, 5e8: FromRaw} {
		r := Plan(file.Queries, laptop(), measure(file.Queries, laptop(), func(s *plan.Summary) (float64, float64) {
			if s.Keeps("id") {
				return ids, ids / 3
			}
			return 1, 1
		}), nil)
		requireSound(t, r, laptop(), nil)
		text, err := json.Marshal(r)
		require.NoError(t, err)
		var rows struct {
			Queries   []QueryReport `json:"queries"`
			DropDowns []QueryReport `json:"drop_downs"`
		}
		require.NoError(t, json.Unmarshal(text, &rows))
		require.Len(t, rows.Queries, 1)
		require.Equal(t, FromSummary, rows.Queries[0].Served)
		require.Equal(t, served, rows.DropDowns[0].Served)
	}
}
