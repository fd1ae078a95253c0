package rawclient_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestALabelsNameReachesTheStoreAsItIs(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("/api/v1/label/{name}/values", func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]any{"status": "success", "data": []string{model.UnescapeName(r.PathValue("name"), model.ValueEncodingEscaping)}})
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	store, err := rawclient.Dial(rawclient.Config{URL: server.URL})
	require.NoError(t, err)
	q, err := store.Querier(0, 1)
	require.NoError(t, err)
	for _, name := range []string{"host", "a_b", "http.route", "U__a_2e_b", "U__plain", "U__a.b"} {
		values, _, err := q.LabelValues(t.Context(), name, nil)
		require.NoError(t, err)
		require.Equal(t, []string{name}, values)
	}
}
