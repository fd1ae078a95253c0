package await

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSignalsCountAsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := NewSignal(), time.Now()
		s.Send()
		s.Send()
		require.True(t, SleepUnless(t.Context(), time.Hour, s))
		require.Zero(t, time.Since(began))
		require.True(t, SleepUnless(t.Context(), time.Hour, s))
		require.Equal(t, time.Hour, time.Since(began))
	})
}

func TestAContextEndsEachWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		g := NewGate(2)
		g.MustEnter()
		require.NoError(t, g.Enter(ctx))
		require.ErrorIs(t, g.Enter(ctx), context.DeadlineExceeded)
		require.False(t, Sleep(ctx, 0), "even when its time has come too")
		g.Leave()
		require.NoError(t, g.Enter(t.Context()))
	})
}
