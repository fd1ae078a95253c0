package ruler

import (
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// A mend is cut into parts that each fit a share of the engine's memory: by rule first, since each read of a rule pays for
// its lookback, and then by time. The smallest part is one rule at one time, which only the account of memory bounds.

const (
	// mendShare is the part of the engine's memory that one read may take, and past which no other of its kind begins.
	mendShare = 32
	// resultsPerRead is how many times as much the results that are compared with it may take.
	resultsPerRead = 2
	// seriesTimes is about how many times' points take as much as a series' labels and lookback.
	seriesTimes = 4
)

var errPartTooLarge = errors.New("the points are too many to be mended at once")

// mendSizes learns what each rule's mends take.
type mendSizes struct {
	room int64

	mu sync.Mutex
	// weights has the bytes for each time, by the rule's id.
	weights map[string]float64
}

// mendPart is some tasks that share a read.
type mendPart struct {
	tasks []*task
	// room is the most that the read may take.
	room int64
	// isWhole is set if nothing was cut off.
	isWhole bool
}

// inParts calls mend with copies of some tasks, in their order, until it fails. A part that proves too large is cut again.
func (s *mendSizes) inParts(tasks []*task, mend func(mendPart) error) error {
	for isFirst := true; len(tasks) > 0; isFirst = false {
		planned, rest := s.cut(tasks)
		part := mendPart{room: s.room, isWhole: isFirst && len(rest) == 0}
		for _, t := range planned {
			part.tasks = append(part.tasks, new(*t))
		}
		if len(planned) == 1 && planned[0].stepsIn(planned[0].span) == 1 {
			part.room = math.MaxInt64
		}
		err := mend(part)
		s.learn(part.tasks, err)
		switch {
		case errors.Is(err, errPartTooLarge):
		case err != nil:
			return err
		default:
			tasks = append(leftOver(planned, part.tasks), rest...)
		}
	}
	return nil
}

// leftOver returns tasks for the times that had no room among the results of some others.
func leftOver(planned, done []*task) (left []*task) {
	for i, t := range done {
		if times := t.crowdedOut.Intersect(pane.Spans{t.span}); t.err == nil && len(times) > 0 {
			left = append(left, planned[i].within(times.Hull()))
		}
	}
	return left
}

// within returns the same task for another span.
func (t *task) within(span pane.Span) *task {
	part := new(*t)
	part.span = span
	return part
}

// stepsIn returns the most times that its rules can have in a span.
func (l *lineage) stepsIn(span pane.Span) int64 {
	interval, _ := l.intervals()
	return (span.To-span.From)/interval + 1
}

// cut returns the first tasks that fit together, or else the newest times of the first.
func (s *mendSizes) cut(tasks []*task) (part, rest []*task) {
	first := tasks[0]
	if steps := s.mostSteps(first.recorder); steps < first.stepsIn(first.span) {
		interval, _ := first.intervals()
		from := first.span.To - steps*interval + 1
		older := first.within(pane.Span{From: first.span.From, To: from - 1})
		return []*task{first.within(pane.Span{From: from, To: first.span.To})}, slices.Concat([]*task{older}, tasks[1:])
	}
	n := 1
	for n < len(tasks) && s.estimate(tasks[:n+1]) <= float64(s.room) {
		n++
	}
	return tasks[:n], tasks[n:]
}

// mostSteps returns how many times a part of some rules may have.
func (s *mendSizes) mostSteps(rules ...*recorder) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	weight := 1.0
	for _, r := range rules {
		weight += s.weights[r.id]
	}
	return int64(max(1, min(math.MaxInt32, float64(s.room)/weight-seriesTimes)))
}

func (s *mendSizes) estimate(tasks []*task) (bytes float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, times := range timesRead(tasks) {
		bytes += s.weights[tasks[i].id] * times
	}
	return bytes
}

// timesRead returns, for each task, the times that a shared read has of its rule. It counts seriesTimes more.
func timesRead(tasks []*task) []float64 {
	hull := tasks[0].span
	for _, t := range tasks {
		hull = pane.Span{From: min(hull.From, t.span.From), To: max(hull.To, t.span.To)}
	}
	times := make([]float64, len(tasks))
	for i, t := range tasks {
		times[i] = float64(t.stepsIn(hull) + seriesTimes)
	}
	return times
}

// learn takes in a part's outcome. If it may have failed for its size, the next has at most half as much. A part then grows by at most twice.
func (s *mendSizes) learn(tasks []*task, err error) {
	mayBeTooLarge := isFault(err) || slices.ContainsFunc(tasks, func(t *task) bool {
		return isFault(t.err) || len(t.crowdedOut) > 0 || errors.Is(t.hindrance, memory.ErrShort)
	})
	if err != nil && !mayBeTooLarge {
		return
	}
	times, all := timesRead(tasks), 0.0
	for _, own := range times {
		all += own
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, t := range tasks {
		least := s.weights[t.id] / 2
		if mayBeTooLarge {
			least = max(s.weights[t.id], 2*float64(s.room)/all)
		}
		s.weights[t.id] = max(least, float64(max(t.readBytes, t.resultBytes/resultsPerRead))/times[i])
	}
}

// prune starts again once most of what it knows is of rules that no lineage has.
func (s *mendSizes) prune(lineages []*lineage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rules := 0
	for _, l := range lineages {
		rules += len(l.recorders)
	}
	if len(s.weights) > 2*rules {
		clear(s.weights)
	}
}
