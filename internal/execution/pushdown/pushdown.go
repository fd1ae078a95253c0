// Package pushdown evaluates a query's plan on a raw node, beside the samples.
//
// A log's sources are cut into batches. The evaluator that agents run takes each batch in a turn at a core, and their
// panes are merged. The first batches also show what the whole will cost, so a query that cannot end in time is refused
// within its first moments. See journal/decisions/queries-on-raw-nodes.md.
package pushdown

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// Log is one snapshot of a log's samples.
type Log interface {
	// SourcesOf returns, in any order, at least the sources that have series of some selectors.
	SourcesOf(selectors [][]*labels.Matcher) []plan.Source
	// HasBlocks reports whether some samples of a span are in blocks.
	HasBlocks(pane.Span) bool
	// Read returns the series of some sources, or with nil those of all, as they are stored.
	Read(sources []plan.Source) storage.Queryable
}

// Node has the cores that a raw node gives to queries, and the queries that it has admitted. It is safe for concurrent use.
type Node struct {
	// Spare is the budget of the requests that defer. The node shares it with its other Background work, and tells it of live work.
	Spare *schedule.Spare

	turns *schedule.Queue
	// cores counts those that any query may use. A few more are kept for short ones, which makes workers.
	cores, workers int
	// large is held by the batch that has more than the usual share of memory.
	large await.Gate

	// mu guards admitted, which is in order of arrival, and the progress of each.
	mu       sync.Mutex
	admitted []*progress
	// needed is when live panes last needed the node, and backlogged when writes last queued. Each is nil until then.
	needed, backlogged atomic.Pointer[time.Time]
}

// NewNode returns the Node of a process with so many cores. Long queries leave a quarter of them to writes and short queries.
func NewNode(cores int) *Node {
	long, short := max(2, cores*3/4), max(1, cores/4)
	queries := []schedule.Priority{schedule.Query, schedule.Background}
	lanes := []schedule.Lane{
		{Slots: long, WhileLive: short, Serves: queries},
		{Slots: short, Limit: shortQuery, Serves: queries},
		{Slots: math.MaxInt, Serves: []schedule.Priority{schedule.Urgent, schedule.Live}},
	}
	spare := schedule.NewSpare(cores)
	turns := schedule.New(schedule.Config{Processor: schedule.Resource{Lanes: lanes, Spare: spare}}).Processor
	return &Node{Spare: spare, turns: turns, cores: long, workers: min(long+short, cores), large: await.NewGate(1)}
}

// MakeRoom keeps queries to half of the cores until the turn is left, if the context's work is for a round or for live panes.
// It never waits. For other work it returns a nil turn.
func (n *Node) MakeRoom(ctx context.Context) (*schedule.Turn, error) {
	if schedule.PriorityOf(ctx) > schedule.Live {
		return nil, nil
	}
	return n.turns.Enter(ctx, schedule.Work{})
}

// NoteNeeded says that live panes need the node's cores. Requests that yield get none for a while, and those under way end.
func (n *Node) NoteNeeded() { n.needed.Store(new(time.Now())) }

// NoteBacklog is NoteNeeded for writes that are queueing. Requests that can wait then defer too, for a while.
// No engine could tell them to: its panes are fresh, since they only reflect the writes that have been acknowledged.
func (n *Node) NoteBacklog() {
	n.NoteNeeded()
	n.backlogged.Store(new(time.Now()))
}

func isRecent(at *time.Time) bool { return at != nil && time.Since(*at) < pull.YieldFor }

var errNeeded = wire.Errorf(wire.Throttled, "summaries are catching up, and need the raw store for that. Try again shortly, or ask for a few hosts")

// mustYield returns the refusal of a request that yields, or nil.
func (n *Node) mustYield(yields bool) error {
	if yields && isRecent(n.needed.Load()) {
		return errNeeded
	}
	return nil
}

