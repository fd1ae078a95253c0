package controlapi

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// replicas behave as their addresses say, and note the calls that they get.
type replicas struct {
	mu    sync.Mutex
	calls []string
}

func (r *replicas) RoundTrip(ctx context.Context, to wire.Peer, method string, _ []byte) ([]byte, error) {
	r.mu.Lock()
	r.calls = append(r.calls, to.URL+" "+method)
	r.mu.Unlock()
	switch to.URL {
	case "paused":
		<-ctx.Done()
		return nil, ctx.Err()
	case "dead":
		return nil, errors.New("connection refused")
	case "stale":
		return nil, wire.Errorf(wire.NotReady, "the catalog is old")
	case "foreign":
		return nil, wire.Errorf(wire.OtherStore, "another store")
	case "strict":
		return nil, wire.Errorf(wire.Invalid, "no")
	}
	if method == Planning+"x" {
		time.Sleep(20 * time.Second)
	}
	return []byte{0xa0}, nil
}

func TestClient(t *testing.T) {
	const ping = " controller/ping"
	for name, test := range map[string]struct {
		urls     []string
		method   string
		deadline time.Duration
		// calls are those of two requests in a row, and failure is the second's.
		calls   []string
		failure string
	}{
		"remembers who answered": {
			urls: []string{"paused", "dead", "up"}, calls: []string{"paused" + ping, "dead" + ping, "up" + ping, "up" + ping},
		},
		"moves on for an impatient caller": {
			urls: []string{"paused", "up"}, deadline: time.Millisecond, calls: []string{"paused" + ping, "up" + ping},
		},
		"leaves a controller of another cluster": {
			urls: []string{"foreign", "up"}, calls: []string{"foreign" + ping, "up" + ping, "up" + ping},
		},
		"takes a refusal as the answer": {
			urls: []string{"strict", "up"}, calls: []string{"strict" + ping, "strict" + ping}, failure: "no",
		},
		"gives the most useful failure": {
			urls: []string{"stale", "paused"}, calls: []string{"stale" + ping, "paused" + ping, "stale" + ping, "paused" + ping},
			failure: "the catalog is old",
		},
		"sends a slow call once, to a replica that is up": {
			urls: []string{"paused", "up", "other"}, method: Planning + "x",
			calls: []string{"paused" + ping, "up" + ping, "up " + Planning + "x", "up" + ping, "up " + Planning + "x"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := &replicas{}
				c := &Client{Transport: r, URLs: test.urls}
				method, deadline := Ping, time.Hour
				if test.method != "" {
					method.Name = test.method
				}
				if test.deadline != 0 {
					deadline = test.deadline
				}
				var err error
				for range 2 {
					ctx, cancel := context.WithTimeout(t.Context(), deadline)
					_, err = Ask(ctx, c, method, wire.Empty{})
					cancel()
					synctest.Wait()
				}
				require.Equal(t, test.calls, r.calls)
				if test.failure == "" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, test.failure)
				}
			})
		})
	}
}

func TestTheCallerLearnsThatItsControllersHaveAnotherStore(t *testing.T) {
	for _, urls := range [][]string{{"foreign"}, {"dead", "foreign"}, {"foreign", "dead"}} {
		_, err := Ask(t.Context(), &Client{Transport: &replicas{}, URLs: urls}, Ping, wire.Empty{})
		require.Equal(t, wire.OtherStore, wire.ErrorOf(err).Code, urls)
	}
}
