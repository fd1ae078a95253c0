package s3bucket

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

func TestARequestThatAnOutageSwallowedIsRepeatedOnceThatEnds(t *testing.T) {
	for _, outage := range []time.Duration{7 * time.Second, 35 * time.Second, 66 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			back := time.Now().Add(outage)
			b := bucketAt(func(request *http.Request) (*http.Response, error) {
				if request.Method == http.MethodHead { // as a proxy may
					return replyOf(http.StatusNotImplemented, "")
				}
				if time.Now().Before(back) {
					<-request.Context().Done()
					return nil, request.Context().Err()
				}
				return replyOf(http.StatusNotFound, "NoSuchKey")
			})
			for limit, found := 2*time.Second, false; !found; limit *= 2 { // as a log's owner does
				ctx, cancel := context.WithTimeout(t.Context(), limit)
				found = isAbsent(ctx, b)
				cancel()
			}
			require.Less(t, time.Since(back), 5*time.Second, "after %v", outage)
		})
	}
}

func TestASlowRequestIsNotTakenForALostOne(t *testing.T) {
	for name, probeTakes := range map[string]time.Duration{"all are slow": 20 * time.Second, "only it is slow": 0} {
		synctest.Test(t, func(t *testing.T) {
			var sent atomic.Int64
			b := bucketAt(func(request *http.Request) (*http.Response, error) {
				takes := probeTakes
				if !strings.HasSuffix(request.URL.Path, probeKey) {
					sent.Add(1)
					takes = 20 * time.Second
				}
				if !await.Sleep(request.Context(), takes) {
					return nil, request.Context().Err()
				}
				return replyOf(http.StatusNotFound, "NoSuchKey")
			})
			for range 3 {
				require.True(t, isAbsent(t.Context(), b), name)
			}
			require.EqualValues(t, 3, sent.Load(), name)
			time.Sleep(lookEvery) // The last probe ends.
		})
	}
}
