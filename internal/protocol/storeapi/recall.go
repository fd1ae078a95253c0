package storeapi

import (
	"context"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// Recall tells an agent that has lost its disk which sources it had written.
var Recall = Method[RecallRequest, RecallReply]{"raw/recall"}

// RecallRequest asks for the sources that an agent last wrote before a time, and would still have samples of.
type RecallRequest struct {
	Agent   string
	Before  int64
	AtLeast objectlog.Position
}

// RecallReply has at most MaxListed sources.
type RecallReply struct {
	Sources []plan.Source
	// IsWhole says that there are no more, and that the log has no gap in which it could have lost some.
	IsWhole bool
	// Clock is the owner's, in Unix milliseconds.
	Clock int64
}

// Recall calls a log's owner.
func (c *Client) Recall(ctx context.Context, log int, request RecallRequest) (RecallReply, error) {
	return call(ctx, c, Recall, log, request)
}
