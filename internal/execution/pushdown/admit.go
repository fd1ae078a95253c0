package pushdown

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

const (
	// decideWithin is how soon a request that must be refused should learn it.
	decideWithin = time.Second
	// maxAdmitted bounds the time that an estimate takes.
	maxAdmitted = 2048
	// minBatches must have ended, apart from the opening ones, before a query is judged by them, and minSpent have been spent on those.
	minBatches, minSpent = 4, 20 * time.Millisecond
)

// progress is what one request has cost so far. All times are of the wall, so on a busy machine work counts as longer.
type progress struct {
	node              *Node
	arrived, deadline time.Time
	// priority is that of the request's turns.
	priority schedule.Priority
	// calls, within and yields are the request's.
	yields bool
	calls  float64
	within time.Duration

	// The node's lock guards the rest.
	sources int
	// ended adds up the batches that have. steady leaves out the opening ones, which began before any had ended.
	// Those all wait for the same blocks to be opened, which happens once.
	ended, steady batchTotals
	// costliest are the steady batches with the most time for a source, in that order. There is at most one for each worker.
	costliest []batchTotals
	// running is the time so far of those that have not.
	running time.Duration
	// turns counts those that the request holds. It has held none since idleSince, and for waited before that.
	turns     int
	idleSince time.Time
	waited    time.Duration
}

type batchTotals struct {
	batches, sources int
	took             time.Duration
}

func (t batchTotals) plus(o batchTotals) batchTotals {
	return batchTotals{t.batches + o.batches, t.sources + o.sources, t.took + o.took}
}

func (t batchTotals) minus(o batchTotals) batchTotals {
	return batchTotals{t.batches - o.batches, t.sources - o.sources, t.took - o.took}
}

func (t batchTotals) perSource() float64 { return float64(t.took) / float64(max(t.sources, 1)) }

func (n *Node) priorityOf(request pull.LogPanesRequest) schedule.Priority {
	if request.Defers || request.CanWait && isRecent(n.backlogged.Load()) {
		return schedule.Background
	}
	return schedule.Query
}

func (n *Node) admit(ctx context.Context, request pull.LogPanesRequest, sources int) (*progress, error) {
	p := &progress{node: n, calls: max(request.Calls, 1), within: request.Within, yields: request.Yields, sources: sources, arrived: time.Now(), idleSince: time.Now()}
	p.deadline, _ = ctx.Deadline()
	p.priority = n.priorityOf(request)
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.admitted) >= maxAdmitted {
		return nil, wire.Errorf(wire.Busy,
			"the raw store is overloaded: one of its nodes has %d queries under way. Try again shortly, or add the busiest queries to the plan", maxAdmitted)
	}
	n.admitted = append(n.admitted, p)
	return p, nil
}

func (p *progress) end() {
	p.node.mu.Lock()
	defer p.node.mu.Unlock()
	p.node.admitted = slices.DeleteFunc(p.node.admitted, func(other *progress) bool { return other == p })
}

// beginTurn notes that a batch has got a core, and reports whether none has ended yet.
func (p *progress) beginTurn() (isOpening bool) {
	p.node.mu.Lock()
	defer p.node.mu.Unlock()
	p.waited = p.waitedSoFar()
	p.turns++
	return p.ended.batches == 0
}

// endTurn adds a turn to the time of the batches that are running.
func (p *progress) endTurn(took time.Duration) {
	p.node.mu.Lock()
	defer p.node.mu.Unlock()
	p.running += took
	p.turns--
	p.idleSince = time.Now()
}

// waitedSoFar returns for how long, in all, the request has had no core.
func (p *progress) waitedSoFar() time.Duration {
	if p.turns > 0 {
		return p.waited
	}
	return p.waited + time.Since(p.idleSince)
}

// ran returns about how long the request would have taken so far, had it been alone.
func (p *progress) ran() time.Duration {
	return (p.running + p.ended.took) / time.Duration(min(max(p.sources, 1), p.node.workers))
}

// patienceLeft returns how much longer the request may be without a core. To refuse it throws its work away,
// so it may wait as much longer as that took.
func (p *progress) patienceLeft() time.Duration {
	p.node.mu.Lock()
	defer p.node.mu.Unlock()
	return schedule.LongestWait + p.ran() - p.waitedSoFar()
}

// endBatch takes in a batch whose time has been spent. One that failed has done no sources.
func (p *progress) endBatch(sources int, took time.Duration, isOpening bool) {
	p.node.mu.Lock()
	defer p.node.mu.Unlock()
	p.running -= took
	if sources == 0 {
		return
	}
	batch := batchTotals{1, sources, took}
	p.ended = p.ended.plus(batch)
	if isOpening {
		return
	}
	p.steady = p.steady.plus(batch)
	p.costliest = append(p.costliest, batch)
	slices.SortFunc(p.costliest, func(a, b batchTotals) int { return cmp.Compare(b.perSource(), a.perSource()) })
	p.costliest = p.costliest[:min(len(p.costliest), p.node.workers)]
}

