package controlapi

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// replicas behave as their addresses say, and note the calls that they get.
type replicas struct {
	mu    sync.Mutex
	calls []string
	// backlog is how long the first call that a starved replica finishes takes. Later ones reuse its connection.
	backlog time.Duration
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
	case "busy":
		return nil, wire.Errorf(wire.Busy, "too many")
	case "starved":
		if !await.Sleep(ctx, r.backlog) {
			return nil, ctx.Err()
		}
		r.backlog = 0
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
		"leaves a busy replica, but not in the same call": {
			urls: []string{"busy", "up"}, calls: []string{"busy" + ping, "up" + ping},
		},
		"stays away for a while from a busy controller": {
			urls: []string{"busy", "up"}, deadline: time.Nanosecond, calls: []string{"busy" + ping}, failure: "too many",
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

func TestAgentsAskASilentControllerSeldomAndOnceAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const agents = 100
		r := &replicas{}
		var running sync.WaitGroup
		for i := range agents {
			running.Go(func() {
				c := &Client{Transport: r, URLs: []string{"paused", "paused", "paused"}}
				for end := time.Now().Add(2 * time.Minute); time.Now().Before(end); {
					ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
					_, err := Ask(ctx, c, Enrol, EnrolRequest{Agent: strconv.Itoa(i)})
					cancel()
					assert.True(t, wire.Is(err, wire.Unavailable))
				}
			})
		}
		time.Sleep(time.Minute)
		r.mu.Lock()
		r.calls = nil
		r.mu.Unlock()
		running.Wait()
		r.mu.Lock()
		calls := len(r.calls)
		r.mu.Unlock()
		require.InDelta(t, 2.5, float64(calls)/agents, 1, "calls in the second minute; with no pauses there would be 30")
		time.Sleep(5 * time.Minute) // The last calls outlast their callers.
	})
}

func TestAnAgentWhoseCallTimesOutKeepsItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &replicas{backlog: 18 * time.Second}
		c := &Client{Transport: r, URLs: []string{"starved"}}
		for began := time.Now(); ; {
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			_, err := Ask(ctx, c, Enrol, EnrolRequest{})
			if cancel(); err == nil {
				require.Equal(t, 18*time.Second, time.Since(began))
				break
			}
			require.Less(t, time.Since(began), time.Minute, "it never gets in")
		}
		require.Len(t, r.calls, 2, "the first call, and one repeat for a current reply")
	})
}
