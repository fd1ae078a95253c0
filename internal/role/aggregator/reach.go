package aggregator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/storewatch"
)

// A round makes only small calls to the raw store, and a stand-in's reads may fail while those pass. So after a stand-in
// has had trouble, rounds also try a read. If that gets no answer they fail, and engines move the shard.

// slowStandIn is how long one runs before it puts reads in doubt.
const slowStandIn = time.Second

// watchReads runs a stand-in.
func (s *shard) watchReads(standIn func() []pull.Result) []pull.Result {
	slow := time.AfterFunc(slowStandIn, func() { s.readsInDoubt.Store(true) })
	defer slow.Stop()
	results := standIn()
	if slices.ContainsFunc(results, isRetryable) {
		s.readsInDoubt.Store(true)
	}
	return results
}

// checkReads fails if reads are in doubt and the store does not answer one. A refusal is an answer, which any aggregator would get.
func (s *shard) checkReads(ctx context.Context) error {
	if !s.readsInDoubt.Load() {
		return nil
	}
	ctx, cancel := s.history.store.WithTimeout(schedule.With(ctx, schedule.Urgent), storeTimeout)
	defer cancel()
	err := storewatch.SelectNothing(ctx, s.scope(s.history.newest().position, s.anySource()).queryable())
	_, answered := errors.AsType[*wire.Error](err)
	if err != nil && !answered {
		return fmt.Errorf("%s cannot read the raw store: %w", s.self.ID, err)
	}
	s.readsInDoubt.Store(false)
	return nil
}

// anySource returns one source of the shard, which confines a read to its log.
func (s *shard) anySource() []plan.Source {
	s.mu.Lock()
	defer s.mu.Unlock()
	return pull.SourcesOf(neededOf(s.table.sources[:min(1, len(s.table.sources))]))
}
