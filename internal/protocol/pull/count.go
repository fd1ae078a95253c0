package pull

import (
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// AgentCount lets the controller compare an agent's copy of a source with the raw store.
var AgentCount = wire.Method[CountRequest, CountReply]{Name: "agent/count"}

// CountRequest asks how many samples a member has of a source in a span.
type CountRequest struct {
	Member string
	Source Owned
	Span   pane.Span
	// Metrics, unless empty, are all that is counted.
	Metrics []string `cbor:",omitempty"`
}

// CountReply answers a CountRequest.
type CountReply struct {
	Samples int
	// Whole means that the agent takes those for all that the raw store has, and would make panes of them.
	Whole bool
}
