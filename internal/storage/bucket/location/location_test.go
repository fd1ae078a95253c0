package location

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

func writeKeys(t *testing.T, path, id string) string {
	require.NoError(t, os.WriteFile(path, []byte("[default]\naws_access_key_id="+id+"\naws_secret_access_key=hunter2\n"), 0o600))
	return path
}

func TestKeysComeOnlyFromTheNamedSource(t *testing.T) {
	requests := make(chan *http.Request, 10)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", "1")
		requests <- r
	}))
	defer server.Close()
	dir := t.TempDir()
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_PROFILE", "")
	t.Setenv("AWS_CONFIG_FILE", filepath.Join(dir, "absent"))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", writeKeys(t, filepath.Join(dir, "shared"), "shared"))
	t.Setenv("AWS_ACCESS_KEY_ID", "variable")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "hunter2")
	url := "s3://name/a/b/?endpoint=" + server.URL + "&credentials="

	for source, id := range map[string]string{writeKeys(t, filepath.Join(dir, "own"), "own"): "own", "environment": "variable", "aws": "variable"} {
		b, err := Open(t.Context(), url+source)
		require.NoError(t, err)
		require.NoError(t, b.Create(t.Context(), "key", nil))
		request := <-requests
		assert.Equal(t, "/name/a/b/key", request.URL.Path)
		assert.Contains(t, request.Header.Get("Authorization"), "Credential="+id+"/")
	}

	_, err := Open(t.Context(), url+filepath.Join(dir, "absent"))
	assert.ErrorIs(t, err, os.ErrNotExist)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "empty"), nil, 0o600))
	_, err = Open(t.Context(), url+filepath.Join(dir, "empty"))
	assert.ErrorContains(t, err, "needs a section [default]")
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	_, err = Open(t.Context(), url+"environment")
	assert.ErrorContains(t, err, "set AWS_ACCESS_KEY_ID")
	assert.Empty(t, requests)
}

func TestNewKeysInTheFileNeedNoRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := writeKeys(t, filepath.Join(t.TempDir(), "keys"), "old")
		provider, err := credentialsFrom(t.Context(), path, "")
		require.NoError(t, err)
		writeKeys(t, path, "new")
		time.Sleep(rereadInterval + time.Second)
		keys, err := provider.Retrieve(t.Context())
		require.NoError(t, err)
		assert.Equal(t, "new", keys.AccessKeyID)
	})
}

func TestBadURLsAreExplainedAndNotQuoted(t *testing.T) {
	for url, want := range map[string]string{
		"gs://name":                             "must look like",
		"s3:/name":                              "must look like",
		"s3://id:hunter2@name":                  "must look like",
		"s3://name:9000":                        "must look like",
		"s3://name?credentials=f":               "needs region",
		"s3://name?region=r":                    "needs credentials",
		"s3://name?region=r&secret=hunter2":     `but has "secret"`,
		"s3://name?region=r&region=s":           "once each",
		"s3://name?region=%zz":                  "malformed",
		"s3://name?endpoint=host:9000":          "has an endpoint",
		"s3://name?endpoint=http://a:hunter2@b": "has an endpoint",
		"s3://name/../a?region=r&credentials=f": "not a plain path",
	} {
		assert.False(t, IsFolder(url), url)
		_, err := parseS3(url)
		require.ErrorContains(t, err, want, url)
		assert.NotContains(t, err.Error(), "hunter2")
	}
}

func TestOpenLocksAFolderAndVisitMakesNone(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "store")
	_, err := Visit(t.Context(), dir)
	require.ErrorIs(t, err, os.ErrNotExist)
	b, err := Open(t.Context(), dir)
	require.NoError(t, err)
	assert.True(t, bucket.IsExclusive(b))
	assert.NoError(t, b.Close())
}
