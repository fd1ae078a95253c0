package collector

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/columns"
)

var errNotHeld = errors.New("this engine does not hold the summary")

// SummaryID names a summary or a partition. After a restore, a key alone may name that of another plan.
type SummaryID struct {
	Key    pane.Key
	PlanID uint64
}

// IDOf returns the name of a summary.
func IDOf(s *plan.Summary) SummaryID { return SummaryID{s.Key, s.PlanID} }

// IDsOf returns the names of some summaries, each once.
func IDsOf(summaries []*plan.Summary) (ids []SummaryID) {
	for _, s := range summaries {
		if !slices.Contains(ids, IDOf(s)) {
			ids = append(ids, IDOf(s))
		}
	}
	return ids
}

// In returns the summary of a plan that id names, or nil. The plan may be nil too.
func (id SummaryID) In(p *plan.Plan) *plan.Summary {
	if p == nil || p.ID != id.PlanID {
		return nil
	}
	return p.Summary(id.Key)
}

// ledger returns the ledger of a summary, or nil. The caller holds the lock.
func (c *Collector) ledger(id SummaryID) *ledger {
	g := c.generations[id.Key.Generation]
	if g == nil || g.plan.ID != id.PlanID {
		return nil
	}
	return g.byKey[id.Key]
}

// Ready panes are those that a query with the default max_lag can use, with some time to spare.
const (
	ReadyLag = 50 * time.Second
	// readyTail is the newest part of the history, which may still be on its way.
	readyTail = 30 * time.Second
)

// Holding is what an engine has of one summary.
type Holding struct {
	Coverage pane.Coverage
	// Ready means that the copy serves all that is asked of its generation: the whole history, or while that
	// generation is partial, the coarse steps.
	Ready bool
	// Starting means that the holder is not ready itself.
	Starting bool `cbor:",omitempty"`
	// Clock is the holder's time. The coverage is stated by that clock.
	Clock int64
	// Revisions are those of the panes that the coverage describes.
	Revisions Revisions
	// Gaps are those that the panes may show.
	Gaps []query.Gap `cbor:",omitempty"`
	// panes are those that the coverage describes. They stay on the holder.
	panes columns.Panes
	// confirmation points to the ledger's. confirmed is what the ledger held when the last round ended, or nil.
	confirmation *confirmation
	confirmed    *Holding
	// whole and coarse say which steps of the history can be served.
	whole, coarse bool
	// restored means that no round has ended since the engine's start. Its panes are as old as its checkpoint.
	restored bool
}

// Holdings is what an engine has of some summaries at one moment.
type Holdings []Holding

// Ready reports whether all the copies are.
func (all Holdings) Ready() bool {
	return !slices.ContainsFunc(all, func(h Holding) bool { return !h.Ready })
}

// IsLastResort reports whether any copies that reach further should be read in place of these, ready or not.
func (all Holdings) IsLastResort() bool { return all.Newest() == 0 || all[0].restored }

// Holdings fails unless this engine holds all the summaries.
func (c *Collector) Holdings(ids []SummaryID) (Holdings, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	all := make(Holdings, len(ids))
	for i, id := range ids {
		l := c.ledger(id)
		if l == nil {
			return nil, errNotHeld
		}
		all[i], _ = c.holdingOf(l)
		all[i].Clock, all[i].panes = c.clock.Now().UnixMilli(), l.panes
		all[i].confirmation, all[i].confirmed = &l.confirmation, l.confirmation.held
		all[i].Revisions, all[i].Gaps = l.revisions, c.gaps
		all[i].restored = c.completed == 0
	}
	return all, nil
}

