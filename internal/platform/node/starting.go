package node

import (
	"net/http"
	"strings"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// heldPaths are the prefixes of the requests that each role holds while it starts.
var heldPaths = map[wire.Role]string{wire.Engine: "/api/"}

// whenStarted holds the queries that a starting node takes, since dashboards and rulers do not retry.
// Senders and other nodes do, and have others to ask, so they get a 503 for a route that the role may not have
// registered yet. A 404 would make senders drop data.
func (n *Node) whenStarted(role wire.Role, mux *http.ServeMux) http.Handler {
	prefix, holds := heldPaths[role]
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if holds && strings.HasPrefix(r.URL.Path, prefix) {
			select {
			case <-n.held.Done():
			case <-r.Context().Done():
			}
		}
		if n.ready.Load() == nil {
			if _, pattern := mux.Handler(r); pattern == "" {
				http.Error(w, "starting; try again", http.StatusServiceUnavailable)
				return
			}
		}
		mux.ServeHTTP(w, r)
	})
}
