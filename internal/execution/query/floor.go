package query

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/lru"
)

// Raw has no lag and summaries have some, and two copies of a summary are not equally far. So a panel that is served
// now one way and now another would go back in time. An engine remembers the times that it has served for each panel,
// and evaluates no request before its floor: the newest of those that is not after the time asked for.
//
// A request whose panes are below its floor waits if the next is about to come, and is otherwise answered from raw.
// Without the wait, quick refreshes would stay on raw for good, since each raises the floor past the next pane.
// Panes that are steadily late are never about to come. Once they have passed the floor that first kept a query on raw,
// its requests wait longer. One that waits in vain is answered for the time that it asked, so the floor falls back by that wait.
// None waits for panes that are too late for two waits to reach. Those pass the default max_lag in every step anyway.

const (
	floorBytes = 4 << 20
	// timesKept is how many served times a panel has. There are several, since its viewers' clocks and time shifts differ.
	timesKept = 32
	// A pane is due 5 seconds after its time. One that a second round must confirm can take a step more.
	paneWait = 12 * time.Second
	// A request waits up to latePaneWait for panes that are steadily late, which ends before lastWorkWithin.
	// A query has such waits for longWaitsFor in each longWaitsEvery.
	latePaneWait, longWaitsFor, longWaitsEvery = 24 * time.Second, 90 * time.Second, 5 * time.Minute
	// A viewer who asks for times further ahead than aheadBy has a clock of their own, and sets no floor for those who do not.
	aheadBy = 5_000
)

// Filling is Summaries to which new panes keep coming.
type Filling interface {
	// AwaitPanes returns when it is worth looking for them again, and false if ctx has ended.
	AwaitPanes(context.Context) bool
}

// Copied is Summaries that other engines hold too.
type Copied interface {
	// LostCopy reports whether another engine that holds the summary has ended. What that one served is then no
	// floor: at fleet size raw would be refused, and older panes are better than none.
	LostCopy(*plan.Summary) bool
}

// panel is what the refreshes of one panel share. Floors end once their generation no longer serves.
type panel struct {
	query      [sha256.Size]byte
	step       int64
	maxLag     time.Duration
	origin     Origin
	generation uint64
	punctual   bool
}

// servedTime is a time that was evaluated, and when that was last done. It is from summaries only if it always was.
type servedTime struct {
	evaluated, at int64
	from          Origin
}

// floors has the times that each panel was last served for, in the order of serving.
type floors struct {
	mu      sync.Mutex
	byPanel *lru.Cache[panel, []servedTime]
	marks   floorMarks
	// pastPanes is the newest time, up to its own present, that raw has served for a panel.
	pastPanes int64
}

// NewestFloor returns the time that summaries must reach before they serve every panel again.
func (e *Answerer) NewestFloor() int64 {
	e.floors.mu.Lock()
	defer e.floors.mu.Unlock()
	return e.floors.pastPanes
}

func (r *request) panel(generation uint64) panel {
	return panel{r.prepared.digest, r.Step, r.MaxLag, r.Origin, generation, r.Punctual}
}

// loadFloor sets the floor from all the answers that the request's panel has had.
func (r *request) loadFloor() { r.floor = r.findFloor("") }

// findFloor returns the time before which the request must not be evaluated. Answers from the ignored origin do not count.
func (r *request) findFloor(ignored Origin) int64 {
	asked, lag := r.asked.last(), r.MaxLag.Milliseconds()
	if r.Punctual {
		return asked
	}
	floor := min(r.Start, asked-lag)
	if r.peer != nil { // The asker has the floor.
		return floor
	}
	served := r.floors.servedTimes(r.panel(cmp.Or(r.track.first[0], r.active.plan).Generation))
	if outgoing := r.track.first[1]; outgoing != nil {
		earlier := r.floors.servedTimes(r.panel(outgoing.Generation))
		served = slices.Concat(earlier, served)
	}
	for _, s := range served {
		if s.from == ignored || s.evaluated-s.at > aheadBy && asked-r.arrival <= aheadBy {
			continue
		}
		// To ask again for one time in the past is no refresh.
		if s.evaluated <= asked && (r.arrival-s.evaluated <= lag || r.arrival-s.at <= lag && s.evaluated < asked) {
			floor = max(floor, s.evaluated)
		}
	}
	return floor
}

// isBelowFloor reports whether an answer that is evaluated at t, or ends with that step, is below the floor.
func (r *request) isBelowFloor(t int64) bool {
	next := t + max(r.Step, 1)
	if copied, ok := r.summaries.(Copied); ok && next <= r.floor &&
		slices.ContainsFunc(r.prepared.Leaves, func(l fragment.Leaf) bool { return copied.LostCopy(l.Summary) }) {
		r.floor = r.findFloor(FromSummary)
	}
	return next <= r.floor
}

