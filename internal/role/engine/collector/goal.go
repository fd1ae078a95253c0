package collector

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/catalog"
)

const (
	// longestSeal is the longest that wait stays for the pane that holds the newest sample.
	// It always stays for a drop-down's, since a list of values does not show where it ends.
	longestSeal = 20 * time.Second
	// adviceToWait is for a query's caller, and not for one who is already waiting.
	adviceToWait = "; try again shortly, or run terrace wait"
)

// Goal is what a wait must see: the queries up to an install, and writes before asOf, whose samples are no newer than newest.
type Goal struct {
	install      uint64
	asOf, newest int64
	// roundsBefore counts the rounds that began too early for the wait.
	roundsBefore int
	// whyNoRound is the last reason why no round has set asOf.
	whyNoRound string
}

// NewGoal returns the goal of a wait that begins now.
func (c *Collector) NewGoal(install uint64) *Goal {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return &Goal{install: install, roundsBefore: c.rounds, whyNoRound: "no round has ended yet"}
}

// PendingRound says why no round has ended that will do for a goal, or nothing.
func (c *Collector) PendingRound(goal *Goal) string {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.pendingRound(goal)
}

// PendingPanes says what is still lacking of a goal, be it the round or some panes, or nothing.
func (c *Collector) PendingPanes(state catalog.State, goal *Goal, now int64) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if why := c.pendingRound(goal); why != "" {
		return why
	}
	return c.pending(state, *goal, now)
}

// pendingRound also sets the goal's times, once there is such a round. The caller holds the lock.
func (c *Collector) pendingRound(goal *Goal) string {
	if c.problem != nil {
		goal.whyNoRound = c.problem.Error()
	}
	if slices.ContainsFunc(c.gaps, func(gap query.Gap) bool { return !gap.Mended }) {
		// The goal must be a round that has found the lost writes back.
		goal.asOf = 0
		goal.whyNoRound = "the raw store has a gap that agents have yet to mend; see terrace status"
	} else if goal.asOf == 0 && c.completed > goal.roundsBefore {
		goal.asOf, goal.newest = c.asOf, min(c.written, c.asOf)
	}
	if goal.asOf == 0 {
		return goal.whyNoRound
	}
	return ""
}

// pending says what a wait still lacks, or nothing. The caller holds the lock.
func (c *Collector) pending(state catalog.State, goal Goal, now int64) string {
	catalog := state.Catalog
	if catalog.Restage != 0 {
		return fmt.Sprintf("the queries of generation %d are about to be installed again; see terrace status", catalog.Restage)
	}
	if catalog.Unserved != 0 && catalog.Unserved <= goal.install {
		return c.pendingRollout(state, goal, now)
	}
	var lacks string
	for _, track := range plan.Tracks {
		rollout := catalog.Rollout(track)
		for _, number := range rollout.InUse() {
			if number != 0 && number == rollout.Whole() && track != plan.Auto {
				lacks = cmp.Or(lacks, c.pendingPanes(state.Plans[number], goal, now))
			} else {
				lacks = cmp.Or(lacks, c.pendingRepairs(number, goal))
			}
		}
	}
	return lacks
}

// pendingRollout says how far the rollout is that an install waits for.
func (c *Collector) pendingRollout(state catalog.State, goal Goal, now int64) string {
	for _, track := range slices.Backward(InstalledTracks[:]) {
		rollout := state.Catalog.Rollout(track)
		switch {
		case rollout.Partial != 0:
			return cmp.Or(c.pendingPanes(state.Plans[rollout.Partial], goal, now), fmt.Sprintf("generation %d does not serve every step yet; see terrace status", rollout.Partial))
		case rollout.Staged != 0:
			return cmp.Or(c.pendingPanes(state.Plans[rollout.Staged], goal, now), fmt.Sprintf("generation %d is not active yet; see terrace status", rollout.Staged))
		}
	}
	return "an install waits for its generation to be planned; see terrace status"
}

// leavesToOthers reports whether a copy is not waited for, because this engine's disk has failed. Queries read a ready copy instead.
func (c *Collector) leavesToOthers(held Holding) bool {
	catalog := c.follower.Catalog()
	self, _ := catalog.Node(c.id)
	return !held.Ready && self.DiskFailed && catalog.PassesOver(self)
}

// pendingRepairs is for a generation that nobody waits for. It may answer at any moment, so it must have no pane that lacks a write.
func (c *Collector) pendingRepairs(number uint64, goal Goal) string {
	g := c.generations[number]
	if g == nil {
		return ""
	}
	for _, l := range g.ledgers {
		held, _ := c.holdingOf(l)
		if c.leavesToOthers(held) {
			continue
		}
		stale := slices.ContainsFunc(held.Coverage.Runs, func(run pane.Run) bool { return run.AsOf < goal.asOf && len(run.Spans) > 0 })
		problem := l.lastProblem()
		if stale && (problem == nil || problem.Code != wire.OverBudget) { // One that has outgrown its room is never repaired.
			return fmt.Sprintf("generation %d, %s: recent writes are being summarised", number, l.summary.Input)
		}
	}
	return ""
}

// pendingPanes says what a generation lacks of its whole history, or nothing.
func (c *Collector) pendingPanes(p *plan.Plan, goal Goal, now int64) string {
	g := c.generations[p.Generation]
	if g == nil || g.plan.ID != p.ID {
		return fmt.Sprintf("generation %d has not reached engine %s", p.Generation, c.id)
	}
	for _, l := range g.ledgers {
		held, _ := c.holdingOf(l)
		if c.leavesToOthers(held) {
			continue
		}
		// The newest samples show only in the pane after them, which is sealed early for this caller.
		last := l.summary.Grid.Next(goal.newest - 1)
		if last-goal.asOf > longestSeal.Milliseconds() && !fragment.MayBeNarrowPresence(l.summary) {
			last = l.summary.Grid.Floor(goal.newest)
		}
		if c.through < last && last <= now && c.sealEarly < last {
			c.sealEarly = last
			c.RoundSoon()
		}
		needed := l.history(c.through)
		needed.To = max(last, l.summary.Grid.Floor(min(c.through, goal.asOf)))
		if len(pane.Set(needed).Subtract(held.Coverage.Since(goal.asOf))) > 0 {
			if held.Coverage.Problem == "" {
				held.Coverage.Problem = "recent writes are being summarised"
			}
			return fmt.Sprintf("generation %d, %s: %s", p.Generation, l.summary.Input, strings.TrimSuffix(held.Coverage.Problem, adviceToWait))
		}
	}
	return ""
}

// CheckServes fails if a generation has a summary that serves no time, for a cause that will not pass by itself.
func (c *Collector) CheckServes(p *plan.Plan) error {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, s := range p.Summaries {
		if c.forgottenBefore+s.Reach > c.through {
			return wire.Errorf(wire.Invalid, "generation %d is active, but %s is served from raw at all times, since its window reaches samples that the raw store has deleted; raise its --retention", p.Generation, s.Input)
		}
	}
	return nil
}
