package aggregator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/storewatch"
)

// A round makes only small calls to the raw store, and a stand-in's reads may fail while those pass. So after a stand-in
// has had trouble, the shard probes the store with a read. If that gets no answer, rounds say so, and engines look for an aggregator that can read.
//
// Invariant 23 of docs/design.md: no round waits for that probe, or fails with it. It queues behind the stand-ins of a lost region,
// and a store that is too busy to answer it is so for every aggregator.

// slowStandIn is how long one runs before it puts reads in doubt.
const slowStandIn = time.Second

// reach is whether a shard's reads get through to the raw store.
type reach struct {
	// inDoubt is set once a stand-in has been slow or has failed, until the store answers a probe.
	inDoubt atomic.Bool
	probing atomic.Bool
	// isCut is set once a probe has failed and no read was answered meanwhile, until one is. answers counts those that were.
	isCut   atomic.Bool
	answers atomic.Int64
}

func (r *reach) noteAnswer() {
	r.answers.Add(1)
	r.isCut.Store(false)
}

// watchReads runs a stand-in.
func (s *shard) watchReads(standIn func() []pull.Result) []pull.Result {
	slow := time.AfterFunc(slowStandIn, func() { s.reach.inDoubt.Store(true) })
	defer slow.Stop()
	results := standIn()
	if slices.ContainsFunc(results, isRetryable) {
		s.reach.inDoubt.Store(true)
	} else {
		s.reach.noteAnswer()
	}
	return results
}

// cannotRead reports whether the last probe has failed. While reads are in doubt, it has another run in the background.
func (s *shard) cannotRead(ctx context.Context) bool {
	if s.reach.inDoubt.Load() && s.reach.probing.CompareAndSwap(false, true) {
		go func() {
			defer s.reach.probing.Store(false)
			answers := s.reach.answers.Load()
			err := guard.Run(func() error { return s.probeReads(context.WithoutCancel(ctx)) })
			s.reach.isCut.Store(err != nil && s.reach.answers.Load() == answers)
		}()
	}
	return s.reach.isCut.Load()
}

// probeReads fails if the store does not answer a read. A refusal is an answer, which any aggregator would get.
func (s *shard) probeReads(ctx context.Context) error {
	ctx, cancel := s.history.store.WithTimeout(schedule.With(ctx, schedule.Urgent), storeTimeout)
	defer cancel()
	err := storewatch.SelectNothing(ctx, s.scope(s.history.newest().position, s.anySource()).queryable())
	_, answered := errors.AsType[*wire.Error](err)
	if err != nil && !answered {
		return fmt.Errorf("%s cannot read the raw store: %w", s.self.ID, err)
	}
	s.reach.inDoubt.Store(false)
	s.reach.noteAnswer()
	return nil
}

// anySource returns one source of the shard, which confines a read to its log.
func (s *shard) anySource() []plan.Source {
	s.mu.Lock()
	defer s.mu.Unlock()
	return pull.SourcesOf(neededOf(s.table.sources[:min(1, len(s.table.sources))]))
}
