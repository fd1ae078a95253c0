package agent

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/steady"
)

const (
	// storeTimeLife is how long a reading of the store's clocks is carried on, and storeTimeout how long it is waited for.
	storeTimeLife, storeTimeout = 30 * time.Second, 2 * time.Second
)

// clocked is a raw store that tells the time. See rawclient.Remote.CommonTime.
type clocked interface {
	CommonTime(ctx context.Context, writer string) (time.Time, error)
}

// storeTime is what a store's clocks showed, or the zero time if they did not answer, and when they were asked.
type storeTime struct{ showed, at time.Time }

// clock returns the time to issue a batch's positions at.
//
// A step of the wall clock counts once it has lasted, and the samples agree with it. A store on the same machine would take
// a position from the wrong time, and refuse the next ones once the clock is set right.
// A raw store refuses markers from its future, so an agent whose clock seems to be ahead goes by the samples, which the store took.
func (w *writer) clock(b *batch) int64 {
	wall, read := w.wall(), w.steady.Doubt
	if wall.Sub(time.UnixMilli(b.newest)).Abs() <= steady.Tolerance {
		read = w.steady.Read
	}
	now := w.bound(read(wall)).UnixMilli()
	if w.clockAhead {
		return min(now, b.newest)
	}
	return now
}

// bound keeps a position from jumping far ahead of a foreign store's clocks. The samples do not show that if the agent has scraped them,
// nor does a refusal if the replica that it writes to shares its machine. The embedded store lets a writer go on from such a position.
func (w *writer) bound(now time.Time) time.Time {
	store, ok := w.store.(clocked)
	w.own.mu.Lock()
	last := time.UnixMilli(int64(w.own.sequence.published))
	w.own.mu.Unlock()
	if !ok || !w.intake.shared || now.Sub(last) <= steady.Tolerance {
		return now
	}
	if age := time.Since(w.storeTime.at); age > storeTimeLife || w.storeTime.showed.IsZero() && age > storeTimeout {
		ctx, cancel := context.WithTimeout(context.Background(), storeTimeout)
		defer cancel()
		showed, _ := store.CommonTime(ctx, w.member) // A store that is down takes no marker, and a later try withdraws it.
		w.storeTime = storeTime{showed, time.Now()}
	}
	if stores := w.storeTime.showed.Add(time.Since(w.storeTime.at)); !w.storeTime.showed.IsZero() && now.Sub(stores) > steady.Tolerance {
		return stores
	}
	return now
}
