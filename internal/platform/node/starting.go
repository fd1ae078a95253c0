package node

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// readyWait is how long requests are held for an engine that has read its disk and is still not ready.
// One that is cut off may never be, and its own refusal says why.
const readyWait = 10 * time.Second

// ErrCatchingUp is in the readiness of a node that can answer requests already, with the help of others.
var ErrCatchingUp = errors.New("this node is catching up")

// whenStarted holds the API requests that a starting engine takes, since dashboards and rulers do not retry.
// Senders and other nodes do, and have others to ask, so they get a 503 for a route that the role may not have
// registered yet. A 404 would make senders drop data.
func (n *Node) whenStarted(mux *http.ServeMux) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/api/") {
			select {
			case <-n.started:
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

// endHold lets the held requests go once the node can answer them, has had readyWait to get there, or is stopping.
func (n *Node) endHold(ctx context.Context) {
	const every = 5 * time.Millisecond
	defer close(n.started)
	for n.ready.Load() == nil && await.Sleep(ctx, every) {
	}
	ctx, cancel := context.WithTimeout(ctx, readyWait)
	defer cancel()
	for err := n.readiness(); err != nil && !errors.Is(err, ErrCatchingUp) && await.Sleep(ctx, every); {
		err = n.readiness()
	}
}
