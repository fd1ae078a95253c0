package rawclient

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Behind a proxy, a store can be swapped for another with no new connection and no failed call.

// RunHeader names the run of Terrace's own store that has answered.
const RunHeader = "Terrace-Run"

// noteRun starts an era if an answer is from another run of that store than the one before.
func (g *guard) noteRun(resp *http.Response) {
	if run := resp.Header.Get(RunHeader); run != "" {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.run != run && g.run != "" {
			g.newEra()
		}
		g.run = run
	}
}

// confirm follows a write to another store, which does not say who it is. One read must show the stamp that was last found,
// and the write itself if that is a marker. Otherwise the store is checked afresh, and the write fails if that does.
//
// Samples need no read of their own if the marker that follows them goes to the same ring.
func (g *guard) confirm(ctx context.Context, series []Series) error {
	g.mu.Lock()
	stamp := g.stamp
	g.mu.Unlock()
	isMarker := len(series) == 1 && series[0].Labels.Has(writerLabel) && len(series[0].Samples) == 1
	if stamp.Writer == "" || ctx.Value(unguardedKey{}) != nil || !isMarker && !g.oneOfSeveral {
		return nil
	}
	wanted, from := []Marker{stamp}, stamp.Position
	if isMarker {
		written := Marker{Writer: series[0].Labels.Get(writerLabel), Position: plan.Position(series[0].Samples[0].T)}
		wanted, from = append(wanted, written), min(from, written.Position)
	}
	writers := make([]string, len(wanted))
	for i, m := range wanted {
		writers[i] = m.Writer
	}
	lacks := func(found map[string][]Marker, wanted []Marker) bool {
		return slices.ContainsFunc(wanted, func(m Marker) bool { return !HasMarker(found[m.Writer], m.Position) })
	}
	limited, cancel := context.WithTimeout(unguarded(ctx), routinePatience)
	defer cancel()
	// As in verify, a routine check that cannot be made stops nothing.
	if found, err := readWriters(limited, g.remote.withMarkers(), writers, from-1); err != nil || !lacks(found, wanted) {
		return nil //nolint:nilerr // see above
	}
	g.newEra()
	found, err := readWriters(ctx, g.remote.withMarkers(), writers, from-1) // This one passes the guard, which takes any stamp.
	if err != nil {
		return fmt.Errorf("reading a write back: %v", err) //nolint:errorlint // a status would pass for the answer to the write
	} else if lacks(found, wanted[1:]) {
		return fmt.Errorf("%w: a marker. Check that --raw-url and --raw-write-url name one store", ErrUnfit)
	}
	return nil
}
