package admin

import (
	"context"
	"net/http"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Alerting is what decides how long an engine's alerts can wait for late samples.
type Alerting struct {
	// Patience is that of a rule which sets none.
	Patience     int64             `json:"patience"`
	SourceLabels plan.SourceLabels `json:"source_labels"`
}

// RegisterAlerting serves an engine's settings.
func RegisterAlerting(mux *http.ServeMux, settings func() Alerting) {
	mux.HandleFunc("GET "+Prefix+"alerting", func(w http.ResponseWriter, _ *http.Request) { respond(w, http.StatusOK, settings()) })
}

// Alerting returns the engine's settings.
func (c Client) Alerting(ctx context.Context) (Alerting, error) {
	return call[Alerting](ctx, c, http.MethodGet, "alerting", nil)
}
