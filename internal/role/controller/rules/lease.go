package rules

import (
	"maps"
	"slices"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/store"
)

// MaxGroups bounds one member's lease, whose record is written again at each renewal.
const MaxGroups = 200_000

// lease is the record of the replica groups that one member has. No group is in two.
type lease struct {
	// Serial rises with each renewal. Taken is that of the last renewal that took groups.
	Serial, Taken int64
	// Groups is sorted, and not empty.
	Groups []controlapi.Group
}

// Holder is a member with a lease, as of one renewal.
type Holder struct {
	plan.Member
	Serial int64
}

// Rivals returns the other members that have any of the groups which a request would take, sorted by name.
func (s *State) Rivals(r controlapi.LeaseRequest) (rivals []Holder) {
	for _, name := range slices.Sorted(maps.Keys(s.leases)) {
		l := s.leases[name]
		if name != r.Member && slices.ContainsFunc(r.Take, func(g controlapi.Group) bool { return contains(l.Groups, g) }) {
			rivals = append(rivals, Holder{s.members[name].Member, l.Serial})
		}
	}
	return rivals
}

// Renewal returns the holder whose lease a write renews, if it does. s must have applied the write.
func (s *State) Renewal(w store.Write) (name string, serial int64, ok bool) {
	if name, ok = strings.CutPrefix(w.Key, leasePrefix); !ok || s.leases[name] == nil {
		return "", 0, false
	}
	return name, s.leases[name].Serial, true
}

// Lease renews a member's lease and changes its groups. First it ends the leases of the holders that
// have been found gone, unless they have renewed since.
func (c *Change) Lease(r controlapi.LeaseRequest, gone []Holder) (reply controlapi.LeaseReply, err error) {
	var next lease
	if old := c.leases[r.Member]; old != nil {
		next = *old
	}
	switch m := c.members[r.Member]; {
	case !c.Upgraded():
		return reply, wire.Errorf(wire.NotReady, "a controller replica is of an older release; upgrade all of them")
	case m == nil || m.Agent != r.Agent:
		return reply, wire.Errorf(wire.Invalid, "%.100q is not a member of agent %.100q", r.Member, r.Agent)
	case len(r.Notes) > controlapi.MaxNotes || slices.ContainsFunc(slices.Collect(maps.Values(r.Notes)), isTooLong):
		return reply, wire.Errorf(wire.Invalid, "a renewal may have %d notes of %d bytes", controlapi.MaxNotes, controlapi.MaxNoteBytes)
	case len(r.Take) > 0 && len(next.Groups)+len(r.Take) > MaxGroups:
		return reply, wire.Errorf(wire.Invalid, "one agent takes at most %d groups of replicated series; send some pairs to another", MaxGroups)
	}
	for _, h := range gone {
		if l := c.leases[h.Name]; l != nil && l.Serial == h.Serial {
			if c.putLease(h.Name, nil); c.Current() {
				m := *c.members[h.Name]
				m.CutOff = h.Serial
				c.putMember(h.Name, &m)
			}
		}
	}
	reply.Noted = c.Current() && r.Serial == next.Serial
	next.Groups = slices.Clone(next.Groups)
	if r.Serial >= next.Taken {
		drop := slices.Sorted(slices.Values(r.Drop))
		next.Groups = slices.DeleteFunc(next.Groups, func(g controlapi.Group) bool { return contains(drop, g) })
	}
	// Following the clock keeps a lease that ended and began again from repeating a serial.
	next.Serial = max(next.Serial+1, c.now)
	if reply.Noted {
		c.keepNotes(r.Member, next, r.Notes)
	}
	if rivals := c.Rivals(r); len(rivals) > 0 {
		reply.Holder = &rivals[0].Member
	} else if len(r.Take) > 0 {
		next.Taken, reply.Notes = next.Serial, c.notesOn(r.Take)
		next.Groups = slices.Compact(slices.Sorted(slices.Values(append(next.Groups, r.Take...))))
	}
	if reply.Serial, reply.Held = next.Serial, next.Groups; len(next.Groups) == 0 {
		c.putLease(r.Member, nil)
	} else {
		c.putLease(r.Member, &next)
	}
	return reply, nil
}

func isTooLong(note []byte) bool { return len(note) > controlapi.MaxNoteBytes }

func (c *Change) putLease(member string, l *lease) {
	if remember(c.oldLeases, member, c.leases[member], l) {
		set(c.leases, member, l)
	}
}

func contains(sorted []controlapi.Group, g controlapi.Group) bool {
	_, found := slices.BinarySearch(sorted, g)
	return found
}