// typical is the steady batches without the costliest, and at least half of them. One source, such as a cluster's exporter,
// can have more series than all the others. And every worker can be waiting for one page that hundreds of sources share.
func (p *progress) typical() batchTotals {
	rest := p.steady
	for _, batch := range p.costliest[:min(len(p.costliest), p.steady.batches/2)] {
		rest = rest.minus(batch)
	}
	return rest
}

// projected returns the work that is left by the batches so far, or 0 if those are too few to tell.
func (p *progress) projected() time.Duration {
	typical := p.typical()
	if p.steady.batches < minBatches || typical.took < minSpent {
		return 0
	}
	return time.Duration(typical.perSource() * float64(p.sources-p.ended.sources))
}

// left guesses the work that is left. What has yet to end is taken to need as long again.
func (p *progress) left() time.Duration {
	return max(p.projected(), p.running, time.Duration(p.ended.perSource()))
}

// isUnknown reports whether the request is long, and its batches do not say how long. That is so if it has few sources.
func (p *progress) isUnknown() bool {
	return p.projected() == 0 && p.left() >= shortQuery*time.Duration(min(max(p.sources, 1), p.node.workers))
}

// workAhead returns the work of others that the request must wait for.
//
// Only earlier requests count, so the oldest always end. Each counts for no more than its own work, since turns go to
// the request that is expected to end first. Those of unknown length go in order, and are each taken for the longest of them.
func (p *progress) workAhead() (ahead time.Duration) {
	own, ownUnknown := p.left(), p.isUnknown()
	unknown, longest := 0, time.Duration(0)
	for _, other := range p.node.admitted[:slices.Index(p.node.admitted, p)] {
		switch {
		case other.priority > p.priority: // It gives way.
		case ownUnknown && other.isUnknown():
			unknown, longest = unknown+1, max(longest, other.left())
		default:
			ahead += min(other.left(), own)
		}
	}
	return ahead + time.Duration(unknown)*min(longest, schedule.LongestWait)
}

// slack returns what is added to a new request's expected wait, so that one which only just fits is not refused later.
func (p *progress) slack(wait time.Duration) time.Duration {
	if p.projected() == 0 || time.Since(p.arrived) > decideWithin {
		return 0
	}
	return wait / 8
}

// review returns when the request is expected to end, or why it must not go on.
func (p *progress) review() (time.Duration, error) {
	if err := p.node.mustYield(p.yields); err != nil {
		return 0, err
	}
	p.node.mu.Lock()
	defer p.node.mu.Unlock()
	own, cores := p.left(), time.Duration(p.node.cores)
	wait := p.workAhead() / cores

	laterCalls := (p.calls - 1) * float64(p.projected()+p.typical().took)
	if p.projected() == 0 {
		laterCalls = 0
	}
	estimate := &pull.Estimate{Work: p.projected() + time.Duration(min(laterCalls, float64(1000*time.Hour)))}
	estimate.Wall = wait + estimate.Work/cores
	timeLeft := time.Until(p.deadline)
	late := !p.deadline.IsZero() && estimate.Wall > timeLeft && timeLeft > 0
	waitsTooLong := wait+p.slack(wait) > max(schedule.LongestWait, p.ran())
	switch {
	// Only the query's own work can send it to the agents. If its wait could, an overload here would spread to them.
	case p.within > 0 && estimate.Work/cores > p.within && !waitsTooLong:
		return 0, estimate
	case waitsTooLong || late && estimate.Wall-wait <= timeLeft:
		return 0, wire.Errorf(wire.Busy, "the raw store is overloaded: the query needs about %v of processor time there, and would wait %v for other queries. "+
			"Try again shortly, or add the busiest queries to the plan", max(own, estimate.Work).Round(time.Millisecond), wait.Round(time.Millisecond))
	case late:
		return 0, wire.Errorf(wire.Busy, "the query is too costly: %v on one log, and %v is left of its timeout. "+
			"Narrow its selectors or its time range, or see whether terrace plan suggest can plan it", estimate, timeLeft.Round(time.Millisecond))
	case p.isUnknown():
		return wait + shortQuery, nil
	}
	return wait + own/cores, nil
}

// batchSize returns how many sources take about so long. It grows by steps, since the first sources may lack the series.
func (p *progress) batchSize(target time.Duration) int {
	const first, growth = 1, 8
	p.node.mu.Lock()
	defer p.node.mu.Unlock()
	if p.ended.sources == 0 {
		return first
	}
	known := p.ended
	if p.steady.batches > 0 {
		known = p.typical()
	}
	return int(max(1, min(float64(target)/max(known.perSource(), 1), float64(growth*p.ended.sources))))
}
