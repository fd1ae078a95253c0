package importer_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/importer"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/planning/teams"
)

func TestAnExportIsReadBackAsTheSameQueries(t *testing.T) {
	queries := []plan.Query{{Name: "plain: #1", Expr: "{a=\"$b\"}\n# c"}, {Name: "exact", Expr: "sum(a)", Error: new(0.0)}}
	for _, team := range (teams.Config{Seed: 1, Teams: 6, Queries: 40, OwnShare: 0.5}).Generate() {
		read, err := importer.Parse(team.Name, team.Dashboard())
		require.NoError(t, err)
		queries = append(queries, read.Queries...)
	}
	text := func(queries []plan.Query) string {
		queries = slices.Clone(queries)
		for i := range queries {
			queries[i].Origin = ""
		}
		encoded, err := json.MarshalIndent(queries, "", " ")
		require.NoError(t, err)
		return string(encoded)
	}
	for _, installed := range [][]plan.Query{queries, planner.FoldCopies(queries)} {
		var file bytes.Buffer
		require.NoError(t, importer.WriteQueryFile(&file, []importer.Section{{Queries: installed}}))
		read, err := importer.Parse("export", file.Bytes())
		require.NoError(t, err)
		require.Equal(t, text(installed), text(read.Queries))
	}
}
