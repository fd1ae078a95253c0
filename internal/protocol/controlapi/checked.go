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
	// Pulse is the last that the caller was told of for the first ring. A store that was restored with its catalog lacks it.
	Pulse plan.Position `json:",omitempty"`
}

// CheckedReply has no rings if the controller checks none, as in the middle of an upgrade.
type CheckedReply struct {
	Rings []RingCheck
	// Open has each loss that those checks found, until agents have mended it.
	Open []plan.Loss
	// Warned has those that answers must warn of. They come with the end of a refusal, so no answer falls between the two.
	Warned []plan.Loss `json:",omitempty"`
}

// RingCheck is the last check of one ring.
type RingCheck struct {
	// Before is how long before the request arrived it began. It is nil if there has been none.
	Before *time.Duration
	// Pulse is one that the ring has acknowledged, or 0.
	Pulse plan.Position
	// Started is the latest start of its machines that has been checked, or 0.
	Started int64 `json:",omitempty"`
}
