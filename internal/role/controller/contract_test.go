package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/xfail"
)

func TestAQueryThatNeedsNoOtherSummaryBuildsNothing(t *testing.T) {
	xfail.Always(t, "other queries make a new generation even if they need the same summaries")
	serving(t, func(c *cluster) {
		more := summing("a", "b")
		more.IfChanged, more.Queries = true, append(more.Queries, plan.Query{Name: "twice", Expr: "2 * sum by (k) (a)"})
		require.EqualValues(c, 1, ask(c, admin.InstallMethod, more).Generation)
	})
}
