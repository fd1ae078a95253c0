package raw

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/steady"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

var errClockInDoubt = errors.New("the raw store's clock has just been set forward, and it takes samples of the new time once that has lasted " +
	steady.Hold.String() + "; retry")

// clock is the store's time, by which it refuses what is from the future.
type clock struct {
	wall   func() time.Time
	steady steady.Clock
	slow   steady.Clock
}

// settleAfter is how long a step forward must last before the head follows it, which cannot be undone.
// If the step was right, the wait costs as much more time in the head.
const settleAfter = time.Hour

// settled is horizon without the steps forward that have not lasted for settleAfter.
// It follows a step back at once, since what is too old by it is refused for good.
func (c *clock) settled() int64 {
	wall := c.wall()
	return min(wall.UnixMilli(), c.steady.Read(wall).UnixMilli(), c.slow.ReadAfter(wall, settleAfter).UnixMilli()) + remotewrite.DefaultFuture.Milliseconds()
}

// horizon returns the latest time that a sample may have. One far ahead would make all the others too old.
// It fails if only a step that is still in doubt decides on some of the samples, since a refusal is for good.
func (c *clock) horizon(series []rawclient.Series) (int64, error) {
	wall := c.wall()
	horizon := c.steady.Read(wall).Add(remotewrite.DefaultFuture).UnixMilli()
	if byWall := wall.Add(remotewrite.DefaultFuture).UnixMilli(); byWall > horizon {
		for _, s := range series {
			if i, _ := rawclient.Find(s.Samples, horizon+1); i < len(s.Samples) && s.Samples[i].T <= byWall {
				return 0, errClockInDoubt
			}
		}
	}
	return horizon, nil
}

// checkMarker refuses a marker from the future. newest is the latest time in the store.
//
// If that is itself past the horizon, the store's clock was ahead for a while, and it took positions from writers whose
// clocks were too. Positions never fall, so those writers must be able to go on from there.
func checkMarker(m *rawclient.Marker, horizon, newest int64) error {
	if newest > horizon {
		horizon = newest + remotewrite.DefaultFuture.Milliseconds()
	}
	if m != nil && int64(m.Position) > horizon {
		return fmt.Errorf("marker %d of %q is %s; check both clocks", m.Position, m.Writer, tooNew)
	}
	return nil
}

// dated has answers give this clock's time in their Date, where other nodes read it.
func (c *clock) dated(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Date", c.steady.Read(c.wall()).UTC().Format(http.TimeFormat))
		next.ServeHTTP(w, r)
	})
}
