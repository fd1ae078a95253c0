package storeapi

import (
	"context"
	"sync"
	"time"
)

// A fixed time limit takes a slow bucket for a store that is down. So raw nodes state their bucket's pace whenever they
// are asked for a log's owner, as they are by any call that has waited for a second, and limits grow with that.
// A bucket that has stopped, or a node that is paused, states nothing, and is given up as soon as ever.
const (
	// requestsPerCall is the most requests in a row that a small call waits for: two writes, two looks at the fence and a listing.
	requestsPerCall = 5
	// A pace is rounded down to paceStep, and counts as slowestPace at most.
	paceStep, slowestPace = 100 * time.Millisecond, 10 * time.Second
	// paceLasts is how long a pace counts, unless a node states a slower one.
	paceLasts = 2 * time.Minute
)

// statedPace is the slowest that any raw node has lately stated.
type statedPace struct {
	mu      sync.Mutex
	request time.Duration
	stated  time.Time
}

func (p *statedPace) note(request time.Duration) {
	request = min(request.Truncate(paceStep), slowestPace)
	p.mu.Lock()
	defer p.mu.Unlock()
	if request >= p.request || time.Since(p.stated) > paceLasts/2 {
		p.request, p.stated = max(request, 0), time.Now()
	}
}

func (p *statedPace) current() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.stated) > paceLasts {
		return 0
	}
	return p.request
}

// Slack returns how much longer than usual one call may take because the bucket is slow. A nil client has none.
func (c *Client) Slack() time.Duration {
	if c == nil {
		return 0
	}
	if c.config.LocalPace != nil {
		c.pace.note(c.config.LocalPace())
	}
	return requestsPerCall * c.pace.current()
}

// WithTimeout limits one call, or several side by side, to some time and the Slack.
func (c *Client) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, timeout+c.Slack())
}
