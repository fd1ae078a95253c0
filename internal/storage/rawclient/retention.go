package rawclient

import (
	"context"
	"errors"
	"net/http"
	"net/url"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// RetentionPath is where the embedded store says how long it keeps samples: {"data": MILLISECONDS}.
const RetentionPath = "/terrace/v1/retention"

// Retention returns how long the store keeps samples, in milliseconds. Only the embedded store can tell.
func (r *Remote) Retention(ctx context.Context) (int64, error) {
	if !r.Syncs() {
		return 0, errors.ErrUnsupported
	}
	return lookUp[int64](ctx, r, http.MethodGet, RetentionPath, url.Values{}, nil)
}

// ProcessPath is where the embedded store states its memory: {"data": {"used": BYTES, "ceiling": BYTES}}.
const ProcessPath = "/terrace/v1/process"

// Process returns the store's memory. Only the embedded store can tell.
func (r *Remote) Process(ctx context.Context) (memory.Figure, error) {
	if !r.Syncs() {
		return memory.Figure{}, errors.ErrUnsupported
	}
	return lookUp[memory.Figure](ctx, r, http.MethodGet, ProcessPath, url.Values{}, nil)
}
