package teams_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/planning/importer"
	"github.com/pellucid-freight/terrace/internal/planning/teams"
)

func TestTeamsFollowFromTheSeedAndCanBeRead(t *testing.T) {
	config := teams.Config{Seed: 1, Teams: 5, Queries: 40, OwnShare: 0.5}
	all := config.Generate()
	config.Teams = 3
	require.Equal(t, all[:3], config.Generate())
	config.Seed = 2
	require.NotEqual(t, all[:3], config.Generate())
	for _, team := range all {
		read, err := importer.Parse(team.Name, team.Dashboard())
		require.NoError(t, err)
		require.Len(t, read.Queries, config.Queries)
		for _, q := range read.Queries {
			require.Empty(t, q.Skipped+q.Unplanned, q.Expr)
		}
	}
}
