package rawclient

import (
	"context"
	"errors"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// ErrTenantIgnored means that a store shows one tenant's samples to another.
var ErrTenantIgnored = errors.New("the raw store ignores --raw-tenant, and shows this cluster's samples to every tenant. " +
	"Turn its tenants on (TENANTS=true with deploy/cortex/cortex.yaml, or auth_enabled in any Cortex), or leave out --raw-tenant")

// Nothing is ever written as strangerTenant, so a store that keeps tenants apart has nothing to show it.
const strangerTenant, tenantProbeWriter = "terrace-tenant-check", "@probe/tenant"

// CheckTenant stores a marker as the client's tenant, if it has one, and fails with ErrTenantIgnored if another tenant can read it.
func (r *Remote) CheckTenant(ctx context.Context, at plan.Position) error {
	return r.eachStore(ctx, func(ctx context.Context, one *Remote) error {
		if one.tenant == "" {
			return nil
		}
		if _, err := one.Write(ctx, nil, &Marker{Writer: tenantProbeWriter, Position: at, Changed: pane.Span{From: 1}}); err != nil {
			return err
		}
		// A pool of its own, or a refusal would move the client to another address.
		stranger := &Remote{client: one.client, base: &pool{urls: one.base.urls}, tenant: strangerTenant, foreign: one.foreign}
		seen, err := readMarkers(ctx, stranger.withMarkers(), tenantProbeWriter, at-1)
		if len(seen) > 0 {
			return ErrTenantIgnored
		}
		if !Unavailable(err) {
			return nil // a gateway may refuse a tenant that the credentials are not for
		}
		return err
	})
}
