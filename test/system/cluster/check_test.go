package cluster

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

func TestACheckOfManyQueriesFitsAScreen(t *testing.T) {
	t.Parallel()
	var exprs []string
	for i := range 50 {
		exprs = append(exprs, fmt.Sprintf("sum(metric_%d)", i), fmt.Sprint("metric_", i))
	}
	check := func(flags ...string) string {
		out, err := rig.Command(t.Context(), Binary(t, "terrace"), append([]string{"plan", "check", QueryFile(t, exprs...)}, flags...)...)
		require.NoError(t, err)
		require.True(t, strings.HasSuffix(string(out), "Queries: 50 from summaries, 0 mixed, 50 raw.\n"), "%s", out)
		return string(out)
	}
	brief := check()
	require.Less(t, strings.Count(brief, "\n"), 40)
	require.Contains(t, brief, "raw, because it does not aggregate")
	require.Contains(t, brief, "and 30 more")
	require.Contains(t, check("--all"), "sum(metric_49)")
}
