package rawclient

import (
	"context"
	"errors"
	"net/http"
	"net/url"
)

// RetentionPath is where the embedded store says how long it keeps samples: {"data": MILLISECONDS}.
const RetentionPath = "/terrace/v1/retention"

// Retention returns how long the store keeps samples, in milliseconds. Only the embedded store can tell.
func (r *Remote) Retention(ctx context.Context) (int64, error) {
	if !r.Syncs() {
		return 0, errors.ErrUnsupported
	}
	return lookUp[int64](ctx, r, http.MethodGet, RetentionPath, url.Values{})
}
