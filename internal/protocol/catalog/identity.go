package catalog

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

// askAgainAfter keeps a fleet that faces the wrong store from asking the controller with each write.
const askAgainAfter = 10 * time.Second

// StoreIdentity is a node's copy of the identity of the cluster's raw store.
// It is kept on disk, so a node that restarts while the controller is down still knows its store.
type StoreIdentity struct {
	controller *controlapi.Client
	keeper     statefile.Keeper[string]
	log        *slog.Logger

	mu    sync.Mutex
	id    string
	asked time.Time
}

// NewStoreIdentity starts from what keeper holds.
func NewStoreIdentity(controller *controlapi.Client, keeper statefile.Keeper[string], log *slog.Logger) *StoreIdentity {
	id, _ := keeper.Load() // without one, the controller is asked
	return &StoreIdentity{controller: controller, keeper: keeper, log: log, id: id}
}

// Get is a rawclient.Identity.
func (s *StoreIdentity) Get(ctx context.Context, wrong bool) (string, error) {
	s.mu.Lock()
	known := s.id
	ask := known == "" || wrong && time.Since(s.asked) >= askAgainAfter
	if ask {
		s.asked = time.Now()
	}
	s.mu.Unlock()
	if !ask {
		return known, nil
	}
	id, err := controlapi.Ask(ctx, s.controller, controlapi.Store, wire.Empty{})
	if err != nil {
		return "", fmt.Errorf("asking the controller which raw store is this cluster's: %w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if id != "" && id != s.id {
		s.id = id
		if err := s.keeper.Save(id); err != nil {
			s.log.Warn("cannot save the raw store's identity; a restart will need the controller", "err", err)
		}
	}
	return s.id, nil
}

// Learn returns once the identity is known. It is for a node that may first need the store when the controller is down.
func (s *StoreIdentity) Learn(ctx context.Context) {
	for {
		if id, _ := s.Get(ctx, false); id != "" || !await.Sleep(ctx, stagedPollEvery) {
			return
		}
	}
}
