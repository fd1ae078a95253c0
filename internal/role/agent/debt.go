package agent

import (
	"errors"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

var errNoSpareRoom = errors.New("the agent has no room to copy back the sources that it shares or has released, so only the raw store has what it wrote of them; " +
	"raise --disk or --max-memory")

// debt is what the sample store may lack of the samples that the member has acknowledged, as after the loss of a disk.
// The raw store has the only copy of those until they are refilled.
//
// A holding's refill pays it for the sources that the member owns. It has no holding of a source that it shares or has
// released, so the keeper makes a spare copy of those, which serves only to be sent again.
type debt struct {
	Times pane.Spans
	// Paid is by source. One without an entry owes all of Times.
	Paid map[plan.Source]payment
	// Spare is about how many bytes the spare copies have taken.
	Spare int64

	// round changes whenever Times gains anything, which voids the spare copies that are under way.
	round uint64
}

type payment struct {
	Times pane.Spans
	// At is when any of them were last read from the raw store.
	At int64
}

// lack records that the sample store may lack acknowledged samples of any source in spans.
func (h *holdings) lack(spans pane.Spans) {
	h.Lacked = h.wall.now()
	d := &h.Debt
	d.Times, d.round = d.Times.Union(spans.Intersect(h.resendable())), d.round+1
	for source, paid := range d.Paid {
		d.Paid[source] = payment{paid.Times.Subtract(spans), paid.At}
	}
}

// resendable returns the times of the samples that may have been acknowledged by now, and that an agent is to keep.
func (h *holdings) resendable() pane.Spans {
	return pane.Set(pane.Span{From: h.wall.now() - accepted - retentionMargin, To: h.wall.now() + maxAhead + retentionMargin})
}

// owed returns the times at which the sample store may still lack acknowledged samples of a source.
func (h *holdings) owed(source plan.Source) pane.Spans {
	if len(h.Debt.Times) == 0 {
		return nil
	}
	return h.Debt.Times.Intersect(h.resendable()).Subtract(h.Debt.Paid[source].Times).Subtract(h.Sources[source].Have)
}

// pay records that a span of a source was read from the raw store at a time, or 0 if there was nothing to read.
func (h *holdings) pay(source plan.Source, span pane.Span, at int64) {
	d := &h.Debt
	times := d.Times.Intersect(pane.Set(span))
	if len(times) == 0 {
		return
	}
	paid := d.Paid[source]
	if len(h.owed(source).Intersect(times)) > 0 {
		paid.At = max(paid.At, at)
	}
	if paid.Times = paid.Times.Union(times); d.Paid == nil {
		d.Paid = map[plan.Source]payment{}
	}
	d.Paid[source] = paid
}

// trimDebt forgets what has aged out.
func (h *holdings) trimDebt(aged int64) {
	if h.Debt.Times = h.Debt.Times.Intersect(pane.Set(pane.Span{From: aged - accepted - retentionMargin, To: h.whole().To})); len(h.Debt.Times) == 0 {
		h.Debt = debt{round: h.Debt.round}
	}
}

// spareGaps returns the newest run of times that each of some sources owes, unless it has a holding.
func (h *holdings) spareGaps(sources []plan.Source) (gaps []gap) {
	for _, source := range sources {
		if _, held := h.Sources[source]; held {
			continue
		}
		if owed := h.owed(source); len(owed) > 0 {
			gaps = append(gaps, gap{source: source, round: h.Debt.round, span: owed[len(owed)-1], spare: true})
		}
	}
	return gaps
}

// gaps returns what is left to refill: the gaps of holdings, and then those of spare copies.
// It leaves out the sources that the raw store does not show to this agent.
func (a *Agent) gaps() []gap {
	c := a.claims
	c.mu.Lock()
	defer c.mu.Unlock()
	a.mu.Lock()
	defer a.mu.Unlock()
	gaps := a.holdings.missing()
	if len(a.holdings.Debt.Times) > 0 {
		gaps = append(gaps, a.holdings.spareGaps(c.where(func(plan.Source, claim) bool { return true }))...)
	}
	for i, g := range gaps {
		gaps[i].waits = c.awaitsBlank(g.source) || g.spare && c.awaitsWrite(g.source)
	}
	return slices.DeleteFunc(gaps, func(g gap) bool { return c.isWithheld(g.source) })
}

// awaitsWrite reports whether a source's next write is likely to bring a holding of it, which would make a spare copy needless.
// The caller holds mu.
func (c *claims) awaitsWrite(source plan.Source) bool {
	cl := c.Claims[source]
	return cl.Status == unconfirmed && time.Since(cl.written) < claimPatience
}

// takeSpareRoom charges series to the spare copies. Those may be mostly of other agents' writes, so they get half of the room
// for series, and as much disk as the history that plans call for.
func (a *Agent) takeSpareRoom(series []rawclient.Series) bool {
	if len(a.tooManyFor(series, 8)) > 0 {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	spare := a.holdings.Debt.Spare + int64(countSamples(series))*sampleBytes
	if a.opts.DiskBudget > 0 && spare > a.opts.DiskBudget {
		return false
	}
	a.holdings.Debt.Spare = spare
	return true
}
