package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestAgentsTakeTurnsOnlyWithOtherSamplesOfOneSeries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, sequence := newCluster(t), int64(0)
		request := func(agent string, at int64, series, samples uint64) controlapi.ReserveRequest {
			sequence++
			return controlapi.ReserveRequest{Agent: agent, Sequence: sequence, Span: pane.Span{From: at, To: at}, Series: []uint64{1, series<<controlapi.DigestBits | samples}}
		}
		reserve := func(r controlapi.ReserveRequest) bool { return ask(c, controlapi.Reserve, r) != 0 }
		first := request("a", 10, 7, 1)
		require.True(t, reserve(first))
		require.True(t, reserve(first), "a call may be repeated")
		require.False(t, reserve(request("b", 10, 7, 2)))
		require.True(t, reserve(request("b", 10, 8, 2)), "another series")
		require.True(t, reserve(request("b", 11, 7, 2)), "another time")
		require.True(t, reserve(request("b", 10, 7, 1)), "the same samples")

		sequence++
		require.True(t, reserve(controlapi.ReserveRequest{Agent: "a", Sequence: sequence}))
		require.False(t, reserve(first), "one that was delayed")
		require.True(t, reserve(request("b", 10, 7, 2)))
		require.False(t, reserve(request("a", 10, 7, 1)))
		time.Sleep(turnLife + time.Second)
		require.True(t, reserve(request("a", 10, 7, 1)), "the other has died")
	})
}

func TestAnOwnerThatCannotBeReachedIsToldThroughTheStore(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, _ func()) {
		raw.unsynced.Store(true)
		ask(c, controlapi.Enrol, claiming("first", "host=shared"))
		ask(c, controlapi.Enrol, claiming("second", "host=shared"))
		word, err := raw.Markers(c.Context(), rawclient.SharedWriter("first"), 0)
		require.NoError(c.T, err)
		require.Len(c.T, word, 1)
	})
}

func TestASecondClaimWaitsForAWriteThatASilentOwnerMayHaveBegun(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, _ func()) {
		raw.unsynced.Store(true)
		first := claiming("first", "host=shared")
		ask(c, controlapi.Enrol, first)
		c.net.paused.Store(first.URL, true)
		for _, agent := range []string{"second", "third"} {
			require.Equal(c.T, []plan.Source{"host=shared"}, ask(c, controlapi.Enrol, claiming(agent, plan.Source("host="+agent), "host=shared")).Contested)
		}
		time.Sleep(turnLife)
		require.Empty(c.T, ask(c, controlapi.Enrol, claiming("second", "host=shared")).Contested)
	})
}
