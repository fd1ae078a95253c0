package rawclient

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// StandingPath is where Terrace's own store answers a GET with its Start, and takes a PUT of its Standing.
const StandingPath = "/terrace/v1/standing"

// DirectLease is how long after Standing.DirectKnown Terrace's own store goes on taking writes without an agent.
const DirectLease = 30 * time.Second

// AnotherRun is a Standing.Started that no store has.
const AnotherRun = -1

// Start tells one run of Terrace's own store from another.
type Start struct {
	// Started is by its clock, in Unix milliseconds.
	Started int64         `json:"started"`
	Uptime  time.Duration `json:"uptime"`
	// Direct counts the writes without an agent that it has been sent.
	Direct int64 `json:"direct"`
	// Oldest, unless 0, is the first time of the added blocks that it is counting as such writes.
	Oldest int64 `json:"oldest,omitempty"`
	// Follows is the Started of the run before it, if the folder is as that one left it at a clean stop.
	Follows int64 `json:"follows,omitempty"`
	// Origin is that of its folder.
	Origin durable.Origin `json:"origin"`
}

// Standing is what the leader knows of Terrace's own store, whose query API goes by it.
type Standing struct {
	// Started is that of the run which the leader has checked.
	Started int64       `json:"started"`
	Losses  []plan.Loss `json:"losses"`
	// DirectKnown is the Uptime of the last Start whose direct writes the catalog knows of, or 0.
	DirectKnown time.Duration `json:"direct_known,omitempty"`
}

// ownMachine has no address, since a store may be resumed on another port. A store of an earlier release does not tell its start.
func (r *Remote) ownMachine(ctx context.Context) Machine {
	resp, err := r.reach(ctx, http.MethodGet, route{pool: r.base, path: StandingPath}, nil, http.Header{})
	if err != nil {
		return Machine{Silent: !isUnknown(err)}
	}
	defer discard(resp)
	var start Start
	if json.NewDecoder(io.LimitReader(resp.Body, 1024)).Decode(&start) != nil {
		return Machine{Silent: ctx.Err() != nil}
	}
	return Machine{Started: start.Started, Uptime: start.Uptime, Direct: start.Direct, Oldest: start.Oldest, Follows: start.Follows, Origin: start.Origin}
}

// WritersPath is where Terrace's own store answers Writers.
const WritersPath = "/terrace/v1/writers"

// Writers returns the newest marker of each member that has written samples lately. For Terrace's own store that is since
// about the last call, and for another after a position. If some rings fail, it returns those of the others too.
func (r *Remote) Writers(ctx context.Context, after plan.Position) (newest map[string]plan.Position, _ error) {
	if !r.Syncs() {
		return r.ReadWriters(ctx, after)
	}
	resp, err := r.reach(ctx, http.MethodGet, route{pool: r.base, path: WritersPath}, nil, http.Header{})
	if err != nil {
		return nil, err
	}
	defer discard(resp)
	err = json.NewDecoder(io.LimitReader(resp.Body, 64<<20)).Decode(&newest)
	return newest, err
}

// ReadWriters is Writers by the markers after a position, in any store.
func (r *Remote) ReadWriters(ctx context.Context, after plan.Position) (map[string]plan.Position, error) {
	members := labels.MustNewMatcher(labels.MatchNotRegexp, writerLabel, `@.*|.*~(intent|shared|resent-\d+)`)
	found, err := eachPart(r, func(part *Remote) (map[string][]Marker, error) {
		return readMatching(ctx, part.withMarkers(), members, after)
	})
	newest := map[string]plan.Position{}
	for _, some := range found {
		for member, markers := range some {
			for _, m := range markers {
				if !m.Changed.Empty() {
					newest[member] = m.Position
				}
			}
		}
	}
	return newest, err
}

// Tell gives Terrace's own store its standing. It reaches one without the stamp too, which so learns that it is not a new store.
func (r *Remote) Tell(ctx context.Context, standing Standing) error {
	body, err := json.Marshal(standing)
	if err != nil {
		return err
	}
	resp, err := r.reach(unguarded(ctx), http.MethodPut, route{pool: r.base, path: StandingPath}, body, http.Header{"Content-Type": {"application/json"}})
	if err == nil {
		discard(resp)
	}
	return err
}

func isUnknown(err error) bool {
	status, ok := errors.AsType[*statusError](err)
	return ok && status.status == http.StatusNotFound
}
