package s3bucket_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/s3bucket"
)

func TestMinIOConforms(t *testing.T) {
	server := buckettest.StartMinIO(t)
	buckettest.Conformance(t, func(t *testing.T) bucket.Bucket { return server.NewBucket(t) })
}

func TestCephConforms(t *testing.T) {
	server := buckettest.StartCeph(t)
	buckettest.Conformance(t, func(t *testing.T) bucket.Bucket { return server.NewBucket(t) })
}

func mock(t *testing.T, handler http.HandlerFunc) bucket.Bucket {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	keys := credentials.NewStaticCredentialsProvider("id", "secret", "")
	return s3bucket.New(s3bucket.Config{Name: "name", Endpoint: server.URL, Region: "us-east-1", Credentials: keys})
}

func reply(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}
}

func refusal(status int, code string) http.HandlerFunc {
	return reply(status, "<Error><Code>"+code+"</Code></Error>")
}

func TestOnlyNoSuchKeyMeansAbsent(t *testing.T) {
	_, err := bucket.ReadAll(t.Context(), mock(t, refusal(http.StatusNotFound, "NoSuchKey")), "key")
	assert.ErrorIs(t, err, bucket.ErrNotFound)
	for name, handler := range map[string]http.HandlerFunc{
		"a proxy's page":   reply(http.StatusNotFound, "<html>no route</html>"),
		"no body":          reply(http.StatusNotFound, ""),
		"no bucket":        refusal(http.StatusNotFound, "NoSuchBucket"),
		"no right to list": refusal(http.StatusForbidden, "AccessDenied"),
	} {
		_, err := bucket.ReadAll(t.Context(), mock(t, handler), "key")
		require.Error(t, err, name)
		assert.NotErrorIs(t, err, bucket.ErrNotFound, name)
	}
}

func TestAListingThatMayBeShortIsAnError(t *testing.T) {
	const a, b = "<Contents><Key>a</Key></Contents>", "<Contents><Key>b</Key></Contents>"
	for name, body := range map[string]string{
		"no body":          "",
		"a proxy's page":   "<html>welcome</html>",
		"cut off":          "<ListBucketResult><IsTruncated>false</IsTruncated>" + a,
		"no way to go on":  "<ListBucketResult><IsTruncated>true</IsTruncated>" + a + "</ListBucketResult>",
		"keys in disorder": "<ListBucketResult><IsTruncated>false</IsTruncated>" + b + a + "</ListBucketResult>",
	} {
		_, err := bucket.ListAll(t.Context(), mock(t, reply(http.StatusOK, body)), "")
		assert.Error(t, err, name)
	}
}

func TestAWholeObjectDoesNotPassForARange(t *testing.T) {
	_, err := mock(t, reply(http.StatusOK, "0123")).Get(t.Context(), "key", 2, bucket.ToEnd)
	assert.ErrorIs(t, err, bucket.ErrUnfit)
}

func TestAProxysSuccessIsNeitherAWriteNorAnObject(t *testing.T) {
	b := mock(t, reply(http.StatusOK, "<html>back soon</html>"))
	assert.ErrorContains(t, b.Create(t.Context(), "key", []byte("abc")), "not from an S3 server")
	_, err := bucket.ReadAll(t.Context(), b, "key")
	assert.ErrorContains(t, err, "not from an S3 server")
}

func TestCreateAsksAgainAfterAConflict(t *testing.T) {
	var calls atomic.Int32
	b := mock(t, func(w http.ResponseWriter, r *http.Request) {
		assert.Equal(t, "*", r.Header.Get("If-None-Match"))
		assert.Equal(t, "kAFQmDzST7DWlj99KOF/cg==", r.Header.Get("Content-MD5"))
		if calls.Add(1) == 1 {
			refusal(http.StatusConflict, "ConditionalRequestConflict")(w, r)
		} else {
			refusal(http.StatusPreconditionFailed, "PreconditionFailed")(w, r)
		}
	})
	assert.ErrorIs(t, b.Create(t.Context(), "key", []byte("abc")), bucket.ErrExists)
}

func TestABucketThatSaysSlowDownIsAskedLessOften(t *testing.T) {
	var calls atomic.Int32
	b := mock(t, func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1) <= 2 {
			refusal(http.StatusServiceUnavailable, "SlowDown")(w, r)
			return
		}
		w.Header().Set("ETag", "1")
	})
	began := time.Now()
	require.NoError(t, b.Create(t.Context(), "key", nil))
	assert.GreaterOrEqual(t, time.Since(began), 750*time.Millisecond)
}

func TestAQuotaIsAFullBucket(t *testing.T) {
	assert.ErrorIs(t, mock(t, refusal(http.StatusForbidden, "QuotaExceeded")).Create(t.Context(), "key", nil), bucket.ErrFull)
}

// S3 may answer the last request of an upload with 200, and then report a failure in the body.
func TestAnUploadThatFailsAtItsEndIsAborted(t *testing.T) {
	var aborted atomic.Bool
	b := mock(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Query().Has("uploads"):
			reply(http.StatusOK, "<InitiateMultipartUploadResult><UploadId>7</UploadId></InitiateMultipartUploadResult>")(w, r)
		case r.Method == http.MethodPut:
			reply(http.StatusOK, "")(w, r)
		case r.Method == http.MethodPost:
			refusal(http.StatusOK, "InternalError")(w, r)
		case r.Method == http.MethodDelete:
			aborted.Store(r.URL.Query().Get("uploadId") == "7")
		}
	})
	assert.ErrorContains(t, bucket.PutBytes(t.Context(), b, "key", make([]byte, 33<<20)), "InternalError")
	assert.True(t, aborted.Load())
}

func TestOnlyTheObjectsOwnSizeMakesItTooShort(t *testing.T) {
	readFour := func(contentRange, body string) error {
		b := mock(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("ETag", `"e"`)
			w.Header().Set("Content-Range", contentRange)
			w.WriteHeader(http.StatusPartialContent)
			w.(http.Flusher).Flush() // The reply is chunked.
			_, _ = io.WriteString(w, body)
		})
		return bucket.ReadAt(t.Context(), b, "key", make([]byte, 4), 2)
	}
	assert.NoError(t, readFour("bytes 2-5/10", "2345"))
	assert.NoError(t, readFour("bytes 2-5/*", "2345"))
	assert.ErrorIs(t, readFour("bytes 2-3/4", "23"), bucket.ErrTooShort)
	for _, contentRange := range []string{"bytes 2-3/10", "bytes 2-3/*", "bytes 2-5/10"} {
		err := readFour(contentRange, "23")
		require.Error(t, err, contentRange)
		assert.NotErrorIs(t, err, bucket.ErrTooShort, contentRange)
	}
}

func TestAnEmptyPageIsProgressUnlessItRepeats(t *testing.T) {
	var pages atomic.Int32
	b := mock(t, func(w http.ResponseWriter, r *http.Request) {
		page := pages.Add(1)
		const format = "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%d</NextContinuationToken></ListBucketResult>"
		reply(http.StatusOK, fmt.Sprintf(format, page < 6, min(page, 3)))(w, r)
	})
	progress := 0
	_, err := bucket.ListAll(bucket.WithProgress(t.Context(), func() { progress++ }), b, "")
	require.NoError(t, err)
	assert.Equal(t, 3, progress)
}
