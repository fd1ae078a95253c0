package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestAPlanIsIndexedBeforeItServesAndForgottenAfter(t *testing.T) {
	e, active, staged := New(nil, nil, Limits{}, nil), newPlan(1), newPlan(2)
	e.Prepare([]*plan.Plan{active, staged})
	require.Len(t, e.indexes.byPlan, 2)
	prepared := e.indexes.of(staged)
	e.generationOf(active)
	require.Same(t, prepared, e.generationOf(staged).index)
	e.Prepare([]*plan.Plan{staged})
	require.Len(t, e.indexes.byPlan, 1)
	require.Same(t, prepared, e.indexes.of(staged))
}
