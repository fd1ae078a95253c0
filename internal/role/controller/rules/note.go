package rules

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// noteKept is how long a note outlasts its lease. Prometheus gives up a backlog after two hours.
const noteKept = 3 * hour

// note is the record of what the last holder of a replica group has left for the next.
type note struct {
	Body   []byte
	Member string
	// Serial is that of the renewal which brought it.
	Serial int64
	// Left is when the group was found to be in its member's lease no more, or 0.
	Left Age `cbor:",omitempty"`
}

func noteKey(g controlapi.Group) string { return notePrefix + strconv.FormatUint(uint64(g), 16) }

func (c *Change) putNote(g controlapi.Group, n *note) {
	if remember(c.oldNotes, g, c.notes[g], n) {
		set(c.notes, g, n)
	}
}

// keepNotes records a member's notes on the groups of its lease.
func (c *Change) keepNotes(member string, l lease, bodies map[controlapi.Group][]byte) {
	for g, body := range bodies {
		old := c.notes[g]
		same := old != nil && old.Member == member && old.Left == 0 && bytes.Equal(old.Body, body) && old.Serial > c.members[member].CutOff
		if contains(l.Groups, g) && !same {
			c.putNote(g, &note{Body: body, Member: member, Serial: l.Serial})
		}
	}
}

// notesOn returns the notes that there are on some groups.
func (s *State) notesOn(groups []controlapi.Group) map[controlapi.Group]controlapi.Note {
	notes := map[controlapi.Group]controlapi.Note{}
	for _, g := range groups {
		if n := s.notes[g]; n != nil {
			out := controlapi.Note{Body: n.Body}
			if m := s.members[n.Member]; m != nil && m.CutOff >= n.Serial {
				out.LastHeard = m.CutOff
			}
			notes[g] = out
		}
	}
	return notes
}

// AgeingNotes lists the groups whose notes AgeNotes would change, sorted.
func (s *State) AgeingNotes() (groups []controlapi.Group) {
	for g, n := range s.notes {
		if s.aged(g, n) != n {
			groups = append(groups, g)
		}
	}
	slices.Sort(groups)
	return groups
}

// AgeNotes takes the notes of groups that nobody writes one step towards their end.
func (c *Change) AgeNotes(groups []controlapi.Group) {
	for _, g := range groups {
		if n := c.notes[g]; n != nil {
			c.putNote(g, c.aged(g, n))
		}
	}
}

// aged returns n itself if it is not due to change.
func (s *State) aged(g controlapi.Group, n *note) *note {
	next := *n
	switch l := s.leases[n.Member]; {
	case l != nil && contains(l.Groups, g):
		next.Left = 0
	case n.Left == 0:
		next.Left = max(s.head.Age, 1)
	case s.head.Age-n.Left > noteKept:
		return nil
	}
	if next.Left == n.Left {
		return n
	}
	return &next
}
