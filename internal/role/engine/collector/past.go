package collector

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// The panes behind the live ones are pulled swath by swath (pull.Strand), be they a new summary's history, a restore's or repairs.

// need is why a past pane is pulled. Each has places of its own, so a rollout never delays a repair.
type need int

const (
	missing need = iota
	outdated
	needs
)

const (
	// pastPulls is how many pulls of one generation are under way for each need.
	pastPulls = 12
	// strandPulls is how many of those one strand may have, so that a slow one leaves places for the rest.
	strandPulls = 3
	// repairSpans is in how many runs of panes a repair names the summaries of other engines.
	repairSpans = 4
)

// heldStrand is the bundles that this engine holds of a strand. The collector's lock guards it.
type heldStrand struct {
	*pull.Strand
	bundles []*bundle
	// unfinished caches those that may lack history. See findUnfinished.
	unfinished []*bundle
	underWay   [needs]int
	// repairsOldest alternates. Late samples keep adding to the newest stale panes, on a large fleet faster than a pull goes round.
	repairsOldest bool
	// named are the swaths that it lacked when it last had a place.
	named []pull.Swath
}

// pastPicker decides which past panes of a generation to pull next. The collector's lock guards it.
type pastPicker struct {
	*Collector
	generation *generation
	// byAge has a lane for each but live.
	byAge    [ages]*lane
	underWay [needs]int
	// turn is the index of the strand that was last offered a place.
	turn   [needs]int
	agenda agenda
}

// pastPull is one batch of past panes.
type pastPull struct {
	*lane
	need     need
	priority schedule.Priority
	strands  []*heldStrand
	batch    []bundleFetch
	// along has the swaths that the batch is a part of, or nothing if it goes alone.
	along []pull.Want
}

func (c *Collector) startPastPicker(g *generation) {
	p := &pastPicker{Collector: c, generation: g}
	for a := history; a < ages; a++ {
		p.byAge[a] = c.newLane(g, a)
	}
	c.lanes.Go(func() { p.run(g.pulling) })
}

func (p *pastPicker) run(ctx context.Context) {
	var underWay [needs]int
	for isTimed := false; ctx.Err() == nil; {
		var next *pastPull
		waiting, cancel := ctx, func() {}
		if isTimed {
			waiting, cancel = context.WithTimeout(ctx, RetryAfter)
		}
		_ = p.awaitThrottled(waiting, func() bool {
			next = p.pick()
			before, wasTimed := underWay, isTimed
			underWay, isTimed = p.underWay, p.waitsForTime()
			return underWay != before || isTimed != wasTimed || next != nil
		})
		cancel()
		if next != nil {
			p.lanes.Go(func() { p.pull(ctx, next) })
		}
	}
}

// waitsForTime reports whether there may be work once a rest has ended, or the generation is active. Neither wakes the picker.
func (p *pastPicker) waitsForTime() bool {
	return p.stageOf(p.generation) == staged || slices.ContainsFunc(p.byAge[history:], func(l *lane) bool { return len(l.retryAt) > 0 })
}

// pick begins the fetches of the next pull, if there is one and it has a place.
func (p *pastPicker) pick() *pastPull {
	if p.completed == 0 {
		return nil
	}
	p.findUnfinished(p.generation)
	for _, l := range p.byAge[history:] {
		l.endRests()
	}
	p.noteFirstPass()
	var job *pastPull
	// Nothing reads a staged generation, and late hosts leave it stale panes in every round. Each repair calls all of a shard's agents,
	// and takes the place of a swath there. So they wait for the end of the first pass, and then go as one.
	if p.generation.hasOlderPanes || p.stageOf(p.generation) != staged {
		job = p.pickRepair()
	}
	if job == nil {
		job = p.pickSwath()
	}
	if job != nil {
		p.count(job, 1)
	}
	return job
}

