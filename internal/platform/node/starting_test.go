package node

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

func TestAStartingEngineHoldsQueries(t *testing.T) {
	holdsQueries(t, wire.Engine, "/peer/v2/engine/answer")
}

func holdsQueries(t *testing.T, role wire.Role, peersPath string) {
	const readsItsDisk, findsItsCatalog = time.Minute, 3 * time.Second
	synctest.Test(t, func(t *testing.T) {
		n, mux := &Node{}, http.NewServeMux()
		n.held, n.endHold = context.WithCancel(t.Context())
		get := func(path string) int {
			w := httptest.NewRecorder()
			n.whenStarted(role, mux).ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
			return w.Code
		}
		time.AfterFunc(readsItsDisk, func() {
			mux.HandleFunc("/api/v1/query", func(http.ResponseWriter, *http.Request) {})
			n.SetReady(func() error { return errors.New("no catalog") })
			time.AfterFunc(findsItsCatalog, n.EndHold)
		})
		began := time.Now()
		require.Equal(t, 503, get(peersPath), "a peer retries, or has another node to ask")
		require.Zero(t, time.Since(began))
		require.Equal(t, 200, get("/api/v1/query"))
		require.Equal(t, readsItsDisk+findsItsCatalog, time.Since(began))
	})
}
