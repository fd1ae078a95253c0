package agent

import (
	"context"
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

// An emptied agent learns of a source by writing it, and so would never learn of those that ended before it lost its disk.
// It "recalls" them by asking the log. Only then can it say what it owes after a loss that reaches back to that disk.

// recallLogs recalls the sources of each log in which the agent has met records from before its copy began.
func (a *Agent) recallLogs(ctx context.Context) {
	a.mu.Lock()
	for _, held := range a.holdings.Sources {
		if held.Emptied && a.holdings.Began != 0 && a.holdings.Recalled[held.log] == 0 {
			a.holdings.toRecall[held.log] = true
		}
	}
	logs := slices.Sorted(maps.Keys(a.holdings.toRecall))
	a.mu.Unlock()
	for _, log := range logs {
		limited, cancel := a.opts.Store.WithTimeout(ctx, callTimeout)
		_ = a.recall(limited, log) // The next round of backfills tries again.
		cancel()
	}
}

// recall makes holdings for the sources that the agent last wrote before its copy began, and reads their headers.
func (a *Agent) recall(ctx context.Context, log int) error {
	a.mu.Lock()
	era, shown := a.holdings.era, a.holdings.newest[log]
	request := storeapi.RecallRequest{Agent: a.opts.ID, Before: a.holdings.Began, AtLeast: shown}
	a.mu.Unlock()
	reply, err := a.opts.Store.Recall(ctx, log, request)
	if err != nil {
		return a.handleReadError(log, nil, err)
	}
	held := a.holdAll(reply.Sources)
	for _, source := range held {
		a.opts.Finder.AddSource(log, source)
	}
	for some := range slices.Chunk(held, backfillSources) {
		err := a.catchUp(ctx, log, some, shown)
		if err != nil {
			return err
		}
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	if a.holdings.era != era {
		return errChanged
	}
	delete(a.holdings.toRecall, log)
	a.holdings.Recalled[log] = endOfTime
	if reply.IsWhole && len(held) == len(reply.Sources) {
		a.holdings.Recalled[log] = reply.Clock
	}
	return nil
}

// holdAll makes holdings for some sources, and returns those that have found room.
func (a *Agent) holdAll(sources []plan.Source) []plan.Source {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(sources), func(source plan.Source) bool { return a.holdings.getOrCreate(source) == nil })
}
