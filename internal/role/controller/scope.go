package controller

import (
	"context"
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func (c *controller) scope(ctx context.Context, agent string) (scope controlapi.Scope, err error) {
	if err := c.takeAgentCall(); err != nil {
		return scope, err
	}
	err = c.read(ctx, func(s *rules.State) error {
		scope = s.Scope(agent)
		return nil
	})
	return scope, err
}

// introduce tells the embedded store where to ask for agents' scopes. It waits until no replica of an earlier release can lead.
func (c *controller) introduce(ctx context.Context) error {
	store, ok := c.raw.(*rawclient.Remote)
	if !ok || !store.Syncs() || c.node.Credential == nil {
		return nil
	}
	var urls []string
	if err := c.replica.peek(func(s *rules.State) {
		if s.Current() {
			urls = slices.Sorted(maps.Values(s.Replicas()))
		}
	}); err != nil || len(urls) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, rawTimeout)
	defer cancel()
	return store.Introduce(ctx, urls)
}
