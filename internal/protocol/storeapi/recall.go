package storeapi

import (
	"context"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// Recall tells an agent which sources it has written while its copy was not there.
var Recall = Method[RecallRequest, RecallReply]{"raw/recall"}

// RecallRequest asks for the sources that an agent last wrote before a time, and would still have samples of.
type RecallRequest struct {
	Agent   string
	Before  int64
	AtLeast objectlog.Position
	// During asks also for the sources that the agent may have written at those times.
	During pane.Spans `cbor:",omitempty"`
	// After leaves out the sources up to that one.
	After    plan.Source     `cbor:",omitempty"`
	Lifetime header.Lifetime `cbor:",omitzero"`
}

// RecallReply has at most MaxListed sources.
type RecallReply struct {
	Sources []plan.Source
	// IsWhole says that there are no more, and that the log has no gap in which it could have lost some.
	IsWhole bool
	// HasMore says that more sources follow these.
	HasMore bool `cbor:",omitempty"`
	// IsBelieved says that no gap has taken writes of the agent that its copy may lack. IsDoubted says the opposite.
	// A node that ignores During sets neither.
	IsBelieved, IsDoubted bool `cbor:",omitempty"`
	// Clock is the owner's, in Unix milliseconds.
	Clock int64
}

// Recall calls a log's owner.
func (c *Client) Recall(ctx context.Context, log int, request RecallRequest) (RecallReply, error) {
	return call(ctx, c, Recall, log, request)
}
