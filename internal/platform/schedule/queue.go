package schedule

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// Work is what a queue is told of some work, beside its context. The zero value is short work that cannot be stopped.
type Work struct {
	// Kind is the same for work that costs about the same, such as one query over one range.
	// Work is expected to take as long as the last of its kind.
	Kind string
	// Cost is the least that the work is expected to take.
	Cost time.Duration
	// Patience, if not 0, is how long a query waits before it is refused. Only a queue with a Backlog heeds it.
	Patience time.Duration
	// Evict, if set, must make the work stop soon and leave its turn. It must not block or use the queue.
	// The caller then enters again, with the Cost that it was given.
	Evict func(cost time.Duration)
}

// Queue gives out turns at one resource.
type Queue struct {
	name    string
	backlog int
	spare   *Spare

	// mu guards the rest, and every turn. Whenever it is free, no waiting turn fits a free slot.
	mu    sync.Mutex
	lanes []*lane
	// waiting is in order of arrival.
	waiting [priorities][]*Turn
	stats   [priorities]Stats
	// busySince is when each priority last began a turn while it had none.
	busySince [priorities]time.Time
	standings map[standingKey]*standing
	// started counts the turns given.
	started uint64
	costs   costs
	// ceding is the turn that was evicted for another client and has yet to leave.
	ceding *Turn
	// shedding is set while a timer is due to run shed.
	shedding bool
}

type lane struct {
	Lane
	// running is in order of arrival.
	running []*Turn
}

func (l *lane) serves(p Priority) bool { return l.Serves == nil || slices.Contains(l.Serves, p) }

func (l *lane) fits(t *Turn) bool {
	return l.serves(t.priority) && (l.Limit == 0 || t.cost < l.Limit) && (t.known || !l.Known)
}

func newQueue(name string, r Resource) *Queue {
	q := &Queue{name: name, backlog: r.Backlog, spare: r.Spare, standings: map[standingKey]*standing{}, costs: costs{}}
	for _, l := range r.Lanes {
		q.lanes = append(q.lanes, &lane{Lane: l})
	}
	return q
}

// Enter waits for a turn, which the caller must leave before it ends ctx. It fails with ctx's error, or with ErrOverloaded.
func (q *Queue) Enter(ctx context.Context, w Work) (*Turn, error) {
	var spare *Spare
	if q.spare != nil && PriorityOf(ctx) == Background {
		spare = q.spare
		if err := spare.enter(ctx); err != nil {
			return nil, err
		}
	}
	t, err := q.enterLane(ctx, w)
	if err != nil {
		if spare != nil {
			spare.leave(0)
		}
		return nil, err
	}
	t.spare = spare
	Spend(ctx, q.name)
	return t, nil
}

type costKey struct{}

// WithCost returns a context whose turns begin with a call of spend, which is told the name of the queue.
// Work takes no time under a simulated clock, and this is how a simulation gives it some.
func WithCost(ctx context.Context, spend func(ctx context.Context, queue string)) context.Context {
	return context.WithValue(ctx, costKey{}, spend)
}

// Spend calls what WithCost was given, if anything. It is for work that takes its place at something other than a Queue.
func Spend(ctx context.Context, resource string) {
	if spend, ok := ctx.Value(costKey{}).(func(context.Context, string)); ok {
		spend(ctx, resource)
	}
}