// holdingOf also returns the share of the history that can be served. The caller holds the lock.
func (c *Collector) holdingOf(l *ledger) (h Holding, progress float64) {
	h.Coverage = pane.Coverage{Runs: l.runs(c.asOf, c.through), Landings: c.landingsOf(l), Settled: c.landedBefore}
	needed, since := l.history(c.through), c.clock.Now().Add(-ReadyLag).UnixMilli()
	if held := l.coarse.Intersect(pane.Set(needed)); len(held) > 0 {
		h.Coverage.Coarse = pane.Run{Spans: held, AsOf: c.asOf}
	}
	needed.To = l.summary.Grid.Floor(needed.To - readyTail.Milliseconds())
	lacking := pane.Set(needed).Subtract(h.Coverage.Since(since))
	missing := lacking.Length()
	h.whole = c.completed > 0 && missing == 0 && (l.copied.IsZero() || c.clock.At(l.copied).UnixMilli() < c.asOf)
	h.coarse = h.whole
	if len(l.coarse) > 0 && c.completed > 0 && c.asOf >= since {
		// The first pass counts for its sixth of the panes. Between stale coarse panes are gaps with no coarse step.
		missing -= lacking.Intersect(l.coarse).Length() / 6
		h.coarse = !slices.ContainsFunc(lacking.Subtract(l.coarse), hasCoarseStep)
	}
	h.Ready = h.whole || h.coarse && c.listed(l.summary.Key.Generation).Partial
	if c.completed > 0 {
		progress = 1 - float64(missing)/float64(max(1, needed.To-needed.From+1))
	}
	switch problem := l.lastProblem(); {
	case c.problem != nil:
		h.Coverage.Problem = c.problem.Error()
	case problem != nil && problem.Code == wire.OverBudget:
		h.Coverage.Problem = problem.Message + "; a larger plan is being made, see terrace status"
	case problem != nil:
		h.Coverage.Problem = problem.Message
	case l.history(c.through).Empty() && l.forgottenBefore+l.summary.Reach > c.through:
		h.Coverage.Problem = fmt.Sprintf("the raw store has deleted its samples before %s, so a window that reaches back there is read from raw",
			time.UnixMilli(l.forgottenBefore).UTC().Format(time.RFC3339))
	case !h.whole && c.completed > 0 && c.asOf < since:
		h.Coverage.Problem = "no round has ended lately; see terrace status"
	case !h.whole && l.damage != nil:
		h.Coverage.Problem = fmt.Sprintf("some saved panes were damaged (%v), and are being pulled again", l.damage) + adviceToWait
	case !h.whole:
		h.Coverage.Problem = fmt.Sprintf("the summary is being built (%.0f%% done)", 100*progress) + adviceToWait
	}
	return h, progress
}

// Newest returns the newest time for which all the copies have a pane, or 0.
func (all Holdings) Newest() (newest int64) {
	for i, h := range all {
		var last int64
		for _, run := range h.Coverage.Runs {
			last = max(last, run.Spans.Hull().To)
		}
		if i == 0 || last < newest {
			newest = last
		}
	}
	return newest
}

// Panes returns the panes that the coverage describes. A holding that has come from another engine has none.
func (h Holding) Panes() columns.Panes { return h.panes }

// Pinned is a summary's panes at one moment, for another engine's read.
type Pinned struct {
	Summary *plan.Summary
	Panes   columns.Panes
	// Landed is no earlier than the landing of any promised pane.
	Landed int64
	// Gaps are those that the panes may show.
	Gaps []query.Gap
}

// Pin returns a summary's panes, unless this engine lacks some that were promised, or has them less fresh.
func (c *Collector) Pin(id SummaryID, promised []pane.Run) (_ Pinned, ok bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	l := c.ledger(id)
	if l == nil {
		return Pinned{}, false
	}
	pinned := Pinned{Summary: l.summary, Panes: l.panes, Landed: c.landedBefore - 1, Gaps: c.gaps}
	for _, landing := range c.landingsOf(l) {
		if len(landing.Spans.Intersect(spansOf(promised))) > 0 {
			pinned.Landed = max(pinned.Landed, landing.At)
		}
	}
	held := pane.Coverage{
		Runs:   append([]pane.Run{{Spans: l.fresh, AsOf: c.asOf}}, l.stale...),
		Coarse: pane.Run{Spans: l.coarse, AsOf: c.asOf},
	}.Listed(l.summary.Grid)
	isBroken := func(run pane.Run) bool { return len(run.Spans.Subtract(held.Since(run.AsOf))) > 0 }
	return pinned, !slices.ContainsFunc(promised, isBroken)
}
