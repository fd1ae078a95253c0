package replicas

import (
	"context"
	"maps"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// The raw store does not say whose a sample is. So the holder of a group leaves its Record at the controller, as a note for
// the next holder. It does so before it stores a new term's samples. If the controller is out of reach it goes on all the same,
// and the next holder trusts the note only up to the time at which the controller last heard from its writer.

// tellTimeout is how long a write waits for the controller to take a note.
const tellTimeout = time.Second

// leave has the next call take some records to the controller.
func (l *lease) leave(records Leaders) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for id, record := range records {
		if l.held[id] != nil {
			l.untold[id], _ = cbor.Marshal(record) // It has only numbers.
		}
	}
}

// tell sends the notes that the controller lacks. After a failure it leaves them to the renewals, so that writes do not wait again.
func (l *lease) tell(ctx context.Context) {
	if !l.hasNews() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, tellTimeout)
	defer cancel()
	if l.calling.Enter(ctx) != nil {
		return
	}
	defer l.calling.Leave()
	l.tellAll(ctx)
}

// tellAll is tell for the holder of the calling gate.
func (l *lease) tellAll(ctx context.Context) {
	for l.hasNews() && l.call(ctx, nil) == nil {
	}
}

func (l *lease) hasNews() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.untold) > 0 && !l.unheard
}

// someUntold returns as many notes as one call may carry. The caller holds mu.
func (l *lease) someUntold() map[controlapi.Group][]byte {
	if len(l.untold) <= controlapi.MaxNotes {
		return maps.Clone(l.untold)
	}
	some := map[controlapi.Group][]byte{}
	for id, body := range l.untold {
		if some[id] = body; len(some) == controlapi.MaxNotes {
			break
		}
	}
	return some
}

// handedOver returns the group that the last holder's note describes, or nil if there is no such note.
func (l *lease) handedOver(id controlapi.Group) *group {
	l.mu.Lock()
	defer l.mu.Unlock()
	h, g := l.held[id], &group{inherited: true}
	if h == nil || h.note == nil {
		return nil
	}
	note := *h.note
	if h.note = nil; cbor.Unmarshal(note.Body, &g.Record) != nil || len(g.Terms) == 0 {
		return nil
	}
	if note.LastHeard != 0 {
		g.interrupted = g.last().Leader
		g.doubtFrom = note.LastHeard + (renewEvery + callTimeout).Milliseconds() // Had it been in touch, it would have renewed by then.
	}
	return g
}

// retriesWithin is how far apart a sender's queues retry: Prometheus pauses for up to 5 s.
const retriesWithin = 7 * time.Second

// isRetry reports whether a replica has only just reached a group that this agent has taken over. The caller holds mu.
func (f *Filter) isRetry(g *group, r replica, now time.Duration) bool {
	if g.interrupted == nobody || g.takenOver+idleAfter < now {
		return false
	}
	if f.reached[r] == 0 {
		f.reached[r] = now
	}
	return now-f.reached[r] < retriesWithin
}

// mayBeInDoubt reports whether the last holder may yet store a sample, from a batch that it could not finish. Each queue sends
// that request again before any other. Storing its scrapes whole leaves the batch nothing to add.
func (h *hearing) mayBeInDoubt(s rawclient.Sample) bool {
	found := h.track.found
	return h.retry && h.group.interrupted == h.from && found < s.T && s.T-found <= h.target.every()*3/2
}
