package controlapi

import (
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// Checked asks the leader when it last checked each ring of the raw store for lost writes, and which losses are open.
var Checked = wire.Method[CheckedRequest, CheckedReply]{Name: "controller/checked"}

// CheckedPatience is the longest that the leader waits for a new check.
const CheckedPatience = time.Second

// CheckedRequest may ask for one ring to be checked anew, if its last check began over Within ago.
type CheckedRequest struct {
	Ring   *int
	Within time.Duration
}

// CheckedReply has no rings if the controller checks none, as in the middle of an upgrade.
type CheckedReply struct {
	Rings []RingCheck
	// Open has each loss that those checks found, until agents have mended it.
	Open []plan.Loss
}

// RingCheck is the last check of one ring.
type RingCheck struct {
	// Before is how long before the request arrived it began. It is nil if there has been none.
	Before *time.Duration
	// Pulse is one that the ring has acknowledged, or 0.
	Pulse plan.Position
}

// LossGuard says how well a node has kept its reads away from an open loss.
type LossGuard struct {
	Ring int `json:"ring"`
	// End is that of the loss's Arrived.
	End int64 `json:"end"`
	// For is how long each read that it let through has had the leader's check behind it, or its own knowledge of this loss.
	For time.Duration `json:"for"`
}

// Owed asks the leader whether the raw store may lack samples of some sources that another member has yet to send again.
var Owed = wire.Method[OwedRequest, OwedReply]{Name: "controller/owed"}

// OwedRequest comes from a member that is about to trust what the raw store shows of some sources.
type OwedRequest struct {
	Member  string
	Sources []plan.Source
	// Within is how old the checks of their rings may be.
	Within time.Duration
}

// OwedReply is the zero value if no other member has written the sources.
type OwedReply struct {
	// Owed are those that an open loss may have taken from another member, which has not confirmed it.
	Owed []plan.Source
	// Unchecked means that a ring could not be checked in time, so that more may be owed.
	Unchecked bool
	// Losses changes with each loss of those rings, and not when one is mended.
	Losses int64
}
