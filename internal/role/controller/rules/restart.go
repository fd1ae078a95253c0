package rules

import (
	"maps"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// sameStart is how far a process's two accounts of when it started may differ. Two starts of a replica are further apart.
	sameStart = 3 * second
	// loggedWithin is how far a replica's log may end before its last answer.
	loggedWithin = 10 * second
)

// isIntact reports whether a replica that has restarted has all that it had when it was last seen.
// A second restart does not wipe out a recent one that lost writes, since a miss of another replica may yet be learnt.
func (known Machine) isIntact(m rawclient.Machine) bool {
	recovering := known.Tally.Restarted != 0 && !known.Tally.Intact && known.Seen-known.Tally.Restarted < rawclient.SyncDelay.Milliseconds()
	return m.IntactSince != 0 && m.IntactSince <= known.Started+sameStart && m.Logged >= known.Seen-loggedWithin && known.Damaged == 0 && !recovering
}

// lostNothing reports whether the restart of one replica has left each write on two, whatever the others have missed.
// Its word counts only if no other has been down since it died: several at once point to the power.
func (r Ring) lostNothing(restarted string, died int64) bool {
	for address, m := range r.Machines {
		if address != restarted && (m.Missed != 0 || m.Starting || m.Tally.Restarted > died) {
			return false
		}
	}
	return r.Machines[restarted].Tally.Intact
}

// admitted returns the next Ring.Lost, and the spans that are new in it. Behind a load balancer nothing shows
// what the other replicas have missed, so none of them covers for one that has lost writes.
func (r Ring) admitted(s Sighting) (known map[string]int64, lost pane.Spans) {
	oldest := max(s.Now-unmerged, 1)
	known = maps.Clone(r.Lost)
	maps.DeleteFunc(known, func(_ string, end int64) bool { return end <= oldest })
	for _, m := range s.Machines {
		for name, span := range m.Lost {
			if span.To <= max(known[name], oldest) {
				continue
			}
			// What a replica lost before the watch began is left to the pulses.
			if known = with(known, name, span.To); r.Pulse != 0 && r.Watched != 0 && span.To > r.Watched {
				lost = lost.Union(pane.Set(pane.Span{From: min(max(span.From, oldest), s.Now), To: s.Now}))
			}
		}
	}
	return known, lost
}
