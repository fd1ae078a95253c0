package s3bucket

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/support/xfail"
)

func TestAnOutageThatSwallowsOnlyWritesDoesNotOutlastItself(t *testing.T) {
	xfail.Always(t, "probes are reads, so they see no outage, and the write waits out its own time limit")
	synctest.Test(t, func(t *testing.T) {
		back := time.Now().Add(35 * time.Second)
		b := bucketAt(func(request *http.Request) (*http.Response, error) {
			if request.Method != http.MethodPut {
				return replyOf(http.StatusNotFound, "NoSuchKey")
			}
			if time.Now().Before(back) {
				<-request.Context().Done()
				return nil, request.Context().Err()
			}
			return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Etag": {"1"}}, Body: http.NoBody}, nil
		})
		for limit, stored := 2*time.Second, false; !stored; limit *= 2 {
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			stored = b.Create(ctx, "key", nil) == nil
			cancel()
		}
		require.Less(t, time.Since(back), 5*time.Second)
	})
}
