package rawclient

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErrorsDoNotRepeatSecrets(t *testing.T) {
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.Error(w, fmt.Sprintf("user=%s: too busy for %q", r.Header.Get("X-Scope-OrgID"), r.Header.Get("Authorization")), http.StatusForbidden)
	}))
	defer store.Close()
	file := filepath.Join(t.TempDir(), "http.yaml")
	require.NoError(t, os.WriteFile(file, []byte("authorization: {credentials: hunter2}"), 0o600))
	for want, cfg := range map[string]Config{
		`user=<secret>: too busy for "Bearer <secret>"`: {URL: store.URL, Tenant: "team-7", HTTPConfig: file},
		`user=<secret>: too busy for "Basic <secret>"`:  {URL: strings.Replace(store.URL, "//", "//me:hunter2@", 1), Tenant: "o"},
	} {
		remote, err := Dial(cfg)
		require.NoError(t, err)
		_, err = remote.Markers(t.Context(), "a", 0)
		require.ErrorContains(t, err, want)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func TestAGatewayThatRepeatsTheRequestLeaksNothing(t *testing.T) {
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, password, _ := r.BasicAuth()
		http.Error(w, fmt.Sprintln("refused", r.RequestURI, r.URL.Query(), r.Header, password), http.StatusForbidden)
	}))
	defer store.Close()
	file := filepath.Join(t.TempDir(), "http.yaml")
	require.NoError(t, os.WriteFile(file, []byte("basic_auth: {username: me, password: hunter2}\nhttp_headers: {X-Key: {secrets: [hunter3]}}"), 0o600))
	remote, err := Dial(Config{URL: store.URL + "?token=hunter%2B4", HTTPConfig: file})
	require.NoError(t, err)
	_, err = remote.Markers(t.Context(), "a", 0)
	require.ErrorContains(t, err, "application/x-protobuf")
	require.NotContains(t, err.Error(), "hunter")
}
