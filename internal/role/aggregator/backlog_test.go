package aggregator

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackgroundCallsYieldButNeverStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b backlog
		var entered atomic.Int64
		ctx, cancel := context.WithCancel(t.Context())
		done := b.hurry()
		for range 100 {
			go func() {
				if b.enter(ctx, time.Now()) == nil {
					entered.Add(1)
				}
			}()
		}
		admitted := func() int { synctest.Wait(); return int(entered.Load()) }
		require.Equal(t, busyAtOnce, admitted())
		b.leave()
		require.Equal(t, busyAtOnce+1, admitted())
		done()
		require.Equal(t, idleAtOnce+1, admitted())

		cancel()
		synctest.Wait()
		for range idleAtOnce {
			b.leave()
		}
		require.Zero(t, b.running, "callers that gave up hold no turn")
	})
}
