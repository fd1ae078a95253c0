package console

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func get(t *testing.T, path string, header http.Header) *httptest.ResponseRecorder {
	t.Helper()
	mux, reply := http.NewServeMux(), httptest.NewRecorder()
	Register(mux)
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil)
	request.Header = header
	mux.ServeHTTP(reply, request)
	return reply
}

func TestPageHasAFreshNonceAndOnlyRelativeLinks(t *testing.T) {
	first, second := get(t, "/", nil), get(t, "/", nil)
	policy := first.Header().Get("Content-Security-Policy")
	require.NotEqual(t, policy, second.Header().Get("Content-Security-Policy"))
	require.NotContains(t, policy, "unsafe")
	nonce := regexp.MustCompile(`'nonce-(\w+)'`).FindStringSubmatch(policy)[1]
	require.Contains(t, first.Body.String(), `nonce="`+nonce+`"`)

	links := regexp.MustCompile(`(?:href|src)="([^"]*)"`).FindAllStringSubmatch(first.Body.String(), -1)
	require.NotEmpty(t, links)
	for _, link := range links {
		require.Regexp(t, `^console/`, link[1])
		require.Equal(t, http.StatusOK, get(t, "/"+link[1], nil).Code)
	}
}

func TestOtherPathsAreNotFound(t *testing.T) {
	for _, path := range []string{"/api/v1/typo", "/console/", "/console/page.html"} {
		require.Equal(t, http.StatusNotFound, get(t, path, nil).Code, path)
	}
}

func TestAssetsAreCompressedAndRevalidated(t *testing.T) {
	plain, packed := get(t, "/console/app.js", nil), get(t, "/console/app.js", http.Header{"Accept-Encoding": {"gzip"}})
	require.Equal(t, "gzip", packed.Header().Get("Content-Encoding"))
	require.Less(t, packed.Body.Len(), plain.Body.Len()/2)
	require.Equal(t, http.StatusNotModified, get(t, "/console/app.js", http.Header{"If-None-Match": {packed.Header().Get("ETag")}}).Code)
}

func TestBundleWasBuiltFromTheseSources(t *testing.T) {
	const remedy = "rebuild the bundle: cd web && npm ci && npm run build"
	web := os.DirFS("../../../web")
	read := func(path string) []byte {
		data, err := fs.ReadFile(web, path)
		require.NoError(t, err)
		return data
	}
	paths := []string{"build.mjs", "package-lock.json"}
	require.NoError(t, fs.WalkDir(web, "src", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	sums := string(read("bundle.sha256"))
	for _, path := range paths {
		require.Contains(t, sums, fmt.Sprintf("%x  %s\n", sha256.Sum256(read(path)), path), remedy)
	}
	require.NotRegexp(t, `"resolved":`, string(read("package-lock.json")), "the lock file must name no registry")
}