// noteFirstPass sets hasOlderPanes once the first pass has only repairs and the newest minutes left.
func (p *pastPicker) noteFirstPass() {
	g := p.generation
	if g.hasOlderPanes {
		return
	}
	g.begunAt = cmp.Or(g.begunAt, p.through)
	for _, s := range g.strands {
		for _, b := range s.unfinished {
			for _, l := range b.ledgers {
				older := l.older(p.through)
				older.To = min(older.To, l.summary.Grid.Floor(g.begunAt-pull.Recent.Milliseconds()))
				absent := pane.Set(older).Subtract(l.fresh).Subtract(l.coarse).Subtract(l.outdated())
				if l.lastProblem() == nil && slices.ContainsFunc(absent, hasCoarseStep) { // One that fails must not hold up the rest.
					return
				}
			}
		}
	}
	g.hasOlderPanes = true
}

// count adds to the pulls that are under way.
func (p *pastPicker) count(job *pastPull, n int) {
	p.underWay[job.need] += n
	for _, s := range job.strands {
		s.underWay[job.need] += n
	}
}

// withPlaces yields the strands that may have work and have a place for a need, beginning after the last that had a turn.
func (p *pastPicker) withPlaces(n need) iter.Seq[*heldStrand] {
	return func(yield func(*heldStrand) bool) {
		all := p.generation.strands
		for range len(all) {
			if p.underWay[n] >= pastPulls {
				return
			}
			p.turn[n] = (p.turn[n] + 1) % len(all)
			if s := all[p.turn[n]]; len(s.unfinished) > 0 && s.underWay[n] < strandPulls && !yield(s) {
				return
			}
		}
	}
}

// pickSwath begins to pull the newest swath that some strand lacks. A strand's first pass goes before its second.
//
// Invariant 14 of docs/design.md: the first pass needs no pull of the second, and each holds back while live panes are late.
func (p *pastPicker) pickSwath() (found *pastPull) {
	defer p.nameSwaths()
	stage := p.stageOf(p.generation)
	for s := range p.withPlaces(missing) {
		s.named = nil
		for _, l := range p.byAge[history:] {
			job := &pastPull{lane: l, need: missing, priority: l.pastPriority(stage)}
			// The second pass would take the aggregators and the links from the first, on this engine or another.
			if l.age == fine && stage == staged {
				continue
			}
			lacking := l.lacking(s, missing, stage)
			if len(lacking.all) == 0 || l.holdsBack(job.priority) || l.awaitsRepairs(job.priority) {
				continue
			}
			named, awaited := job.swathsOf(s, lacking, p.isReady)
			s.named = append(s.named, named...)
			if found == nil && job.takeSwath(s, lacking, awaited, p.oldest(), stage) {
				found = job
			}
		}
		if found != nil {
			return found
		}
	}
	return nil
}

// takeSwath begins the fetches for the newest swath of which something is lacking and not awaited, and reports whether there were any.
// What lies before the oldest sample is blank, as most of a young fleet's day is, and is asked for at once.
func (job *pastPull) takeSwath(s *heldStrand, lacking lack, awaited pane.Spans, oldest int64, stage stage) bool {
	if lacking.all.Hull().To < oldest {
		return len(job.take(s, lacking, lacking.all.Hull())) > 0
	}
	lacking.all = lacking.all.Subtract(awaited)
	swath, times := job.takeNewest(s, lacking)
	switch {
	case len(times) == 0 || job.isShortened(lacking, swath):
	case job.age == history && s.HasCoarse && stage != whole: // These are what the first pass leaves at its edges.
		job.along = job.swathOf(s.Summaries, wholeMinutes(times))
	default:
		job.along = job.swathOf(s.Summaries, pane.Spans{swath})
	}
	return len(times) > 0
}

