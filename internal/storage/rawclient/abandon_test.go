package rawclient

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestAnAgentLearnsOfAnAbandonInWhicheverRingItWrites(t *testing.T) {
	stores, now := []*standard{newStandard(t), newStandard(t)}, plan.Position(time.Now().UnixMilli())
	controller, agent, claimed := stampedStore(t, stores...), bound(dialStandard(t, stores...), "ours"), now-1000
	agent.Consult(func(ctx context.Context, has func(context.Context, plan.Position) (bool, error)) error {
		_, err := has(ctx, claimed)
		return err
	})
	writeLater := func(ring int) error {
		one := agent.stores()[ring]
		one.guard.abandonSought.Add(-abandonEvery.Milliseconds())
		return writeAged(t, one, 0, nil)
	}
	require.NoError(t, writeLater(0))
	require.NoError(t, writeLater(1))
	require.NoError(t, controller.MarkAbandoned(t.Context(), now))
	require.ErrorIs(t, writeLater(0), ErrAbandoned)
	require.ErrorIs(t, writeLater(1), ErrAbandoned)
	claimed = now
	require.NoError(t, writeLater(0))
}
