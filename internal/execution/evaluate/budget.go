package evaluate

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// Memory is shared out in lanes, so that a call which has its share never waits for one that has not,
// and history never makes a live pane wait.
const (
	// livePanes is a number of panes that counts as live on any grid.
	livePanes = 24
	// LiveBytes is the share of a live call. One at a time may grow past it, to what its summaries have reserved.
	LiveBytes = 2 << 20
	// LongBytes is the share of any other call, and the least that a live one may grow to.
	LongBytes = 6 << 20

	defaultLiveCalls = 8
	defaultLongCalls = 1
)

type budget struct {
	live, long, growth *semaphore.Weighted
	used               atomic.Int64
}

// account is one call's part of a budget.
type account struct {
	budget *budget
	lanes  []*semaphore.Weighted
	// limit is the share that the call has, and ceiling the one that it can wait for.
	limit, ceiling int64
	// used is what the call holds, of which the budget has been told metered.
	used, metered int64
	// scratch is the buffers for one series. They are metered, but maxRunBytes is their cap, not the share.
	scratch int64
}

func (a *account) setScratch(bytes int64) {
	if bytes != a.scratch {
		a.budget.used.Add(bytes - a.scratch)
		a.scratch = bytes
	}
}

// open waits for a share. Reserved is what the plan has set aside for one pane of each want.
func (b *budget) open(ctx context.Context, live bool, reserved int64) (*account, error) {
	a := &account{budget: b, limit: LongBytes, ceiling: LongBytes}
	if !live {
		return a, a.enter(ctx, b.long)
	}
	a.limit, a.ceiling = LiveBytes, max(LongBytes, reserved)
	return a, a.enter(ctx, b.live)
}

func (a *account) enter(ctx context.Context, lane *semaphore.Weighted) error {
	err := lane.Acquire(ctx, 1)
	if err == nil {
		a.lanes = append(a.lanes, lane)
	}
	return err
}

// fits reports whether the call may hold what it does. It waits for a larger share if there is one.
func (a *account) fits(ctx context.Context) bool {
	if a.used > a.limit && a.limit < a.ceiling && a.enter(ctx, a.budget.growth) == nil {
		a.limit = a.ceiling
	}
	const grain = 4 << 10
	if a.used > a.metered || a.used < a.metered-2*grain {
		a.budget.used.Add(a.used + grain - a.metered)
		a.metered = a.used + grain
	}
	return a.used <= a.limit
}

func (a *account) close() {
	a.budget.used.Add(-a.metered)
	for _, lane := range a.lanes {
		lane.Release(1)
	}
}
