package collector

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// An engine names all the swaths that it lacks to every shard, and pulls each once all shards have it.
// So no shard waits for another, and a merger holds its sums only while it adds. See journal/decisions/shards-build-ahead.md.

const (
	// strandHorizon is the most swaths of one strand and pass that are named at once.
	strandHorizon = 32
	// leastNamed is the least of a long swath that is worth naming it for. The edges of a pass are far shorter.
	leastNamed = 15 * time.Minute
)

// agenda is what this engine has named of one generation. The collector's lock guards it.
type agenda struct {
	// named is in the order of evaluation, and edition counts its changes.
	named   []pull.Swath
	edition int
	byShard map[int]*shardAgenda
}

// shardAgenda is what one aggregator has said of a shard.
type shardAgenda struct {
	aggregator string
	ready      map[pull.Swath]bool
	// oldest is the time of its oldest sample, or math.MinInt64 if that is unknown.
	oldest int64
	// hasFailed is set if the last call did. No pull then waits for the shard, and it evaluates what pulls ask for.
	hasFailed bool
	isCalling bool
	// edition is that of the agenda when the last of its swaths was ready.
	edition int
}

// swathsOf returns the swaths to name of what a strand lacks, and the times whose pulls must wait for the shards.
func (job *pastPull) swathsOf(s *heldStrand, lacking lack, isReady func(pull.Swath) bool) (named []pull.Swath, awaited pane.Spans) {
	rest := lacking.all
	for len(rest) > 0 && len(named) < strandHorizon {
		times := s.StretchAt(rest.Hull().To, job.age == coarse)
		swath := pull.Swath{Summary: s.Summaries[0].Key.Summary, End: times.To, Coarse: job.age == coarse, Priority: job.priority}
		isLong := rest.Intersect(pane.Spans{times}).Length() >= min(leastNamed.Milliseconds(), s.Stretch/2)
		if isLong && !job.isShortened(lacking, times) {
			named = append(named, swath)
			if !isReady(swath) {
				awaited = awaited.Union(pane.Spans{times})
			}
		}
		rest = rest.Subtract(pane.Spans{times})
	}
	return named, awaited.Union(rest)
}

// isReady reports whether a pull of a swath would wait for no shard's agents, as far as that can be known.
func (p *pastPicker) isReady(swath pull.Swath) bool {
	for id, s := range p.shards {
		told := p.agenda.byShard[id]
		if told == nil || told.aggregator != s.aggregator || !told.hasFailed && !told.ready[swath] {
			return false
		}
	}
	return true
}

// oldest returns a time before which no shard has a sample, as far as they have said.
func (p *pastPicker) oldest() int64 {
	oldest := int64(math.MaxInt64)
	for id := range p.shards {
		told := p.agenda.byShard[id]
		if told == nil {
			return math.MinInt64
		}
		oldest = min(oldest, told.oldest)
	}
	return oldest
}

// nameSwaths brings the agenda up to date with the strands, and sees that each shard hears of it.
func (p *pastPicker) nameSwaths() {
	var named []pull.Swath
	for _, s := range p.generation.strands {
		if len(s.unfinished) == 0 {
			s.named = nil
		}
		named = append(named, s.named...)
	}
	slices.SortFunc(named, pull.Swath.Compare)
	named = named[:min(len(named), pull.MaxNamed)]
	a := &p.agenda
	if !slices.Equal(named, a.named) {
		a.named, a.edition = named, a.edition+1
	}
	if len(named) == 0 {
		a.byShard = nil
		return
	}
	if a.byShard == nil {
		a.byShard = map[int]*shardAgenda{}
	}
	for _, id := range slices.Sorted(maps.Keys(p.shards)) {
		told := a.byShard[id]
		if told == nil || told.aggregator != p.shards[id].aggregator {
			told = &shardAgenda{aggregator: p.shards[id].aggregator, oldest: math.MinInt64}
			a.byShard[id] = told
		}
		if !told.isCalling && told.edition != a.edition {
			told.isCalling = true
			p.lanes.Go(func() { p.callShard(p.generation.pulling, id, told) })
		}
	}
}

// callShard names swaths to a shard until all are ready there.
func (p *pastPicker) callShard(ctx context.Context, id int, told *shardAgenda) {
	for ctx.Err() == nil {
		request := p.nextRequest(id, told)
		if len(request.Swaths) == 0 {
			return
		}
		reply, err := p.puller.Build(ctx, told.aggregator, request)
		if p.noteReply(told, reply, err) {
			p.update(func() {})
		}
		if err != nil {
			await.Sleep(ctx, RetryAfter)
		}
	}
}

// nextRequest returns one with no swaths once the calls must end. It forgets the swaths that are no longer named.
func (p *pastPicker) nextRequest(id int, told *shardAgenda) pull.BuildRequest {
	p.mu.Lock()
	defer p.mu.Unlock()
	request := pull.BuildRequest{Shard: id, Generation: p.generation.plan.Generation, PlanID: p.generation.plan.ID, Bounds: p.bounds()}
	if p.agenda.byShard[id] != told {
		return request
	}
	ready := map[pull.Swath]bool{}
	for _, swath := range p.agenda.named {
		if told.ready[swath] {
			ready[swath] = true
		} else {
			request.Swaths = append(request.Swaths, swath)
		}
	}
	told.ready, told.edition, told.isCalling = ready, p.agenda.edition, len(request.Swaths) > 0
	return request
}

// noteReply reports whether a pull may now begin.
func (p *pastPicker) noteReply(told *shardAgenda, reply pull.BuildReply, err error) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	hadFailed := told.hasFailed
	told.hasFailed = err != nil
	if err != nil {
		return !hadFailed
	}
	told.oldest = reply.Oldest
	for _, swath := range reply.Ready {
		told.ready[swath] = true
	}
	return slices.ContainsFunc(reply.Ready, p.isReady)
}

// bounds needs the lock.
func (c *Collector) bounds() pull.Bounds {
	return pull.Bounds{Through: c.through, ForgottenBefore: c.forgottenBefore}
}
