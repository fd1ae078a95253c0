package controller

import (
	"context"
	"errors"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// checkTenant fails if the raw store does not keep this cluster's tenant apart from others.
func (c *controller) checkTenant(ctx context.Context) error {
	store, ok := c.raw.(bindable)
	if !ok {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rawTimeout)
	defer cancel()
	return store.CheckTenant(ctx, plan.Position(c.now()))
}

// requireTenant keeps a new cluster from starting on such a store. One that has written to it already would gain
// nothing by stopping, so there checkTenant only reports.
func (c *controller) requireTenant(ctx context.Context) error {
	var founded bool
	if err := c.replica.peek(func(s *rules.State) { founded = len(s.Replicas()) > 0 }); err != nil || founded {
		return err
	}
	err := c.checkTenant(ctx)
	if errors.Is(err, rawclient.ErrTenantIgnored) {
		return wire.Errorf(wire.NotReady, "%v", err)
	}
	return err
}
