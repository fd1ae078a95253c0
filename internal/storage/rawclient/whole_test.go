package rawclient

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// Aggregators take the lack of a marker as proof that an agent has not written.
func TestMarkersAreNotReadFromAStoreThatMayHaveLostWrites(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/x-streamed-protobuf; proto=prometheus.ChunkedReadResponse")
	}))
	defer server.Close()
	store, err := Dial(Config{URL: server.URL})
	require.NoError(t, err)
	var verdict error
	store.CheckWhole(func(context.Context, Read) error { return verdict })

	markers, err := store.Markers(t.Context(), "agent-0", 0)
	require.NoError(t, err)
	require.Empty(t, markers)

	verdict = errors.New("a loss is open")
	_, err = store.Markers(t.Context(), "agent-0", 0)
	require.ErrorContains(t, err, "a loss is open")
}
