package admin

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Engine is what the routes that engines answer themselves need.
type Engine interface {
	Wait(context.Context) (generation uint64, err error)
	Fallbacks(context.Context) []query.Fallback
}

// Waited is the outcome of a wait.
type Waited struct {
	// Generation is 0 if no plan is installed.
	Generation uint64 `json:"generation"`
}

// RegisterEngine serves the routes that need no controller.
func RegisterEngine(mux *http.ServeMux, e Engine) {
	mux.HandleFunc("GET "+Prefix+"wait", func(w http.ResponseWriter, r *http.Request) {
		timeout, err := time.ParseDuration(r.URL.Query().Get("timeout"))
		if err != nil {
			refuse(w, http.StatusBadRequest, wire.Errorf(wire.Invalid, "give a timeout such as 30s"))
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), timeout)
		defer cancel()
		generation, err := e.Wait(ctx)
		if wire.Is(err, wire.Invalid) { // waiting longer would not help
			refuse(w, http.StatusConflict, wire.ErrorOf(err))
			return
		}
		if err != nil {
			refuse(w, http.StatusServiceUnavailable, wire.Errorf(wire.NotReady, "%v", err))
			return
		}
		respond(w, http.StatusOK, Waited{generation})
	})
	mux.HandleFunc("GET "+Prefix+"fallbacks", func(w http.ResponseWriter, r *http.Request) {
		respond(w, http.StatusOK, e.Fallbacks(r.Context()))
	})
}

// Wait returns once the newest generation serves every planned query and reflects every write
// acknowledged before the call. After timeout it fails with wire.NotReady, and says what is lacking.
func (c Client) Wait(ctx context.Context, timeout time.Duration) (Waited, error) {
	return call[Waited](ctx, c, http.MethodGet, "wait?"+url.Values{"timeout": {timeout.String()}}.Encode(), nil)
}

// Fallbacks returns the queries that engines lately answered from raw.
func (c Client) Fallbacks(ctx context.Context) ([]query.Fallback, error) {
	return call[[]query.Fallback](ctx, c, http.MethodGet, "fallbacks", nil)
}
