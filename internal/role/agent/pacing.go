package agent

import (
	"context"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

const (
	// An attempt gets attemptTimeout, and sampleTimeout more for each sample. Each retry gets longer.
	attemptTimeout = 3 * time.Second
	sampleTimeout  = 20 * time.Microsecond
	maxStretch     = 16
)

// pacing is how an agent times its attempts at the raw store.
type pacing struct {
	// id makes each agent's random pauses its own.
	id string
	// leastTimeout is the least that an attempt gets.
	leastTimeout time.Duration
	// A pause doubles with each failure in a row, from minPause to maxPause.
	minPause, maxPause time.Duration
	// shared says that the store serves a fleet. Pauses are then random, and a waiting sender cuts none short.
	shared bool
}

// embeddedPacing retries quickly, since few agents share the embedded store.
func embeddedPacing(id string) pacing {
	return pacing{id: id, minPause: 100 * time.Millisecond, maxPause: 5 * time.Second}
}

// foreignPacing slows retries down until they are as rare as the scrapes that they hold up. An attempt gets most of a
// sender's usual 30 s: a batch that is given up on is read, written and read back again, and so is the sender's
// retry, which turns a slow store into a dead one.
func foreignPacing(id string) pacing {
	return pacing{id: id, leastTimeout: 20 * time.Second, minPause: time.Second, maxPause: 16 * time.Second, shared: true}
}

func timeoutFor(samples int) time.Duration {
	return attemptTimeout + time.Duration(samples)*sampleTimeout
}

// attempt bounds one try at the raw store.
func (p pacing) attempt(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, max(timeout, p.leastTimeout))
}

// spread returns a time below d that differs from agent to agent, and from call to call.
func (p pacing) spread(d time.Duration) time.Duration {
	return time.Duration(float64(d) * float64(crc32.ChecksumIEEE(fmt.Append(nil, p.id, time.Now().UnixNano()))) / (1 << 32))
}

func (p pacing) longest(failures int) time.Duration {
	return min(p.minPause<<min(failures-1, 16), p.maxPause)
}

// backOff is how long a shared store must be left alone after so many failures in a row. For another it is 0.
func (p pacing) backOff(failures int) time.Duration {
	if !p.shared {
		return 0
	}
	half := p.longest(failures) / 2
	return half + p.spread(half)
}

// pause waits before a retry. waiting signals that a sender is there.
func (p pacing) pause(ctx context.Context, failures int, waiting await.Signal) {
	if p.shared {
		await.Sleep(ctx, p.backOff(failures))
	} else if await.Sleep(ctx, p.minPause) {
		await.SleepUnless(ctx, p.longest(failures)-p.minPause, waiting)
	}
}