// enterLane is Enter for work that the node's Spare has admitted, or that needs no such thing.
func (q *Queue) enterLane(ctx context.Context, w Work) (*Turn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	t := &Turn{queue: q, ctx: ctx, priority: PriorityOf(ctx), kind: kindOf(w.Kind), evict: w.Evict, least: w.Cost, patience: w.Patience, arrived: time.Now()}
	q.mu.Lock()
	t.expect(q.costs[t.kind], t.arrived)
	q.join(t, ClientOf(ctx))
	if l := q.laneFor(t); l != nil {
		q.start(t, l)
		q.mu.Unlock()
		return t, nil
	}
	t.decided = make(chan struct{})
	q.waiting[t.priority] = append(q.waiting[t.priority], t)
	q.shed()
	if t.refusal == nil {
		q.cedeTo(t)
	}
	q.mu.Unlock()

	select {
	case <-t.decided:
	case <-ctx.Done():
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	switch err := ctx.Err(); {
	case t.refusal != nil:
		return nil, t.refusal
	case err == nil:
		return t, nil
	case t.lane != nil:
		q.finish(t)
		return nil, err
	default:
		q.dequeue(t)
		q.part(t)
		return nil, err
	}
}

// Do runs f in a turn. If the turn is evicted, f's context ends and f is run again later, so it must be safe to repeat.
// Do fails only as Enter does.
func (q *Queue) Do(ctx context.Context, w Work, f func(context.Context)) error {
	for {
		attempt, stop := context.WithCancel(ctx)
		w.Evict = func(time.Duration) { stop() }
		t, err := q.Enter(ctx, w)
		if err != nil {
			stop()
			return err
		}
		func() {
			defer stop()
			defer t.Leave()
			f(t.In(attempt))
		}()
		if !t.evicted {
			return nil
		}
		w.Cost = t.cost
		if w.Patience != 0 {
			w.Patience = PatienceAfter(w.Patience, t.began.Sub(t.arrived))
		}
	}
}

func (q *Queue) free(l *lane) bool {
	if l.WhileLive > 0 && q.stats[Urgent].Running+q.stats[Live].Running > 0 {
		return len(l.running) < l.WhileLive
	}
	return len(l.running) < l.Slots
}

// laneFor returns the lane that t can have now, or nil.
func (q *Queue) laneFor(t *Turn) *lane {
	for _, l := range q.lanes {
		if l.fits(t) && q.free(l) {
			return l
		}
	}
	return nil
}

// dispatch starts waiting turns for as long as some fit.
func (q *Queue) dispatch() {
	for {
		var next *Turn
		for p := range Priority(priorities) {
			if t := q.first(p); t != nil && (next == nil || t.due().Before(next.due())) {
				next = t
			}
		}
		if next == nil {
			return
		}
		q.dequeue(next)
		q.start(next, q.laneFor(next))
		close(next.decided)
	}
}

// first returns the waiting turn of a priority that should start next, of those that can.
func (q *Queue) first(p Priority) (first *Turn) {
	if len(q.waiting[p]) == 0 || !slices.ContainsFunc(q.lanes, func(l *lane) bool { return l.serves(p) && q.free(l) }) {
		return nil
	}
	for _, t := range q.waiting[p] {
		if (first == nil || cmp.Or(t.origin.compare(first.origin), t.user.compare(first.user), t.compare(first)) < 0) && q.laneFor(t) != nil {
			first = t
		}
	}
	return first
}

func (q *Queue) dequeue(t *Turn) { q.waiting[t.priority] = without(q.waiting[t.priority], t) }

func without(turns []*Turn, t *Turn) []*Turn {
	i := slices.Index(turns, t)
	return slices.Delete(turns, i, i+1)
}

func (q *Queue) start(t *Turn, l *lane) {
	t.began = time.Now()
	t.sliced = t.began
	q.started++
	for _, s := range t.standings() {
		s.running, s.served = s.running+1, q.started
	}
	stats := &q.stats[t.priority]
	if stats.Running == 0 {
		q.busySince[t.priority] = t.began
	}
	stats.Running, stats.Turns, stats.Waited = stats.Running+1, stats.Turns+1, stats.Waited+t.began.Sub(t.arrived)
	q.place(t, l)
}

func (q *Queue) place(t *Turn, l *lane) {
	t.lane, l.running = l, append(l.running, t)
	if l.Limit > 0 && t.evict != nil {
		t.timer = time.AfterFunc(l.Limit-time.Since(t.began), func() { q.outrun(t) })
	}
}

// outrun moves a turn that has reached its lane's limit to a lane for longer work, or evicts it if none has room.
func (q *Queue) outrun(t *Turn) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if t.lane == nil {
		return
	}
	t.cost = t.lane.Limit
	if l := q.laneFor(t); l != nil {
		t.lane.running = without(t.lane.running, t)
		q.place(t, l)
	} else {
		q.evict(t)
	}
	q.learn(t, t.cost, false)
	q.dispatch()
}

func (q *Queue) evict(t *Turn) {
	t.evicted, t.cost = true, max(t.cost, time.Since(t.began))
	q.stats[t.priority].Evicted++
	t.evict(t.cost)
}

func (q *Queue) finish(t *Turn) {
	if t.timer != nil {
		t.timer.Stop()
	}
	if t.lane.Limit == 0 && !t.evicted {
		t.user.lastLong = time.Since(t.began)
	}
	t.lane.running, t.lane = without(t.lane.running, t), nil
	stats, now := &q.stats[t.priority], time.Now()
	stats.Running, stats.Held, stats.LastEnd = stats.Running-1, stats.Held+now.Sub(t.began), now
	if stats.Running == 0 {
		stats.Busy += now.Sub(q.busySince[t.priority])
	}
	for _, s := range t.standings() {
		s.running--
	}
	q.part(t)
	if q.ceding == t {
		q.ceding = nil
	}
	q.learn(t, time.Since(t.began), !t.evicted && t.ctx.Err() == nil)
	q.dispatch()
}
