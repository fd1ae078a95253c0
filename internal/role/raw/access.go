package raw

import (
	"net/http"
	"strings"

	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// ownMarkers refuses a marker of a writer that the caller is not.
func ownMarkers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A marker that cannot be read is refused further on.
		if marker, given, err := rawclient.MarkerOf(r.URL.Query()); err == nil && given {
			// A member's name is its agent's id, or that and ~N. No id in a certificate has a ~.
			id, _, _ := strings.Cut(marker.Writer, "~")
			writer := wire.Identity{Role: wire.Agent, ID: id}
			if strings.HasPrefix(marker.Writer, "@") { // no agent's id starts so
				caller, _ := wire.Caller(r.Context())
				writer = wire.Identity{Role: wire.Controller, ID: caller.ID}
			}
			if err := wire.CheckCaller(r.Context(), writer); err != nil {
				http.Error(w, err.Error(), http.StatusForbidden)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}