// Evaluate returns one block for each want. It fails with a *pull.Estimate if the request asked for one, with wire.Busy
// if it cannot end in time, with wire.Throttled if it must yield, and with wire.TooLarge if fewer panes might fit in memory.
func (n *Node) Evaluate(ctx context.Context, log Log, request pull.LogPanesRequest) ([]pull.Result, error) {
	panes, err := countPanes(request)
	if err != nil {
		return nil, err
	}
	err = n.mustYield(request.Yields)
	if err != nil {
		return nil, err
	}
	err = memory.HoldOf(ctx).Add(evaluate.ParsedBytes(request.Plan) + panes*emptyPaneBytes)
	if err != nil {
		return nil, err
	}
	evaluator, err := evaluate.Prepare(request.Plan)
	if err != nil {
		return nil, err
	}
	evaluator.SetGrowing(n.workers)
	sources := n.sourcesOf(ctx, log, request, evaluator.Selectors())
	p, err := n.admit(ctx, request, len(sources))
	if err != nil {
		return nil, err
	}
	defer p.end()
	r := &run{node: n, log: log, request: request, evaluator: evaluator, progress: p, total: newTotal(ctx, request)}
	return r.evaluate(ctx, sources)
}

// sourcesOf returns at least the sources that have a request's series. Each batch reads the index of blocks for all its sources,
// whether they have those series or not. So if its selectors may pick few of many, the index first names them, unless that is not quick.
// See journal/decisions/the-drill-down.md.
func (n *Node) sourcesOf(ctx context.Context, log Log, request pull.LogPanesRequest, selectors [][]*labels.Matcher) []plan.Source {
	var read pane.Spans
	for _, want := range request.Wants {
		read = read.Union(pane.Spans{{From: want.Span.From - want.Summary(request.Plan).Reach, To: want.Span.To}})
	}
	all := log.SourcesOf(selectors)
	if len(all) < manySources || request.Narrow || !evaluate.Selective(selectors) || !log.HasBlocks(read.Hull()) {
		return all
	}
	ctx, cancel := context.WithTimeout(schedule.With(ctx, n.priorityOf(request)), shortQuery)
	defer cancel()
	turn, err := n.turns.Enter(ctx, schedule.Work{})
	if err != nil {
		return all
	}
	defer turn.Leave()
	some, err := evaluate.SourcesWith(ctx, log.Read(nil), request.Plan.SourceLabels, read.Hull(), selectors)
	if err != nil {
		return all // The evaluation reports whatever is wrong with the store.
	}
	return some
}

const (
	// manySources is the least for which it pays to find those with a query's series.
	manySources = 1000
	// maxPanes and latestTime are above what any engine asks for.
	maxPanes, latestTime = 1 << 22, 1 << 43
	// emptyPaneBytes is about what a merge holds for a pane with no groups.
	emptyPaneBytes = 160
	// shortQuery is the longest that a query may need and still use the cores that are kept for short ones.
	shortQuery = 250 * time.Millisecond
)

var errMalformed = errors.New("the request does not have the plan of one query, and wants of it")

// countPanes checks a request, and returns how many panes it wants.
func countPanes(request pull.LogPanesRequest) (panes int64, _ error) {
	malformed := wire.Errorf(wire.Invalid, "%v", errMalformed)
	if request.Plan == nil || len(request.Wants) == 0 || !(request.Calls >= 0 && request.Calls <= maxPanes) {
		return 0, malformed
	}
	for _, s := range request.Plan.Summaries {
		if s == nil || len(s.Grid) != 1 || s.Grid[0] <= 0 {
			return 0, malformed
		}
	}
	for _, want := range request.Wants {
		s := want.Summary(request.Plan)
		if s == nil || want.Span.From < -latestTime || want.Span.To > latestTime || s.Grid.Next(want.Span.From-1) > want.Span.To {
			return 0, malformed
		}
		panes += (want.Span.To-want.Span.From)/s.Grid[0] + 1
		if panes > maxPanes {
			return 0, wire.Errorf(wire.TooLarge, "the request wants over %d panes", maxPanes)
		}
	}
	return panes, nil
}
