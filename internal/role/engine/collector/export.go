package collector

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/columns"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// The three steps of a copy, as its source serves them. copy.go has the receiver's side, and says why each is needed.
var (
	// offerMethod returns the fresh panes of each summary. There are none of one that the engine does not hold.
	offerMethod = wire.Method[[]SummaryID, []pane.Spans]{Name: "engine/offer2"}
	// ReachMethod returns once the engine's cursors have reached the caller's. The reply is the engine's era.
	ReachMethod = wire.Method[[]objectlog.Position, uint64]{Name: "engine/reach2"}
	// ExportMethod returns those of the wanted panes that are still fresh.
	ExportMethod = wire.Method[ExportRequest, ExportReply]{Name: "engine/export4"}
)

// ExportRequest asks for some panes.
type ExportRequest struct {
	// Era is the one whose cursors reached the caller's. A later era may have an older disk, or a store that has gone back.
	Era    uint64
	PlanID uint64
	Wants  []pull.Want
}

// ExportReply has those of them that are fresh.
type ExportReply struct {
	Pieces []exported
	// Reflects stands for all the records that the pieces reflect.
	Reflects []objectlog.Position
	// Gaps are the open ones that the pieces may show.
	Gaps []query.Gap `cbor:",omitempty"`
}

// exported is every pane of a span of one want.
type exported struct {
	Want  int
	Span  pane.Span
	Block *summary.Block
	// Blank, in place of a block, says that all the panes are empty.
	Blank bool `cbor:",omitempty"`
}

// ServeCopies registers the methods by which other engines copy panes from this one.
func (c *Collector) ServeCopies(s wire.Server) {
	offerMethod.Handle(s, c.offer)
	ReachMethod.Handle(s, c.ReachCursors)
	ExportMethod.Handle(s, c.Export)
}

func (c *Collector) offer(_ context.Context, ids []SummaryID) ([]pane.Spans, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	offers := make([]pane.Spans, len(ids))
	// An engine whose rounds have stopped would never reach the caller's cursors.
	if c.completed == 0 || c.clock.Now().Sub(time.UnixMilli(c.asOf)) > ReadyLag {
		return offers, nil
	}
	for i, id := range ids {
		if l := c.ledger(id); l != nil {
			offers[i] = l.fresh
		}
	}
	return offers, nil
}

// ReachCursors serves ReachMethod. Positions have no order. But a cursor that is read after the call, and lies in one history with
// the caller's cursors, has all their records.
func (c *Collector) ReachCursors(ctx context.Context, cursors []objectlog.Position) (era uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, ReachTimeout)
	defer cancel()
	c.mu.RLock()
	before := c.rounds
	c.mu.RUnlock()
	c.RoundSoon()
	var headPositions storeapi.Positions
	err := c.await(ctx, func() bool {
		era, headPositions = c.era, c.headPositions
		return c.completed > before
	})
	if err != nil {
		return 0, err
	}
	_, err = pull.Confirm(ctx, c.raw, headPositions, cursors)
	return era, err
}

// Export serves ExportMethod.
func (c *Collector) Export(ctx context.Context, request ExportRequest) (reply ExportReply, err error) {
	refusal := c.processor.Do(ctx, schedule.Work{Kind: "export"}, func(context.Context) {
		reply.Pieces, err = c.exportPanes(memory.HoldOf(ctx), request.PlanID, request.Wants)
	})
	reflects, sameEra := c.positionsIn(request.Era)
	if !sameEra {
		return ExportReply{}, wire.Errorf(wire.NotReady, "engine %s has restarted or dropped its panes since the copy began", c.id)
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	reply.Reflects = reflects
	reply.Gaps = slices.DeleteFunc(slices.Clone(c.gaps), func(gap query.Gap) bool { return gap.Cleared != 0 })
	return reply, cmp.Or(refusal, err)
}

// exportCopies counts a block, its encoding, and the reply that the encoding is copied into.
const exportCopies = 3

// exportPanes returns the confirmed panes of wants. They stay charged to hold until the request ends.
func (c *Collector) exportPanes(hold *memory.Hold, planID uint64, wants []pull.Want) (all []exported, _ error) {
	for i, held := range c.confirmedPanes(planID, wants) {
		blank := held.spans.Intersect(held.panes.Blank())
		for _, span := range blank {
			all = append(all, exported{Want: i, Span: span, Blank: true})
		}
		for _, span := range held.spans.Subtract(blank) {
			block, err := held.panes.Charging(hold).Export(held.summary, span)
			if err == nil {
				err = hold.Add(exportCopies * block.Bytes())
			}
			if errors.Is(err, memory.ErrShort) {
				return nil, wire.Errorf(wire.Busy, "%v", err)
			}
			// Panes that the disk has damaged are left out, and the caller gets them from the agents.
			if err == nil {
				all = append(all, exported{Want: i, Span: span, Block: block})
			}
		}
	}
	return all, nil
}

// confirmedPanes is some panes that a round has found untouched since they landed.
type confirmedPanes struct {
	summary *plan.Summary
	panes   columns.Panes
	spans   pane.Spans
}

// confirmedPanes returns the confirmed panes of each want, as of one moment. So they all reflect the same writes, and their receiver
// may treat them as the result of one pull. A pane that has just landed could have a write that its neighbours lack.
func (c *Collector) confirmedPanes(planID uint64, wants []pull.Want) []confirmedPanes {
	c.mu.RLock()
	defer c.mu.RUnlock()
	all := make([]confirmedPanes, len(wants))
	for i, want := range wants {
		if l := c.ledger(SummaryID{want.Key, planID}); l != nil {
			fresh := l.fresh.Intersect(pane.Set(l.summary.Grid.Snap(want.Span)))
			held := pane.Coverage{Runs: []pane.Run{{Spans: fresh, AsOf: c.asOf}}, Landings: c.landingsOf(l), Settled: c.landedBefore}
			all[i] = confirmedPanes{l.summary, l.panes, fresh.Subtract(held.Unconfirmed())}
		}
	}
	return all
}
