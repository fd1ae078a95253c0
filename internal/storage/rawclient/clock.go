package rawclient

import (
	"context"
	"net/http"
	"time"
)

// CommonTime is Now for a writer of markers, by the clocks of most machines of its ring. One of them may share the writer's wrong clock,
// and would pass a position that the others refuse. If no two agree, it is the earliest.
func (r *Remote) CommonTime(ctx context.Context, writer string) (time.Time, error) {
	machines := r.stores()[RingOf(r, writer)].machines
	if len(machines) < Replicated {
		return r.Now(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, rollCall/2)
	defer cancel()
	type reading struct {
		at  time.Time
		err error
	}
	readings := make(chan reading, len(machines))
	for _, m := range machines {
		go func() {
			var read reading
			resp, err := m.aside.getRoot(ctx, m.url, "/ready")
			if read.err = err; err == nil {
				read.at, read.err = http.ParseTime(resp.Header.Get("Date"))
				discard(resp)
			}
			readings <- read
		}()
	}
	var (
		earliest time.Time
		heard    []time.Time
	)
	for range machines {
		read := <-readings
		if read.err != nil {
			continue
		}
		for _, other := range heard {
			if other.Sub(read.at).Abs() < time.Minute {
				return read.at, nil
			}
		}
		if heard = append(heard, read.at); len(heard) == 1 || read.at.Before(earliest) {
			earliest = read.at
		}
	}
	if len(heard) == 0 {
		return r.Now(ctx) // a store that is not Cortex
	}
	return earliest, nil
}
