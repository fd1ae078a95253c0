package controller

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/role/controller/store"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/xfail"
)

// datedStore has a clock of its own, which can be read unless it is down.
type datedStore struct {
	rawclient.Store
	skew time.Duration
	down bool
	read atomic.Int64
}

func (s *datedStore) CommonTime(context.Context, string) (time.Time, error) {
	if s.read.Add(1); s.down {
		return time.Time{}, errRawDown
	}
	return time.Now().Add(s.skew), nil
}

func TestTheRawStoresClockBoundsAJumpOfTheReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const far = 2 * time.Hour
		store := new(datedStore)
		c := &controller{raw: store}
		c.peers.Store(&peers{at: time.Now(), skew: far.Milliseconds()})
		for _, step := range []struct {
			what                  string
			replicas, store, want time.Duration
			down                  bool
		}{
			{what: "a start with a wrong clock", replicas: far},
			{what: "it is set right"},
			{what: "a jump", replicas: far},
			{what: "a jump with no store", replicas: far, down: true},
			{what: "a jump with a slow store", replicas: far, store: -far},
			{what: "the store alone is ahead", store: far},
			{what: "a small step", replicas: 5 * time.Minute, want: 5 * time.Minute},
			{what: "all agree", replicas: far, store: far, want: far},
		} {
			time.Sleep(2 * time.Second)
			store.skew, store.down = step.store, step.down
			heard := &peers{at: time.Now(), skew: step.replicas.Milliseconds()}
			c.bound(t.Context(), heard)
			c.peers.Store(heard)
			require.Equal(t, step.want, time.Until(time.UnixMilli(c.now())), step.what)
		}
		require.EqualValues(t, 6, store.read.Load(), "only the start and the jumps cost a call")
	})
}

func TestPositionsComeBackAfterAllClocksWereFarAhead(t *testing.T) {
	xfail.Always(t, "a position that was issued while a lone controller and most of its ring were far ahead keeps new hosts out until that time")
	state := rules.NewState()
	for _, now := range []time.Time{time.Now().Add(2 * time.Hour), time.Now()} {
		writes, err := state.Propose(now.UnixMilli(), (*rules.Change).Advance)
		require.NoError(t, err)
		require.NoError(t, state.Apply(store.Update{Revision: state.Revision() + 1, Writes: writes}))
	}
	require.Less(t, int64(state.Position()), time.Now().Add(10*time.Minute).UnixMilli(), "Cortex refuses a marker from further ahead")
}
