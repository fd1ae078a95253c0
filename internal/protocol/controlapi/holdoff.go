package controlapi

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// A pause is drawn from a range that is half as long as the trouble has lasted, within these limits.
// At the longest, 40,000 agents that all want to enrol ask at about the rate that three replicas take.
const shortestHoldOff, longestHoldOff = 2 * time.Second, 20 * time.Second

// holdOff keeps an agent away from a controller that turned it away or was too slow. Slowness must count too:
// a controller that is behind with its handshakes never gets as far as saying that it is busy.
type holdOff struct {
	since, until time.Time
	cause        error
}

// next follows a call that failed. h may be nil. The pause is drawn from the request, which names the agent.
func (h *holdOff) next(began time.Time, request []byte, err error) *holdOff {
	now, since := time.Now(), began
	if h != nil && began.Sub(h.until) < time.Minute {
		since = h.since
	}
	within := min(max(now.Sub(since)/2, shortestHoldOff), longestHoldOff)
	draw := xxhash.Sum64(binary.AppendVarint(slices.Clip(request), now.UnixNano()))
	if wire.Is(err, wire.Busy) {
		err = wire.Errorf(wire.Unavailable, "%v; try again", err)
	}
	return &holdOff{since: since, until: now.Add(time.Duration(draw % uint64(within))), cause: err}
}
