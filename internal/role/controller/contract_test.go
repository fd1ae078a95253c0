package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

func TestAQueryThatNeedsNoOtherSummaryBuildsNothing(t *testing.T) {
	serving(t, func(c *cluster) {
		more := summing("a", "b")
		more.IfChanged, more.Queries = true, append(more.Queries, plan.Query{Name: "twice", Expr: "2 * sum by (k) (a)"})
		require.EqualValues(c, 1, ask(c, admin.InstallMethod, more).Generation)
	})
}
