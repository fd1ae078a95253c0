package agent

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

const (
	// An evaluation's own thread does about three quarters of its work. The rest is encoding the reply, and collecting garbage.
	// A call costs something even if it only waits.
	overheadShare, callOverhead = 0.35, 700 * time.Microsecond
	// No evaluation starts once startBelow of the CPU budget is spent, so most that are under way can finish. They are counted each countEvery.
	startBelow, countEvery = 0.8, 50 * time.Millisecond
	// cpuBudgetWait is how long a query waits for the CPU budget. If a few agents are waiting, stand-ins answer for them
	// well within it. If all are, they refuse before their aggregator would move the whole fleet's work onto the raw store.
	cpuBudgetWait = 5 * time.Second
)

var errCPUBudgetSpent = errors.New("the allowance for queries is spent")

// cpuBudget keeps the queries of any minute to a share of one core, since the host has work of its own. Unlike a steady rate,
// it lets one day's graph have seconds at once. A nil cpuBudget has no limit.
type cpuBudget struct {
	cores float64
	// stopwatch returns what tells, on any thread, how much processor time the calling one has used since.
	stopwatch func() func() time.Duration
	began     time.Time

	mu sync.Mutex
	// seconds is a ring. It has one more than a minute's, since the newest has only begun.
	seconds [61]struct {
		number int64
		spent  time.Duration
	}
}

func newCPUBudget(cores float64) *cpuBudget {
	if cores == 0 {
		return nil
	}
	return &cpuBudget{cores: cores, stopwatch: threadStopwatch, began: time.Now()}
}

// charge adds to the present second, and returns the share of the last minute's CPU budget that is spent.
func (a *cpuBudget) charge(cost time.Duration) float64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := int64(time.Since(a.began) / time.Second)
	second := &a.seconds[now%int64(len(a.seconds))]
	if second.number != now {
		second.number, second.spent = now, 0
	}
	second.spent += cost
	var spent time.Duration
	for _, s := range a.seconds {
		if now-s.number < int64(len(a.seconds)) {
			spent += s.spent
		}
	}
	return spent.Minutes() / a.cores
}

// spend runs an evaluation and counts it. It fails with errCPUBudgetSpent if too little is left to start,
// and with wire.Throttled if it had to stop the evaluation: one call can be minutes of work.
func (a *cpuBudget) spend(ctx context.Context, evaluate func(context.Context)) error {
	if a == nil {
		evaluate(ctx)
		return nil
	}
	if a.charge(0) >= startBelow {
		return errCPUBudgetSpent
	}
	// Elapsed time would not do: on a busy host most of it is spent waiting for a core.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	used := a.stopwatch()
	var counted time.Duration
	count := func() float64 {
		cost := time.Duration((1+overheadShare)*float64(used())) - counted
		counted += cost
		return a.charge(cost)
	}
	running, stop := context.WithCancel(ctx)
	var stopped error
	// Most evaluations end before the first count. They start no goroutine, which a locked thread could wait for only by waking another.
	watched := make(chan struct{})
	watcher := time.AfterFunc(countEvery, func() {
		defer close(watched)
		for count() < 1 {
			if !await.Sleep(running, countEvery) {
				return
			}
		}
		if running.Err() == nil {
			stopped = a.refusal()
			stop()
		}
	})
	func() {
		defer func() {
			stop()
			if !watcher.Stop() {
				<-watched
			}
			count()
		}()
		evaluate(running)
	}()
	return stopped
}

func (a *cpuBudget) refusal() error {
	return wire.Errorf(wire.Throttled, "queries have used an agent's %.3g%% of a core in the last minute; try again shortly, "+
		"narrow the query or add it to the plan, or raise the agents' --query-cores", 100*a.cores)
}

// retry calls try until it no longer fails with errCPUBudgetSpent. It fails with wire.Throttled if that takes too long.
func (a *cpuBudget) retry(ctx context.Context, try func() error) error {
	if a != nil {
		a.charge(callOverhead)
	}
	for began := time.Now(); ; {
		if err := try(); !errors.Is(err, errCPUBudgetSpent) {
			return err
		}
		if time.Since(began) >= cpuBudgetWait {
			return a.refusal()
		}
		if !await.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
	}
}
