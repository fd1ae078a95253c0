package controlapi

import (
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// Lease renews a member's lease, and changes the replica groups that it covers.
//
// Only the agent that sees every replica of a series can tell which samples repeat each other. So each group of
// replicated series is leased to one member, and others refuse it until that member has been gone for TakeoverAfter.
var Lease = wire.Method[LeaseRequest, LeaseReply]{Name: "controller/lease"}

// TakeoverAfter is how long a member must have neither renewed its lease nor stored a marker to lose the lease.
const TakeoverAfter = 2 * time.Minute

// Group is the hash of the labels that name a group of replicated series.
type Group uint64

// LeaseRequest may be sent again, and may arrive late.
type LeaseRequest struct {
	Agent, Member string
	// Take are the groups of one write. The member gets all of them or none.
	Take []Group
	// Drop are groups that the member has stopped writing. Serial is that of the last reply. Drop is ignored if groups
	// have been taken since, because a request that arrives late would otherwise drop one that is in use again.
	Drop   []Group
	Serial int64
	// Notes are for whoever takes these groups next. There are at most MaxNotes, of MaxNoteBytes each.
	// They are ignored unless Serial is that of the last renewal, so that one which arrives late replaces no newer one.
	Notes map[Group][]byte `cbor:",omitempty"`
}

// MaxNotes and MaxNoteBytes bound the notes of a request.
const MaxNotes, MaxNoteBytes = 1000, 512

// Note is what the last holder of a group has said of it. Only agents read its body.
type Note struct {
	Body []byte
	// LastHeard is the time of that holder's last renewal, if it then lost its lease. What it did later is unknown.
	LastHeard int64 `cbor:",omitempty"`
}

// LeaseReply is sent once the renewal is committed.
type LeaseReply struct {
	Serial int64
	// Held are all the member's groups, sorted.
	Held []Group
	// Holder is set if Take was refused, to a member that has one of those groups.
	Holder *plan.Member
	// Yield asks a refused member to drop its groups, because another is waiting for them. If each replica of a pair
	// writes to an agent of its own, each agent gets some of the groups, and both senders would wait for ever.
	Yield bool
	// Notes are those on the groups of Take, if it was granted. Noted says that the request's are kept.
	Notes map[Group]Note `cbor:",omitempty"`
	Noted bool           `cbor:",omitempty"`
}
