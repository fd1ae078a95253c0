package aggregator

import (
	"context"
	"slices"

	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// A log that has gone back does not know the agents that joined since, nor the hosts that moved. If such an agent is down,
// the table of a dropped shard may be the only record of it. So the shard's successor passes that on before it does anything else.

// authors returns who has written each of the shard's sources, by its table.
func (s *shard) authors() (all []header.Author) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.table == nil {
		return s.untold
	}
	for _, src := range s.table.sources {
		for _, w := range src.writers {
			all = append(all, header.Author{Agent: w.agent.id, Source: header.HashSource(src.name), Wrote: w.agent.wrote, Newest: src.span.To})
		}
	}
	return all
}

// tellAuthors gives the log what the dropped shard knew. The caller holds the turn.
func (s *shard) tellAuthors(ctx context.Context) error {
	for some := range slices.Chunk(s.untold, storeapi.MaxListed) {
		limited, cancel := s.store.WithTimeout(ctx, storeTimeout)
		_, err := s.store.Confirm(limited, s.history.log, storeapi.ConfirmRequest{Authors: some})
		cancel()
		if err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.untold = nil
	return nil
}
