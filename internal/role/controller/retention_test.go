package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

const day = 24 * time.Hour

func TestNoSummaryReachesPastTheRetention(t *testing.T) {
	serving(t, func(c *cluster) {
		slo := admin.PlanRequest{Queries: []plan.Query{{Name: "slo", Expr: "sum(increase(c[30d]))"}}}
		require.True(c, ask(c, admin.InstallMethod, slo).Fits, "the default covers a 30-day rule")
		time.Sleep(10 * time.Second)

		require.NoError(c, c.store.Admin().SetRetention(c.Context(), 15*day))
		for _, method := range []wire.Method[admin.PlanRequest, admin.Planned]{admin.CheckMethod, admin.InstallMethod} {
			refused := ask(c, method, slo)
			require.False(c, refused.Fits)
			require.Regexp(c, `reaches back 31d.*keeps 15d`, refused.Reason)
		}
		require.Equal(c, []string{"beyond_retention"}, problemCodes(c.status()))
	})
}
