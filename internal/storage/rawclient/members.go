package rawclient

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

const lostZone = "lost-%d-%d"

// LostZone is the zone under which a replica of Cortex tells its ring of the last span in which it may have lost writes.
func LostZone(lost pane.Span) string { return fmt.Sprintf(lostZone, lost.From, lost.To) }

// member is a replica of Cortex, as gossip shows it to any other.
type member struct{ ID, State, Zone string }

// readMembers returns none if they cannot be read.
func (r *Remote) readMembers(ctx context.Context, address *url.URL) []member {
	u := *address
	u.Path, u.RawPath = "/ingester/ring", ""
	resp, err := r.exchange(ctx, http.MethodGet, &u, nil, http.Header{"Accept": {"application/json"}})
	if err != nil {
		return nil
	}
	defer discard(resp)
	var ring struct{ Shards []member }
	_ = json.NewDecoder(resp.Body).Decode(&ring)
	return ring.Shards
}

// lostBy returns Machine.Lost.
func lostBy(members []member) (lost map[string]pane.Span) {
	lost = map[string]pane.Span{}
	for _, m := range members {
		var span pane.Span
		if _, err := fmt.Sscanf(m.Zone, lostZone, &span.From, &span.To); err == nil {
			lost[m.ID] = span
		}
	}
	return lost
}
