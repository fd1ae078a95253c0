package rawclient

import (
	"context"
	"errors"
	"net/http"
	"net/url"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// RetentionPath is where the embedded store says how long it keeps samples: {"data": MILLISECONDS}.
const RetentionPath = "/terrace/v1/retention"

// Retention returns how long the store keeps samples, in milliseconds. The embedded store and Cortex can tell.
func (r *Remote) Retention(ctx context.Context) (int64, error) {
	if !r.Syncs() {
		return r.foreignRetention(ctx)
	}
	return lookUp[int64](ctx, r, http.MethodGet, RetentionPath, url.Values{})
}

// DeletedPath is where it gives the time up to which an earlier, shorter retention may have deleted samples, or 0.
const DeletedPath = "/terrace/v1/deleted"

// Deleted returns that time. A store of an earlier release fails.
func (r *Remote) Deleted(ctx context.Context) (int64, error) {
	if !r.Syncs() {
		return 0, errors.ErrUnsupported
	}
	return lookUp[int64](ctx, r, http.MethodGet, DeletedPath, url.Values{})
}

// NextStamp returns the position of the first stamp of an identity from a position on, in the ring that has kept the fewest, or 0.
func (r *Remote) NextStamp(ctx context.Context, id string, from plan.Position) (next plan.Position, _ error) {
	for _, one := range r.stores() {
		// Nearly always that very stamp is there, and a read of all time touches every block.
		kept, err := one.guard.hasMarker(ctx, one.guard.writer(id), from)
		if err != nil {
			return 0, err
		}
		if next = max(next, from); kept {
			continue
		}
		stamps, err := readMarkers(ctx, one.withMarkers(), one.guard.writer(id), from)
		if err != nil || len(stamps) == 0 {
			return 0, err
		}
		next = max(next, stamps[0].Position)
	}
	return next, nil
}
