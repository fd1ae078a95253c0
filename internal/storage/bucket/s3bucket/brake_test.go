package s3bucket

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

func replyOf(status int, code string) (*http.Response, error) {
	return &http.Response{StatusCode: status, Status: http.StatusText(status), Body: io.NopCloser(strings.NewReader("<Error><Code>" + code + "</Code></Error>"))}, nil
}

func bucketAt(server func(*http.Request) (*http.Response, error)) *Bucket {
	config := Config{Name: "name", Endpoint: "http://127.0.0.1", Region: "us-east-1", Credentials: credentials.NewStaticCredentialsProvider("id", "secret", "")}
	return &Bucket{client: newClient(config, smithyhttp.ClientDoFunc(server), smithyhttp.ClientDoFunc(server)), name: &config.Name}
}

func TestABucketThatIsAwayIsAskedLittleAndUsedAtOnceWhenItIsBack(t *testing.T) {
	for name, failure := range map[string]func() (*http.Response, error){
		"stopped": func() (*http.Response, error) { return nil, syscall.ECONNREFUSED },
		"starting": func() (*http.Response, error) {
			return replyOf(http.StatusServiceUnavailable, "XMinioServerNotInitialized")
		},
		"throttles": func() (*http.Response, error) { return replyOf(http.StatusTooManyRequests, "TooManyRequests") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const callers, outage = 50, 20 * time.Second
				var refused atomic.Int64
				back := time.Now().Add(outage)
				b := bucketAt(func(*http.Request) (*http.Response, error) {
					if time.Now().Before(back) {
						refused.Add(1)
						return failure()
					}
					return replyOf(http.StatusNotFound, "NoSuchKey")
				})
				var calls sync.WaitGroup
				for range callers {
					calls.Go(func() {
						for !isAbsent(t.Context(), b) {
							time.Sleep(25 * time.Millisecond)
						}
					})
				}
				calls.Wait()
				require.LessOrEqual(t, refused.Load(), int64(callers+awayAfter+outage/probeEvery+outage/lookEvery))
				require.Less(t, time.Since(back), 3*time.Second)
			})
		})
	}
}

func TestEachServersThrottleIsPausedFor(t *testing.T) {
	for code, status := range map[string]int{"TooManyRequests": http.StatusTooManyRequests, "SlowDownRead": http.StatusServiceUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			var asked []time.Time
			isAbsent(t.Context(), bucketAt(func(*http.Request) (*http.Response, error) {
				asked = append(asked, time.Now())
				return replyOf(status, code)
			}))
			require.Len(t, asked, 4, code)
			for i := range 3 {
				require.GreaterOrEqual(t, asked[i+1].Sub(asked[i]), throttledPause<<i, code)
			}
		})
	}
}

func isAbsent(ctx context.Context, b bucket.Bucket) bool {
	_, err := bucket.ReadAll(ctx, b, "key")
	return errors.Is(err, bucket.ErrNotFound)
}
