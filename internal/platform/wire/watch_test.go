package wire

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// slowPeer takes a minute over each call, and answers nothing while it is silent.
type slowPeer struct {
	silent atomic.Bool
	pings  atomic.Int64
}

func (p *slowPeer) RoundTrip(ctx context.Context, _ Peer, method string, request []byte) ([]byte, error) {
	took := time.Minute
	if method == Ping.Name {
		p.pings.Add(1)
		took = 0
	}
	if p.silent.Load() {
		took = time.Hour
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(took):
		return request, nil
	}
}

func TestASlowPeerIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reply, err := echo.Call(t.Context(), NewWatcher(new(slowPeer)), Peer{ID: "a"}, "hello")
		require.NoError(t, err)
		require.Equal(t, "hello", reply)
	})
}

func TestASilentPeerIsDownUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := new(slowPeer)
		watcher := NewWatcher(peer)
		call := func() (time.Duration, error) {
			began := time.Now()
			_, err := echo.Call(t.Context(), watcher, Peer{ID: "a"}, "")
			return time.Since(began), err
		}
		peer.silent.Store(true)
		took, err := call()
		require.ErrorContains(t, err, "does not answer")
		require.Equal(t, pingEvery+pingTimeout, took)

		for range 100 {
			took, err = call()
			require.True(t, Is(err, Unavailable))
			require.Zero(t, took)
		}
		time.Sleep(2 * pingTimeout)
		require.EqualValues(t, 2, peer.pings.Load(), "the failed calls share one ping")

		peer.silent.Store(false)
		_, err = call()
		require.Error(t, err)
		synctest.Wait()
		_, err = call()
		require.NoError(t, err)
	})
}

func TestACallerThatGivesUpDoesNotMarkItsPeerDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := new(slowPeer)
		watcher := NewWatcher(peer)
		peer.silent.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), pingEvery+pingTimeout/2)
		defer cancel()
		_, err := echo.Call(ctx, watcher, Peer{ID: "a"}, "")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		synctest.Wait()
		peer.silent.Store(false)
		_, err = echo.Call(t.Context(), watcher, Peer{ID: "a"}, "")
		require.NoError(t, err)
	})
}

func TestCallsToOnePeerShareTheirPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := new(slowPeer)
		peer.silent.Store(true)
		watcher := NewWatcher(peer)
		var calls sync.WaitGroup
		for range 20 {
			calls.Go(func() { _, _ = echo.Call(t.Context(), watcher, Peer{ID: "a"}, "") })
		}
		calls.Wait()
		require.EqualValues(t, 1, peer.pings.Load())
	})
}

func TestPeersThatAllFallSilentGetLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peers = 161
		peer := new(slowPeer)
		peer.silent.Store(true)
		watcher, began := NewWatcher(peer), time.Now()
		var calls sync.WaitGroup
		for i := range peers {
			calls.Go(func() {
				_, err := echo.Call(t.Context(), watcher, Peer{ID: strconv.Itoa(i)}, "")
				assert.ErrorContains(t, err, "does not answer")
				assert.Equal(t, pingEvery+pingTimeout+(peers-1)*pingGrace, time.Since(began))
			})
		}
		calls.Wait()
	})
}
