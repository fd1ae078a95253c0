package node

import (
	"cmp"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStartingEngineHoldsQueries(t *testing.T) {
	const readsItsDisk = time.Minute
	for name, test := range map[string]struct {
		why                       error
		readyAfter, answeredAfter time.Duration
	}{
		"unless others can answer for it": {why: ErrCatchingUp, readyAfter: time.Hour},
		"until it is ready":               {readyAfter: 3 * time.Second, answeredAfter: 3 * time.Second},
		"but not for ever if cut off":     {readyAfter: time.Hour, answeredAfter: readyWait},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, mux := &Node{started: make(chan struct{})}, http.NewServeMux()
				get := func(path string) int {
					w := httptest.NewRecorder()
					n.whenStarted(mux).ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
					return w.Code
				}
				go n.endHold(t.Context())
				var ready atomic.Bool
				time.AfterFunc(readsItsDisk, func() {
					mux.HandleFunc("/api/v1/query", func(http.ResponseWriter, *http.Request) {})
					n.SetReady(func() error {
						if !ready.Load() {
							return cmp.Or(test.why, errors.New("no clock"))
						}
						return nil
					})
					time.AfterFunc(test.readyAfter, func() { ready.Store(true) })
				})
				began := time.Now()
				require.Equal(t, 503, get("/peer/v1/engine/answer"), "a peer has another holder to ask")
				require.Zero(t, time.Since(began))
				require.Equal(t, 200, get("/api/v1/query"))
				require.InDelta(t, readsItsDisk+test.answeredAfter, time.Since(began), float64(20*time.Millisecond))
			})
		})
	}
}
