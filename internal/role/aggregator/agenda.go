package aggregator

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// A shard evaluates the swaths that engines name into its archive, at its own pace. It waits neither for other shards nor for merges.
//
// Invariant 20 of docs/design.md: a shard that lacks a named swath is not idle. See journal/decisions/shards-build-ahead.md.

// agenda is the swaths of one plan that engines have lately named to a shard.
type agenda struct {
	mu    sync.Mutex
	items map[pull.Swath]*agendaItem
	// running counts the evaluations under way of each strand, and workers those of all.
	running map[int]int
	workers int
	// advanced is closed and replaced when an evaluation ends.
	advanced chan struct{}
}

type agendaItem struct {
	named  time.Time
	bounds pull.Bounds
	state  itemState
}

type itemState int

const (
	itemWaiting itemState = iota
	itemRunning
	itemReady
)

// build serves pull.ShardBuild. It takes no shard up, since only a round tells where a shard is served.
func (a *Aggregator) build(ctx context.Context, request pull.BuildRequest) (pull.BuildReply, error) {
	p, err := a.follower.Plan(ctx, request.Generation, request.PlanID)
	if err != nil {
		return pull.BuildReply{}, err
	}
	isUnknown := func(swath pull.Swath) bool {
		isHistory := swath.Priority == schedule.Repair || swath.Priority.Unhurried()
		return !isHistory || swath.Summary < 0 || swath.Summary >= len(p.Summaries) || swath.Coarse && !a.indexes.of(p).strands()[swath.Summary].HasCoarse
	}
	if len(request.Swaths) > pull.MaxNamed || slices.ContainsFunc(request.Swaths, isUnknown) {
		return pull.BuildReply{}, wire.Errorf(wire.Invalid, "the request does not name up to %d swaths of generation %d", pull.MaxNamed, p.Generation)
	}
	a.mu.Lock()
	s := a.shards[request.Shard]
	a.mu.Unlock()
	if s == nil || !s.hasBegun() {
		return pull.BuildReply{}, wire.Errorf(wire.Unavailable, "this aggregator does not serve shard %d", request.Shard)
	}
	s.resumeArchiveOnce(ctx)
	agenda := s.agendaOf(p)
	agenda.name(request, func(swath pull.Swath) bool { return len(s.worthBuilding(p, swath, request.Bounds)) > 0 })
	for agenda.addWorker() {
		go s.work(context.WithoutCancel(ctx), p, agenda)
	}
	return pull.BuildReply{Ready: agenda.await(ctx, request.Swaths), Oldest: s.oldest()}, nil
}

func (s *shard) hasBegun() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table != nil
}

func (s *shard) agendaOf(p *plan.Plan) *agenda {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.agendas[nameOf(p)] == nil {
		s.agendas[nameOf(p)] = &agenda{items: map[pull.Swath]*agendaItem{}, running: map[int]int{}, advanced: make(chan struct{})}
	}
	return s.agendas[nameOf(p)]
}

// oldest returns the time of the shard's oldest sample, or math.MaxInt64.
func (s *shard) oldest() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	oldest := int64(math.MaxInt64)
	if s.table.past.known {
		oldest = s.table.past.span.From
	}
	for _, c := range s.table.contributors {
		oldest = min(oldest, c.span.From)
	}
	return oldest
}

// worthBuilding returns what the archive lacks of a swath, if it would keep all of that. Anything else would be evaluated again for its pull.
func (s *shard) worthBuilding(p *plan.Plan, swath pull.Swath, bounds pull.Bounds) []pull.Want {
	if swath.End < s.oldest() || s.isArchiveFailing.Load() || !s.archive.takesMore(s.id, s.stamp.View) {
		return nil
	}
	strand := s.indexes.of(p).strands()[swath.Summary]
	named := bounds.Wants(strand.Summaries, pane.Spans{strand.StretchAt(swath.End, swath.Coarse)}, swath.Coarse)
	var wants []pull.Want
	isListed := map[pull.Want]bool{}
	for _, want := range pull.Pick(named, among(s.selected(p), named)) {
		if evaluated := want.Evaluated(p); !isListed[evaluated] {
			isListed[evaluated] = true
			wants = append(wants, evaluated)
		}
	}
	wants = s.unarchived(p, wants)
	if spansOf(wants).Length() < window || len(slices.Concat(s.archivable(p, wants)...)) < len(wants) {
		return nil
	}
	return wants
}

// work evaluates an agenda's swaths until none is left. One that fails is ready too: its pull tries again, and reports why it cannot.
func (s *shard) work(ctx context.Context, p *plan.Plan, agenda *agenda) {
	defer s.keep(s)()
	for {
		swath, bounds, found := agenda.begin()
		if !found {
			return
		}
		s.cache.Share(schedule.With(ctx, swath.Priority), p, s.worthBuilding(p, swath, bounds), nil, s.fetch)
		agenda.end(swath)
	}
}

// name enters a request's swaths, or renews them. It asks isWork of those that are new.
func (a *agenda) name(request pull.BuildRequest, isWork func(pull.Swath) bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.expire()
	for _, swath := range request.Swaths {
		item := a.items[swath]
		if item == nil {
			item = &agendaItem{state: itemReady}
			if isWork(swath) {
				item.state = itemWaiting
			}
			a.items[swath] = item
		}
		item.named = time.Now()
		if request.Bounds.Through >= item.bounds.Through {
			item.bounds = request.Bounds
		}
	}
}

// expire needs the lock.
func (a *agenda) expire() {
	maps.DeleteFunc(a.items, func(_ pull.Swath, item *agendaItem) bool {
		return item.state != itemRunning && time.Since(item.named) > pull.BuildLease
	})
}

// addWorker reports whether the caller must start one.
func (a *agenda) addWorker() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	unfinished := 0
	for _, item := range a.items {
		if item.state != itemReady {
			unfinished++
		}
	}
	if a.workers >= min(swathsAtOnce, unfinished) {
		return false
	}
	a.workers++
	return true
}

// begin gives a worker its next swath, or ends it. A strand gets the last place only if no other wants it, so a slow one holds up none.
func (a *agenda) begin() (_ pull.Swath, _ pull.Bounds, found bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.expire()
	var waiting []pull.Swath
	for swath, item := range a.items {
		if item.state == itemWaiting {
			waiting = append(waiting, swath)
		}
	}
	if len(waiting) == 0 {
		a.workers--
		return pull.Swath{}, pull.Bounds{}, false
	}
	slices.SortFunc(waiting, pull.Swath.Compare)
	next := waiting[max(0, slices.IndexFunc(waiting, func(swath pull.Swath) bool { return a.running[swath.Summary] < swathsAtOnce-1 }))]
	a.items[next].state = itemRunning
	a.running[next.Summary]++
	return next, a.items[next].bounds, true
}

func (a *agenda) end(swath pull.Swath) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.items[swath].state = itemReady
	a.running[swath.Summary]--
	close(a.advanced)
	a.advanced = make(chan struct{})
}

// await returns those of some swaths that are ready, once there are any or pull.BuildWait has passed.
func (a *agenda) await(ctx context.Context, swaths []pull.Swath) []pull.Swath {
	ctx, cancel := context.WithTimeout(ctx, pull.BuildWait)
	defer cancel()
	for {
		a.mu.Lock()
		ready := slices.DeleteFunc(slices.Clone(swaths), func(swath pull.Swath) bool { return a.items[swath] == nil || a.items[swath].state != itemReady })
		advanced := a.advanced
		a.mu.Unlock()
		if len(ready) > 0 {
			return ready
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return nil
		}
	}
}
