package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestATargetSurvivesTheEndOfTheRange(t *testing.T) {
	p := newPlan(1)
	p.Queries = []plan.Query{{Expr: stableTop, Error: new(0.0)}}
	b, err := New(nil, nil, Limits{}, nil).generationOf(p).bind(stableTop, eval.Steps{Start: 600_000, End: 3_600_000, Step: 15_000}, now)
	require.NoError(t, err)
	require.NotEmpty(t, b.Leaves)
	require.Zero(t, b.Target)
}
