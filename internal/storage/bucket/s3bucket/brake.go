package s3bucket

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/time/rate"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

const (
	// A bucket is away once it has refused awayAfter requests in a row, or could not be reached for them.
	awayAfter = 16
	// It then gets one request each probeEvery. Any other waits for up to longestHold, and then fails unsent.
	probeEvery  = 200 * time.Millisecond
	longestHold = time.Second
)

// brake sends few requests to a bucket that is away, however many are made and repeated above it. The first answer releases all that wait.
//
// Invariant 17 of docs/design.md: a bucket that is away or throttles is asked less.
type brake struct {
	next   s3.HTTPClient
	probes *rate.Limiter

	mu       sync.Mutex
	failures int
	// last is why the last request failed.
	last error
	// back is nil unless the bucket is away, and is closed when it answers again.
	back chan struct{}
}

func newBrake(next s3.HTTPClient) *brake {
	return &brake{next: next, probes: rate.NewLimiter(rate.Every(probeEvery), 1)}
}

// Do implements s3.HTTPClient.
func (b *brake) Do(request *http.Request) (*http.Response, error) {
	err := b.awaitTurn(request.Context())
	if err != nil {
		return nil, err
	}
	response, err := b.next.Do(request)
	switch {
	case err == nil && isRefusal(response.StatusCode):
		b.noteFailure(errors.New(response.Status))
	case err == nil:
		b.noteAnswer()
	case request.Context().Err() == nil && !errors.Is(err, errLostInOutage): // That a caller has left says nothing of the bucket.
		b.noteFailure(err)
	}
	return response, err
}

// isRefusal reports whether a status is about the server, and not about the object or the request.
func isRefusal(status int) bool {
	switch status {
	case http.StatusTooManyRequests, http.StatusInternalServerError, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return true
	}
	return false
}

func (b *brake) awaitTurn(ctx context.Context) error {
	b.mu.Lock()
	back, last := b.back, b.last
	b.mu.Unlock()
	if back == nil {
		return nil
	}
	wait, outcome := longestHold, error(awayError{last})
	turn := b.probes.Reserve()
	if turn.Delay() < longestHold {
		wait, outcome = turn.Delay(), nil
	} else {
		turn.Cancel()
	}
	select {
	case <-back:
		return nil
	case <-await.After(wait):
		return outcome
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ctx.Err(), awayError{last})
	}
}

func (b *brake) noteFailure(err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.failures, b.last = b.failures+1, err
	if b.failures == awayAfter {
		b.back = make(chan struct{})
	}
}

func (b *brake) noteAnswer() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.back != nil {
		close(b.back)
	}
	b.failures, b.last, b.back = 0, nil, nil
}

// awayError is that of a request which was not sent.
type awayError struct{ last error }

func (e awayError) Error() string {
	return fmt.Sprintf("the bucket is away, and its last request got: %v", e.last)
}

// RetryableError tells the client not to repeat the request, which has waited already.
func (awayError) RetryableError() bool { return false }
