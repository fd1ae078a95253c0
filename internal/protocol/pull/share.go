package pull

import (
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// AgentShare lets the controller tell a member that another has claimed some of its sources.
var AgentShare = wire.Method[ShareRequest, wire.Empty]{Name: "agent/share"}

// ShareRequest names the member and those sources.
type ShareRequest struct {
	Member  string
	Sources []plan.Source
	// Finish has the agent answer only once the write has ended that it may have begun as the only writer.
	Finish bool `cbor:",omitempty"`
}
