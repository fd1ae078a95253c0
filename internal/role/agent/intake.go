package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// stallWait is how long a write waits for a writer that is stalled.
const stallWait = 2 * time.Second

// intake is where senders meet the writer. While the writer cannot get on, it turns them away with the reason,
// so that no backlog grows in memory. It exists from the start, because opening the disk can stall too.
type intake struct {
	pacing
	logger *slog.Logger
	// queue is unbuffered: a request that the writer has not taken can still be withdrawn.
	queue chan *request
	// next has the request that the writer took and left for its next batch, if there is one.
	next chan *request
	// waiting tells a stalled writer that a sender is there.
	waiting await.Signal
	// resumed says that a stall has ended.
	resumed await.Signal
	stopped chan struct{}

	troubled sync.Mutex
	// stalled is why the writer takes no batches, and diskFailure why the last one could not be logged.
	stalled, diskFailure error
}

func newIntake(p pacing, logger *slog.Logger) *intake {
	return &intake{
		pacing: p, logger: logger, queue: make(chan *request), next: make(chan *request, 1),
		waiting: await.NewSignal(), resumed: await.NewSignal(), stopped: make(chan struct{}),
	}
}

// first returns where the writer gets its next request.
func (in *intake) first() <-chan *request {
	if len(in.next) > 0 {
		return in.next
	}
	return in.queue
}

// submit has the writer commit a request. One that meets a rival's turn waits here, where it holds up no other.
func (in *intake) submit(ctx context.Context, r *request) ([]rawclient.Refusal, error) {
	for began := time.Now(); ; r.apart, r.places, r.refusals = true, nil, nil {
		refusals, err := in.offer(ctx, r)
		if !errors.Is(err, errNoTurn) {
			return refusals, err
		}
		waited := time.Since(began)
		if r.apart && (waited >= in.leastTimeout || !await.Sleep(ctx, max(turnPause, waited/8))) {
			return nil, fmt.Errorf("%w; retry", errRival)
		}
	}
}

// offer hands a request to the writer and waits for its outcome.
func (in *intake) offer(ctx context.Context, r *request) ([]rawclient.Refusal, error) {
	r.done = make(chan outcome, 1)
	in.waiting.Send()
	patience := time.NewTicker(stallWait)
	defer patience.Stop()
	for queue := in.queue; ; {
		select {
		case queue <- r:
			queue = nil
			patience.Stop()
		case out := <-r.done:
			return out.refusals, out.err
		case <-patience.C:
			if err, _ := in.troubles(); err != nil {
				return nil, err
			}
		case <-in.stopped:
			return nil, errStopped
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// persist calls attempt until it succeeds. Meanwhile writes fail, so no backlog grows. Only ctx makes it give up.
func (in *intake) persist(ctx context.Context, samples int, attempt func(context.Context) error) error {
	var complained time.Time
	for failures, stretch := 1, 1; ; failures, stretch = failures+1, min(2*stretch, maxStretch) {
		limited, cancel := in.attempt(ctx, time.Duration(stretch)*timeoutFor(samples))
		err := attempt(limited)
		cancel()
		if err == nil {
			in.stall(nil)
			return nil
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if time.Since(complained) >= time.Minute {
			complained = time.Now()
			in.logger.Warn("writes are refused until this succeeds", "err", err)
		}
		in.stall(fmt.Errorf("the agent takes no writes for now; retry: %w", err))
		in.pause(ctx, failures, in.waiting)
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// stall records why the writer takes no batches, and fails the requests that are waiting. nil ends a stall.
func (in *intake) stall(err error) {
	in.troubled.Lock()
	if in.stalled != nil && err == nil {
		in.resumed.Send()
	}
	in.stalled = err
	in.troubled.Unlock()
	for err != nil {
		select {
		case r := <-in.first():
			r.done <- outcome{err: err}
		default:
			return
		}
	}
}

func (in *intake) troubles() (stalled, diskFailure error) {
	in.troubled.Lock()
	defer in.troubled.Unlock()
	return in.stalled, in.diskFailure
}

func (in *intake) setDiskFailure(err error) {
	in.troubled.Lock()
	defer in.troubled.Unlock()
	in.diskFailure = err
}
