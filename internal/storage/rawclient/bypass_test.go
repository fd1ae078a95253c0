package rawclient

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// A proxy may give any answer to a path that it does not know, and a machine may come back with another configuration.
func TestWritesTakeThePrivatePathOnlyWhileTheStoreHasIt(t *testing.T) {
	for _, probed := range []int{http.StatusUnsupportedMediaType, http.StatusOK, http.StatusForbidden, http.StatusNotFound, http.StatusBadGateway} {
		var last atomic.Pointer[string]
		var removed atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if last.Store(&r.URL.Path); r.Header.Get("Content-Type") == "text/plain" {
				w.WriteHeader(probed)
			} else if removed.Load() && r.URL.Path != "/cortex/api/v1/push" {
				http.NotFound(w, r)
			}
		}))
		store, err := Dial(Config{URL: server.URL, WriteURL: server.URL + "/cortex/api/v1/push"})
		require.NoError(t, err)
		store.Bind(func(context.Context, bool) (string, error) { return "id", nil })
		to, err := parsePool("", server.URL+"/cortex/api/v1/push")
		require.NoError(t, err)
		pathTaken := func() string {
			resp, err := store.push(unguarded(t.Context()), to, nil)
			require.NoError(t, err)
			discard(resp)
			return *last.Load()
		}
		require.Equal(t, probed == http.StatusUnsupportedMediaType, pathTaken() == "/cortex/terrace/push", probed)
		removed.Store(true)
		require.Equal(t, "/cortex/api/v1/push", pathTaken())
		server.Close()
	}
}
