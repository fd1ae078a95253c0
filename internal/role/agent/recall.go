package agent

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

// An agent cannot tell a restart from a return to an old disk, nor a first start from the loss of its disk. It learns of
// a source by writing it, and so would never learn of those that ended meanwhile. It "recalls" them by asking each log
// that it writes, and all logs if one shows such a write. Only then can it say what it owes after a loss
// that reaches back to those times.

// recallRetry is the pause after a recall that has failed.
const recallRetry = 5 * time.Second

// isRecallDue reports whether a log is to be asked now. The caller holds mu.
func (l *lifetime) isRecallDue(log int) bool {
	return l.isBack && l.lacksRecall(log) && !time.Now().Before(l.recallAfter[log])
}

func (l *lifetime) lacksRecall(log int) bool { return l.needsRecall(log) || len(l.unchecked(log)) > 0 }

// runRecalls runs beside the backfills, so that a log which is down holds up no fetch from the others.
func (a *Agent) runRecalls(ctx context.Context) {
	for ctx.Err() == nil {
		pause := watchInterval
		if !a.recallLogs(ctx) {
			pause = recallRetry
		}
		await.SleepUnless(ctx, pause, a.recaller)
	}
}

// recallLogs recalls each log that is due. It reports whether none is left to be tried again soon.
func (a *Agent) recallLogs(ctx context.Context) (isDone bool) {
	hasRecalled := false
	for logs := a.logsToRecall(); len(logs) > 0 && ctx.Err() == nil; logs = a.logsToRecall() {
		hasSucceeded := false
		for _, log := range logs {
			pause := watchInterval
			err := a.recall(ctx, log)
			if err != nil {
				pause = recallRetry
			}
			a.mu.Lock()
			a.holdings.recallAfter[log] = time.Now().Add(pause)
			a.mu.Unlock()
			hasSucceeded = hasSucceeded || err == nil
		}
		if !hasSucceeded {
			break
		}
		hasRecalled = true
	}
	if hasRecalled {
		a.checkpointer.Send()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for log, after := range a.holdings.recallAfter {
		if a.holdings.lacksRecall(log) && time.Until(after) <= recallRetry {
			return false
		}
	}
	return true
}

// logsToRecall returns those that are due of the logs that the agent watches, or of all once it has missed a write.
// It ends HasMissed if no log is left.
func (a *Agent) logsToRecall() []int {
	a.mu.Lock()
	defer a.mu.Unlock()
	h := &a.holdings
	logs := map[int]bool{}
	for log := range a.layout.Logs {
		if h.HasMissed && h.lacksRecall(log) {
			logs[log] = true
		}
	}
	h.HasMissed = h.HasMissed && (len(logs) > 0 || !h.isBack)
	for held := range h.all {
		logs[held.log] = true
	}
	if len(logs) == 0 {
		logs[a.firstProbed()] = true
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(logs)), func(log int) bool { return !h.isRecallDue(log) })
}

// recall makes holdings for the sources that the agent wrote while its copy was not there, and reads their headers.
// The holdings then know which samples they lack.
func (a *Agent) recall(ctx context.Context, log int) error {
	a.mu.Lock()
	h := &a.holdings
	era := h.era
	request := storeapi.RecallRequest{Agent: a.opts.ID, AtLeast: h.newest[log], During: h.unchecked(log), Lifetime: h.towards(log)}
	if h.needsRecall(log) {
		request.Before = h.Began
	}
	a.mu.Unlock()

	var reply storeapi.RecallReply
	hasRoom, isWhole := true, true
	for first := true; first || reply.HasMore; first = false {
		var held int
		var err error
		reply, held, err = a.recallPage(ctx, log, request)
		if err != nil {
			return err
		}
		hasRoom, isWhole = hasRoom && held == len(reply.Sources), isWhole && (reply.IsBelieved || reply.IsWhole)
		if len(reply.Sources) > 0 {
			request.After = reply.Sources[len(reply.Sources)-1]
		}
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	if h.era != era {
		return errChanged
	}
	switch {
	case request.Before == 0:
	case !hasRoom:
		h.Recalled[log] = endOfTime
	case isWhole:
		h.Recalled[log] = reply.Clock
	}
	switch {
	case len(request.During) == 0 || reply.IsDoubted:
	case !hasRoom || !reply.IsBelieved:
		h.Unanswered[log] = request.During.Hull().To
	case isWhole:
		h.Checked[log] = checks{Last: max(reply.Clock, request.During.Hull().To), Before: h.Checked[log].Last}
	}
	return nil
}

// recallPage also returns how many of the reply's sources have found room.
func (a *Agent) recallPage(ctx context.Context, log int, request storeapi.RecallRequest) (_ storeapi.RecallReply, held int, _ error) {
	limited, cancel := a.opts.Store.WithTimeout(ctx, callTimeout)
	reply, err := a.opts.Store.Recall(limited, log, request)
	cancel()
	if err != nil {
		return reply, 0, a.handleReadError(log, nil, err)
	}
	if len(reply.Sources) > 0 {
		a.pendingWrites.await(ctx, ownWriteWait) // They would pass for lost.
	}
	sources, release := a.holdAll(reply.Sources)
	defer release()
	for _, source := range sources {
		a.opts.Finder.AddSource(log, source)
	}
	for some := range slices.Chunk(sources, backfillSources) {
		limited, cancel := a.opts.Store.WithTimeout(ctx, callTimeout)
		err := a.catchUp(limited, log, some, request.AtLeast)
		cancel()
		if err != nil {
			return reply, 0, err
		}
		a.backfiller.Send()
	}
	return reply, len(sources), nil
}

// holdAll makes holdings for some sources, and returns those that have found room. They stay at least until release is called.
func (a *Agent) holdAll(sources []plan.Source) (found []plan.Source, release func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var all []*holding
	for _, source := range sources {
		if held := a.holdings.getOrCreate(source); held != nil {
			held.isBeingRecalled = true
			all, found = append(all, held), append(found, source)
		}
	}
	return found, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		for _, held := range all {
			held.isBeingRecalled = false
		}
	}
}
