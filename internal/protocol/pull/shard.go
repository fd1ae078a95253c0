package pull

import (
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// The methods of an aggregator.
var (
	ShardChanges = wire.Method[ShardChangesRequest, ShardChangesReply]{Name: "aggregator/changes2"}
	ShardPanes   = wire.Method[ShardPanesRequest, PanesReply]{Name: "aggregator/panes2"}
	// ShardWarm has the panes merged into the aggregator's cache, and returns only their size.
	ShardWarm = wire.Method[ShardPanesRequest, int64]{Name: "aggregator/warm2"}
	PartPanes = wire.Method[PartPanesRequest, PanesReply]{Name: "aggregator/part2"}
	// ShardPrepare asks the aggregator and the reachable agents of the shards whether a plan fits.
	ShardPrepare = wire.Method[ShardPrepareRequest, wire.Empty]{Name: "aggregator/prepare"}
	// ShardMeasure merges the sizes that the contributors of the shards report.
	ShardMeasure = wire.Method[ShardMeasureRequest, MeasureReply]{Name: "aggregator/measure"}
)

// Cursor is a shard's contributors with their revisions: a roster, and a position for each of its members.
// It names no aggregator, so any aggregator can carry on from it.
type Cursor struct {
	Roster    plan.Position
	Positions map[string]plan.Position
}

// ShardChangesRequest asks what was written to a shard's sources after a cursor.
type ShardChangesRequest struct {
	Shard int
	// Roster is the least roster position that the answer must cover.
	Roster plan.Position
	// After is nil if the caller holds no panes and wants only the current cursor.
	After *Cursor
	// Through is the newest time that the caller will evaluate before it asks again.
	Through int64
}

// ShardChangesReply covers every write to the roster's sources acknowledged before the request was sent.
type ShardChangesReply struct {
	Cursor  Cursor
	Changed pane.Changes
	// Behind has the sources that are behind at some time up to Through.
	Behind Behind
	// Clock is the aggregator's wall clock, by which an engine notices that its own is wrong.
	Clock int64
}

// ShardPanesRequest asks for panes merged over all of a shard's sources.
type ShardPanesRequest struct {
	Caller
	Shard int
	// Floor is a cursor that the panes must reflect.
	Floor Cursor
	// Wants all name one generation.
	Wants []Want
	// Known, if set, has for each want the digest of the panes that the engine of this id remembers.
	Engine string   `cbor:",omitempty"`
	Known  []uint64 `cbor:",omitempty"`
}

// PartPanesRequest asks an aggregator to gather one part of a summary from every shard and fold it.
type PartPanesRequest struct {
	Caller
	Floors map[int]Cursor
	Want   Want
}

// ShardPrepareRequest is the first phase of an install.
type ShardPrepareRequest struct {
	Shards []int
	PrepareRequest
}

// MeasureTime is how long an aggregator measures before it answers with what it has.
// Both together are within the time that a caller allows a plan.
const MeasureTime, PatientMeasureTime = 15 * time.Second, 45 * time.Second

// ShardMeasureRequest asks how large some summaries would be over the given shards.
type ShardMeasureRequest struct {
	Shards    []int
	Summaries []*plan.Summary
	// Patient allows PatientMeasureTime.
	Patient bool `json:",omitempty"`
}

// Time is how long the aggregator may take.
func (r ShardMeasureRequest) Time() time.Duration {
	if r.Patient {
		return PatientMeasureTime
	}
	return MeasureTime
}
