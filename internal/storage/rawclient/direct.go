package rawclient

import (
	"context"
	"errors"
	"net/http"
	"net/url"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// DirectPath is where the embedded store lists the writes that passed no agent. A POST takes the source labels as `label`,
// and as `marked` the Token of a list that has been dealt with. A GET gives only Waiting.
const DirectPath = "/terrace/v1/direct"

// DirectWrites are some that have ended, and that nobody has yet said are marked.
type DirectWrites struct {
	Changed map[plan.Source]pane.Span `json:"changed,omitempty"`
	Token   string                    `json:"token,omitempty"`
	// Waiting is how long the oldest of all has waited, in milliseconds.
	Waiting int64 `json:"waiting"`
}

// TakeDirectWrites strikes off the list with a token, which may be empty, and returns the next.
func (r *Remote) TakeDirectWrites(ctx context.Context, sourceLabels plan.SourceLabels, marked string) (DirectWrites, error) {
	if !r.Syncs() {
		return DirectWrites{}, errors.ErrUnsupported
	}
	return lookUp[DirectWrites](ctx, r, http.MethodPost, DirectPath, url.Values{"label": sourceLabels, "marked": {marked}})
}

// PeekDirectWrites returns only how long they have waited.
func (r *Remote) PeekDirectWrites(ctx context.Context) (DirectWrites, error) {
	if !r.Syncs() {
		return DirectWrites{}, errors.ErrUnsupported
	}
	return lookUp[DirectWrites](ctx, r, http.MethodGet, DirectPath, url.Values{})
}