// raiseFloor notes an answer, before the client sees it.
func (r *request) raiseFloor() {
	if r.prepared == nil || r.track.first[0] == nil || r.alwaysRaw() && !r.prepared.Agents {
		return
	}
	r.prepared.latePanes.answered(r)
	r.floors.mu.Lock()
	defer r.floors.mu.Unlock()
	if r.answer.Origin != FromSummary && !r.Punctual && r.onlySources == nil {
		r.floors.pastPanes = max(r.floors.pastPanes, min(r.answer.EvaluatedAt, r.arrival))
	}
	// A holder may have answered from a generation that this engine has yet to hear of.
	active := r.track.first[0].Generation
	for _, generation := range slices.Compact([]uint64{active, max(active, r.answer.Generation)}) {
		served := r.floors.servedTimes(r.panel(generation))
		served = withServed(served, servedTime{r.answer.EvaluatedAt, r.arrival, r.answer.Origin})
		r.floors.byPanel.Put(r.panel(generation), served, 256+32*cap(served))
		r.floors.marks.raise(r.panel(generation), min(r.answer.EvaluatedAt, r.arrival))
	}
}

// withServed returns a new list that ends with s. An earlier note of the same time must not stand for s: it may have expired,
// or be from when that time was still ahead.
func withServed(served []servedTime, s servedTime) []servedTime {
	i := slices.IndexFunc(served, func(earlier servedTime) bool { return earlier.evaluated == s.evaluated })
	if i < 0 {
		return slices.Concat(served[max(0, len(served)+1-timesKept):], []servedTime{s})
	}
	s.at = max(s.at, served[i].at)
	if s.from == FromSummary {
		s.from = served[i].from
	}
	return slices.Concat(served[:i], served[i+1:], []servedTime{s})
}

// unservedBelowFloor says why an answer that summaries could give at t will not do.
func (r *request) unservedBelowFloor(t int64) unserved {
	why := r.whyBelowFloor(t)
	if r.Punctual {
		why = fmt.Sprintf("an instant query with a step, as a ruler sends, is evaluated at the very time asked for, and its summaries reach %s; "+
			"give the rule an interval that is on the grid", formatTime(t))
	}
	if _, fills := r.summaries.(Filling); fills && r.Step == 0 && !r.Punctual && !r.retry.waitExpired && r.prepared.latePanes.needsLongWait(r, t) {
		if next := r.boundaryAfter(r.floor - 1); next <= min(r.End, r.arrival) {
			r.retry.allowLongWait()
			return unserved{reason: why, soon: true}
		}
	}
	// The wait is for a pane that is near. While summaries are further behind, it would only delay every answer.
	next := t
	for range 2 {
		next = r.boundaryAfter(next)
		if next >= r.floor {
			return unserved{reason: why, soon: next <= r.asked.last() && (r.mayAwait(next) || r.isTorn(next) && r.awaitsRound())}
		}
	}
	return unserved{reason: why}
}

func (r *request) whyBelowFloor(t int64) string {
	return fmt.Sprintf("its summaries reach %s, and this query was already answered for %s; they take over again with a later pane", formatTime(t), formatTime(r.floor))
}

// latePanes follows the panes of a query while they are below its floor.
type latePanes struct {
	mu sync.Mutex
	// floor is the one that they were first below, and seen is when they last were.
	floor, seen int64
	// began is when requests last began to wait for late panes.
	began int64
	// late is about how long after its time a pane comes, and no less.
	late int64
}

// needsLongWait notes that the panes reach only t, and reports whether they advance and yet gain nothing on the floor.
func (c *latePanes) needsLongWait(r *request, t int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.arrival-c.seen > r.MaxLag.Milliseconds() {
		c.floor, c.late = r.floor, math.MaxInt64
	}
	c.seen = max(c.seen, r.arrival)
	now := r.Now().UnixMilli()
	c.late = min(max(c.late, now-r.boundaryAfter(t)), now-t)
	if !r.retry.longWait && !r.waitCanCatchUp(c.late) {
		return false
	}
	if t >= c.floor && r.arrival-c.began >= longWaitsEvery.Milliseconds() {
		c.began = r.arrival
	}
	return r.retry.longWait || t >= c.floor && r.arrival-c.began < longWaitsFor.Milliseconds()
}

// waitCanCatchUp reports whether a wait leads back to panes that are so late: in this request, or else in the refresh that follows it.
func (r *request) waitCanCatchUp(late int64) bool {
	wait := latePaneWait.Milliseconds()
	return r.boundaryAfter(r.floor-1)+late <= r.arrival+wait || r.boundaryAfter(r.End-1)+late <= r.arrival+2*wait
}

func (c *latePanes) answered(r *request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.answer.Origin == FromSummary {
		c.seen = 0
	}
}

// boundaryAfter returns the first time after t that could be evaluated from panes, or one after the time asked for.
func (r *request) boundaryAfter(t int64) int64 {
	if r.Step > 0 {
		return t + r.Step
	}
	first := &r.leaves[0]
	for t <= r.End {
		t = first.Summary.Grid.Next(t-first.Offset) + first.Offset
		if !slices.ContainsFunc(r.leaves, func(l leaf) bool { return !l.onGrid(t) }) {
			break
		}
	}
	return t
}

// mayAwait reports whether the pane at t is worth a wait: its time has come, and it may still be on its way.
func (r *request) mayAwait(t int64) bool {
	_, fills := r.summaries.(Filling)
	return fills && !r.retry.waitExpired && t <= r.arrival && r.arrival-t < paneWait.Milliseconds()
}
