package query

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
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

// floor is the time before which one request must not be evaluated.
type floor struct {
	at int64
	// withoutPanes is the same if answers from summaries do not count. It takes the place of at once hasLostCopy holds.
	withoutPanes int64
	hasLostCopy  func() bool
	step         int64
}

// of returns a request's floor, from all the answers that its panel has had.
func (f *floors) of(r *request) floor {
	asked, lag := r.asked.Last(), r.MaxLag.Milliseconds()
	lowest := min(r.Start, asked-lag)
	if r.Punctual {
		lowest = asked
	}
	found := floor{at: lowest, withoutPanes: lowest, step: r.Step, hasLostCopy: r.hasLostCopy}
	if r.Punctual || r.peer != nil { // The asker of a peer has the floor.
		return found
	}
	served := f.servedTimes(r.panel(cmp.Or(r.track.first[0], r.active.plan).Generation))
	if outgoing := r.track.first[1]; outgoing != nil {
		served = slices.Concat(f.servedTimes(r.panel(outgoing.Generation)), served)
	}
	for _, s := range served {
		ofClockAhead := s.evaluated-s.at > aheadBy && asked-r.arrival <= aheadBy
		// To ask again for one time in the past is no refresh.
		isRefreshed := r.arrival-s.evaluated <= lag || (r.arrival-s.at <= lag && s.evaluated < asked)
		if ofClockAhead || s.evaluated > asked || !isRefreshed {
			continue
		}
		found.at = max(found.at, s.evaluated)
		if s.from != FromSummary {
			found.withoutPanes = max(found.withoutPanes, s.evaluated)
		}
	}
	return found
}

// hasLostCopy is Copied.LostCopy for any summary of the bound query.
func (r *request) hasLostCopy() bool {
	copied, ok := r.summaries.(Copied)
	return ok && slices.ContainsFunc(r.prepared.Leaves, func(l fragment.Leaf) bool { return copied.LostCopy(l.Summary) })
}

// isAbove reports whether an answer that is evaluated at t, or ends with that step, is below the floor.
func (f *floor) isAbove(t int64) bool {
	next := t + max(f.step, 1)
	if next <= f.at && f.hasLostCopy() {
		f.at = f.withoutPanes
	}
	return next <= f.at
}

// whyAbove says why summaries that reach only t will not do.
func (f *floor) whyAbove(t int64) string {
	return fmt.Sprintf("its summaries reach %s, and this query was already answered for %s; they take over again with a later pane", eval.FormatTime(t), eval.FormatTime(f.at))
}

// raise notes an answer, before the client sees it.
func (f *floors) raise(r *request) {
	if r.prepared == nil || r.track.first[0] == nil || r.alwaysRaw() && !r.prepared.Agents {
		return
	}
	r.prepared.latePanes.answered(r)
	f.mu.Lock()
	defer f.mu.Unlock()
	if r.answer.Origin != FromSummary && !r.Punctual && r.few == nil {
		f.pastPanes = max(f.pastPanes, min(r.answer.EvaluatedAt, r.arrival))
	}
	// A holder may have answered from a generation that this engine has yet to hear of.
	active := r.track.first[0].Generation
	for _, generation := range slices.Compact([]uint64{active, max(active, r.answer.Generation)}) {
		served := f.servedTimes(r.panel(generation))
		served = withServed(served, servedTime{r.answer.EvaluatedAt, r.arrival, r.answer.Origin})
		f.byPanel.Put(r.panel(generation), served, 256+32*cap(served))
		f.marks.raise(r.panel(generation), min(r.answer.EvaluatedAt, r.arrival))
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
