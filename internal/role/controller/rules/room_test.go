package rules

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

func TestNewSourcesMustFitEveryNodeThatKeepsThem(t *testing.T) {
	w := newWorld(t)
	w.do(func(c *Change) {
		require.NoError(t, c.Register(aggregator("", 0)))
		require.NoError(t, c.Register(aggregator("far", 0)))
		require.NoError(t, c.Register(plan.Node{ID: "engine", Tier: plan.Engine, URL: "http://engine", Budget: 1 << 30}))
	})
	w.claim("a", 1, "host=a", "host=b")
	forTwo, next := 3*2*sourceSize("host=a"), []plan.Source{"host=c"}
	small := func(id string) Reports { return Reports{id: {Process: memory.Figure{Ceiling: forTwo}}} }
	require.ErrorContains(t, w.CheckRoom("a", next, forTwo, nil), "the controllers")
	require.ErrorContains(t, w.CheckRoom("a", next, 0, small("engine")), "engine")
	require.ErrorContains(t, w.CheckRoom("a", next, 0, small(aggregator("", 0).ID)), aggregator("", 0).ID)
	require.NoError(t, w.CheckRoom("a", next, forTwo/2*3, nil))
	require.NoError(t, w.CheckRoom("b", []plan.Source{"host=a"}, 1, small("engine")), "a known source is never refused")
}
