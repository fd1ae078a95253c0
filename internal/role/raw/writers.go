package raw

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// writersKept is several of the leader's looks.
const writersKept = 5 * time.Second

// writers has the newest marker of each member that has just stored one. The leader remembers them, and so can tell an agent
// that its disk has gone back together with the store's.
type writers struct {
	mu     sync.Mutex
	newest map[string]written
}

type written struct {
	position plan.Position
	at       time.Time
}

type forwarder = func(context.Context, remotewrite.Forward) ([]rawclient.Refusal, error)

func (ws *writers) noting(next forwarder) forwarder {
	ws.newest = map[string]written{}
	return func(ctx context.Context, f remotewrite.Forward) ([]rawclient.Refusal, error) {
		refusals, err := next(ctx, f)
		if err == nil && f.Marker != nil && f.Attempt != nil && len(f.Series) > 0 {
			ws.mu.Lock()
			defer ws.mu.Unlock()
			ws.newest[strings.Clone(f.Marker.Writer)] = written{f.Marker.Position, time.Now()}
		}
		return refusals, err
	}
}

func (ws *writers) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	positions := map[string]plan.Position{}
	ws.mu.Lock()
	for member, newest := range ws.newest {
		positions[member] = newest.position
	}
	maps.DeleteFunc(ws.newest, func(_ string, newest written) bool { return time.Since(newest.at) > writersKept })
	ws.mu.Unlock()
	_ = json.NewEncoder(w).Encode(positions) // a caller that has gone asks again
}