// pickRepair begins to pull stale panes. Most repairs are short, so one takes as many strands of a class as make up half a swath.
func (p *pastPicker) pickRepair() *pastPull {
	l, stage := p.byAge[history], p.stageOf(p.generation)
	job, size := &pastPull{lane: l, need: outdated, priority: l.pastPriority(stage)}, 0.0
	for s := range p.withPlaces(outdated) {
		if len(job.strands) > 0 && s.Class != job.strands[0].Class {
			continue
		}
		lacking := l.lacking(s, outdated, stage)
		if len(lacking.all) == 0 {
			continue
		}
		if l.holdsBack(job.priority) {
			return nil
		}
		if s.repairsOldest {
			oldest := s.StretchAt(min(lacking.all[0].To, lacking.all[0].From+s.Stretch), false)
			lacking.all = lacking.all.Intersect(pane.Spans{{From: math.MinInt64, To: oldest.To}})
		}
		s.repairsOldest = !s.repairsOldest
		swath, times := job.takeNewest(s, lacking)
		if len(times) > 0 && !job.isShortened(lacking, swath) {
			job.along = append(job.along, job.swathOf(s.sharingMetrics(lacking), times.Coarsen(0, repairSpans))...)
		}
		size += float64(times.Length()) / float64(s.Stretch)
		if size >= 1.0/2 {
			break
		}
	}
	if len(job.batch) == 0 {
		return nil
	}
	return job
}

// takeNewest begins the fetches in the newest swath of which something is lacking. It returns the swath's times, and theirs.
func (job *pastPull) takeNewest(s *heldStrand, lacking lack) (swath pane.Span, times pane.Spans) {
	// A swath may cut the span of a pane whose time lies in the next, and so lack nothing itself.
	for all := lacking.all; len(all) > 0 && len(times) == 0; all = all.Subtract(pane.Spans{swath}) {
		swath = s.StretchAt(all.Hull().To, job.age == coarse)
		times = job.take(s, lacking, swath)
	}
	return swath, times
}

// take begins the fetches for what a strand lacks in a window, as far as the batch has room. It returns their times.
func (job *pastPull) take(s *heldStrand, lacking lack, window pane.Span) (times pane.Spans) {
	room := job.batchBytes
	for _, f := range fetchesOf(job.batch) {
		room -= f.bytes
	}
	batch := job.beginBatch(s.unfinished, lacking.byLedger, window, room)
	if len(batch) > 0 {
		job.batch, job.strands = append(job.batch, batch...), append(job.strands, s)
	}
	for _, f := range fetchesOf(batch) {
		times = times.Union(pane.Spans{f.span})
	}
	return times
}

// isShortened reports whether a pull of the strand has lately been too much for some node. The whole swath would be so again.
func (l *lane) isShortened(lacking lack, swath pane.Span) bool {
	for held := range lacking.byLedger {
		if longest := held.longest[l.age]; longest > 0 && longest < l.gridOf(held).Count(swath) {
			return true
		}
	}
	return false
}

// swathOf returns the wants for the past panes of some summaries at some times, whichever engines hold them.
func (l *lane) swathOf(summaries []*plan.Summary, times pane.Spans) []pull.Want {
	return l.bounds().Wants(summaries, times, l.age == coarse)
}

// pastPriority returns that of a lane's pulls. The history of a generation that serves matters more than
// that of a staged one, since queries already need it.
func (l *lane) pastPriority(stage stage) schedule.Priority {
	switch {
	case l.generation.track == plan.Small: // An edit must not wait for a fold.
		return schedule.Repair
	case l.age == fine, l.generation.track == plan.Auto && stage != whole:
		return schedule.Background
	case stage == staged:
		return schedule.History
	}
	return schedule.Repair
}

// pull brings a batch in, and ends its fetches.
func (p *pastPicker) pull(ctx context.Context, job *pastPull) {
	var reflected pull.Reflected
	hold := p.account.Open(memory.Upkeep, func(error) {}) // The account stops only queries.
	defer hold.Close()
	job.bring(memory.With(ctx, hold), job.batch, job.along, job.priority, &reflected)
	job.land(job.batch, reflected.Positions(), func(f *paneFetch) bool {
		return len(job.lacks(f.ledger, p.stageOf(p.generation))) == 0
	})
	p.store.Spill() // No lock is held, so live panes never wait for the disk.
	p.update(func() { p.count(job, -1) })
}
