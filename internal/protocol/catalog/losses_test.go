package catalog

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

type oneRing struct{ guardedStore }

func (oneRing) Rings() int                      { return 1 }
func (oneRing) CheckWhole(rawclient.WholeCheck) {}

func TestAReadThatBeganBeforeALossWasMendedIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		open := []plan.Loss{{State: plan.Open}}
		g := newLossGuard(oneRing{}, func() []plan.Loss { return nil }, func(context.Context, controlapi.CheckedRequest) (controlapi.CheckedReply, error) {
			return controlapi.CheckedReply{Open: open}, nil
		})
		require.True(t, g.consult(t.Context(), controlapi.CheckedRequest{}))
		slow := rawclient.Read{Began: time.Now()}
		require.ErrorContains(t, g.check(t.Context(), slow), "agents are sending them again")

		time.Sleep(time.Second)
		open = nil
		require.True(t, g.consult(t.Context(), controlapi.CheckedRequest{}))
		require.ErrorContains(t, g.check(t.Context(), slow), "when this read began")
		require.NoError(t, g.check(t.Context(), rawclient.Read{Began: time.Now()}))
	})
}
