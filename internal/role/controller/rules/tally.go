package rules

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	pushLife = int64(rawclient.PushLife / time.Millisecond)
	// calmAfter is how long no write to a replica must have failed before it is filled. What is sent sooner may miss it too.
	calmAfter = 2 * int64(rawclient.TallyEvery/time.Millisecond)
)

// Tally is what is known of the writes between one replica and the others.
type Tally struct {
	// Name is the replica's own in its ring.
	Name string `cbor:",omitempty"`
	// Failed is rawclient.Tally's at the time At, for the start Of.
	Failed map[string]int64 `cbor:",omitempty"`
	At, Of int64            `cbor:",omitempty"`
	// Unreached is when another last failed to write to it, and Restarted when its own restart was last noticed.
	Unreached, Restarted int64 `cbor:",omitempty"`
	// Intact means that it came back from that restart with all that it had.
	Intact bool `cbor:",omitempty"`
	// Stocked means that it has a block.
	Stocked bool `cbor:",omitempty"`
	// Unmerged is how long its compactor had gone without getting through its work at the time At, over all its starts.
	Unmerged int64 `cbor:",omitempty"`
}

// tally returns the ring with each replica set behind that another has failed to write to, though it may never have been silent.
// exposed is when such a one missed writes that a restart may have taken from a second, while reads went on as if it were covered.
func (r Ring) tally(s Sighting, earlier []plan.Loss) (_ Ring, exposed pane.Spans) {
	if len(s.Machines) < rawclient.Replicated {
		return r, nil
	}
	r.Machines = maps.Clone(r.Machines)
	missed := map[string]pane.Span{} // by name
	for _, m := range s.Machines {
		known, ok := r.Machines[m.Address]
		if !ok || m.Tally == nil {
			continue
		}
		before, at := known.Tally, s.Now-m.Tally.Age.Milliseconds()
		known.Tally.Name, known.Tally.Failed, known.Tally.At, known.Tally.Of = m.Tally.Name, m.Tally.Failed, at, m.Started
		known.Tally.Unmerged = before.unmergedAt(at, m)
		if r.Machines[m.Address] = known; before.At == 0 {
			continue
		}
		since := before.At - pushLife
		if before.Of != m.Started {
			before.Failed, since = nil, s.Now-m.Uptime.Milliseconds()
		}
		var names []string
		if len(m.Tally.Shunned) <= len(s.Machines)/2 { // Otherwise it acknowledges nothing.
			names = slices.Clone(m.Tally.Shunned)
		}
		for name, n := range m.Tally.Failed {
			if n > before.Failed[name] {
				names = append(names, name)
			}
		}
		for _, name := range names {
			span := pane.Span{From: min(since, at), To: at}
			missed[name] = pane.Set(span, cmp.Or(missed[name], span)).Hull()
		}
	}
	for address, known := range r.Machines {
		span, ok := missed[known.Tally.Name]
		if !ok || known.Tally.Name == "" {
			continue
		}
		if known.Behind == 0 && slices.ContainsFunc(earlier, func(e plan.Loss) bool {
			other := r.Machines[e.Machine].Tally
			return e.Ring == s.Ring && e.State == plan.Covered && e.Machine != address && other.Restarted >= span.From && !other.Intact
		}) {
			exposed = exposed.Union(pane.Set(span))
		}
		known.Behind, known.Tally.Unreached = min(cmp.Or(known.Behind, span.From), span.From), max(known.Tally.Unreached, span.To)
		r.Machines[address] = known
	}
	return r, exposed
}
