package pull

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// The methods by which an engine has a log's owner evaluate a query.
var (
	LogPanes   = storeapi.Method[LogPanesRequest, LogPanesReply]{Name: "raw/panes3"}
	LogChanges = storeapi.Method[LogChangesRequest, LogChangesReply]{Name: "raw/changes"}
)

// LogPanesRequest asks for the panes of one query's plan, over all sources of a log, as of its head.
type LogPanesRequest struct {
	Plan  *plan.Plan
	Wants []Want
	// Shown is storeapi.Scope's.
	Shown []objectlog.Position `cbor:",omitempty"`
	// Narrow says that few sources can have the series, so that dividing them among cores would not pay.
	Narrow bool `cbor:",omitempty"`
	// Yields has the request refused, with wire.Throttled, if live panes have needed the node in the last YieldFor.
	Yields bool `cbor:",omitempty"`
	// Defers has it evaluated on the cores that live work leaves, as schedule.Background work is.
	Defers bool `cbor:",omitempty"`
	// CanWait has the node defer the request by itself, if writes have queued there in the last YieldFor.
	CanWait bool `cbor:",omitempty"`
	// Calls is how many requests like this one the query has yet to finish, with this one. 0 means 1.
	Calls float64 `cbor:",omitempty"`
	// Within, unless it is 0, asks for an estimate in place of the panes if those calls would take longer.
	Within time.Duration `cbor:",omitempty"`
	// From, unless it is nil, hides the samples before it.
	From *int64 `cbor:",omitempty"`
}

// YieldFor is the longest time between two pulls of live panes, so that a node which they keep needing stays theirs.
const YieldFor = 20 * time.Second

// LogPanesReply has either a result for each want, or an estimate.
type LogPanesReply struct {
	Results  []Result
	Estimate *Estimate `cbor:",omitempty"`
	View     storeapi.View
}

// Estimate is what a query would cost the raw nodes.
type Estimate struct {
	// Work is the time of one core, and Wall the time until the answer.
	Work, Wall time.Duration
}

func (e *Estimate) Error() string {
	return fmt.Sprintf("the raw store would take about %v, with %v of processor time", e.Wall.Round(time.Millisecond), e.Work.Round(time.Millisecond))
}

// LogChangesRequest asks what has been written since the oldest of some positions. It fails unless the log contains them all.
type LogChangesRequest struct {
	Since []objectlog.Position
	// Shown is storeapi.Scope's.
	Shown []objectlog.Position `cbor:",omitempty"`
}

// LogChangesReply has the changes up to its view. Times that retention has deleted count as changed.
type LogChangesReply struct {
	Changed pane.Changes
	View    storeapi.View
}

// RawNodes runs the plan of one query on the owners of some logs. What it returns reflects every write that was
// acknowledged before the call. It is safe for concurrent use.
type RawNodes struct {
	Store *storeapi.Client
	Room  *Room
	// Logs are all that can have the query's series.
	Logs []int
	// Shown and Observe are storeapi.ReadOptions's.
	Shown   []objectlog.Position
	Observe func(log int, view storeapi.View)

	mu    sync.Mutex
	views []storeapi.View
}

// Evaluate returns one block or an error for each want. It fails with an *Estimate if some log would not keep to request.Within.
func (n *RawNodes) Evaluate(ctx context.Context, request LogPanesRequest) ([]Result, Stats, error) {
	request.From = n.commonStart(request)
	for {
		results, stats, err := n.evaluateLogs(ctx, request)
		from := n.commonStart(request)
		if err != nil || from == nil || request.From != nil && *request.From == *from {
			return results, stats, err
		}
		request.From = from
	}
}

// commonStart returns the time from which all the logs still have their samples, as far as replies have shown. It returns
// nil unless some have older ones that the request would read. Those would pass for the whole.
func (n *RawNodes) commonStart(request LogPanesRequest) *int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	earliest, latest := int64(math.MaxInt64), int64(math.MinInt64)
	for _, view := range n.views {
		earliest = min(earliest, view.ForgottenBefore)
		latest = max(latest, view.ForgottenBefore)
	}
	if earliest >= latest || !readBefore(request.Plan, request.Wants, latest) {
		return nil
	}
	return &latest
}

// readBefore reports whether any of the wants reads samples before a time.
func readBefore(p *plan.Plan, wants []Want, t int64) bool {
	return slices.ContainsFunc(wants, func(want Want) bool {
		s := p.Summary(want.Key)
		return s.Grid.Next(want.Span.From-1)-s.Reach < t
	})
}

func (n *RawNodes) evaluateLogs(ctx context.Context, request LogPanesRequest) ([]Result, Stats, error) {
	ctx, stop := context.WithCancelCause(schedule.With(ctx, schedule.Query))
	defer stop(nil)
	var tally Tally
	var children []Fetch
	for _, log := range n.Logs {
		children = append(children, func(ctx context.Context, _ *plan.Plan, wants []Want) []Result {
			own := request
			own.Wants = wants
			results, err := n.evaluateLog(ctx, log, own)
			if err != nil {
				stop(err)
				return Failed(wants, err)
			}
			for _, result := range results {
				tally.Add(Stats{Samples: result.Samples})
			}
			return results
		})
	}
	var results []Result
	if len(children) == 1 {
		results = children[0](ctx, request.Plan, request.Wants)
	} else {
		results = n.Room.Gather(ctx, request.Plan, request.Wants, children, LiveFanOut, MergeAt(plan.Engine))
	}
	for i, want := range request.Wants {
		results[i] = results[i].ExpandBlank(request.Plan, want)
		tally.Add(Stats{Bytes: results[i].Bytes()})
	}
	return results, tally.Stats(), context.Cause(ctx)
}

// evaluateLog returns one whole block for each want.
func (n *RawNodes) evaluateLog(ctx context.Context, log int, request LogPanesRequest) ([]Result, error) {
	request.Shown = n.shownTo(log)
	reply, err := LogPanes.CallOwner(ctx, n.Store, log, request)
	if err != nil {
		return nil, err
	}
	if reply.Estimate != nil {
		// Sources are dealt to logs by hash, so the others have about as much to do.
		return nil, &Estimate{Work: reply.Estimate.Work * time.Duration(len(n.Logs)), Wall: reply.Estimate.Wall}
	}
	n.saw(log, reply.View)
	results := Results(request.Wants, PanesReply{Results: reply.Results}, nil)
	for i, result := range results {
		if result.Err != nil {
			return nil, result.Err
		}
		want := request.Wants[i]
		if len(result.Blocks) != 1 || !covers(result.Blocks, want.Times(request.Plan)) {
			return nil, wire.Errorf(wire.Invalid, "a raw node did not send each pane exactly once")
		}
		err := result.Blocks[0].Check(want.Summary(request.Plan))
		if err != nil {
			return nil, err
		}
	}
	return results, nil
}

func inLog(positions []objectlog.Position, log int) []objectlog.Position {
	return slices.DeleteFunc(slices.Clone(positions), func(p objectlog.Position) bool { return p.Log != log })
}

func (n *RawNodes) saw(log int, view storeapi.View) {
	n.Observe(log, view)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.views = append(n.views, view)
}

// Gaps returns those that were open at any reply so far. Some may be listed twice.
func (n *RawNodes) Gaps() (gaps []objectlog.Gap) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, view := range n.views {
		gaps = append(gaps, view.Gaps...)
	}
	return gaps
}

// Mark is Fleet.Mark. The numbers of its positions order them only if their log contains them all, which ChangedSince checks.
func (n *RawNodes) Mark() Mark {
	n.mu.Lock()
	defer n.mu.Unlock()
	var all Reflected
	through := storeapi.Positions{}
	for _, view := range n.views {
		p := view.Position
		all.Add(p)
		if oldest, found := through[p.Log]; !found || p.Seq < oldest.Seq {
			through[p.Log] = p
		}
	}
	return Mark{Through: through, Reflects: all.Positions()}
}

// ChangedSince is Fleet.ChangedSince. The mark may be of a Fleet too.
func (n *RawNodes) ChangedSince(ctx context.Context, mark Mark) (pane.Changes, error) {
	positions := slices.AppendSeq(slices.Clone(mark.Reflects), maps.Values(mark.Through))
	changes := make([]pane.Changes, len(n.Logs))
	group, ctx := errgroup.WithContext(schedule.With(ctx, schedule.Query))
	for i, log := range n.Logs {
		group.Go(func() error {
			if mark.Through[log].IsZero() {
				return wire.Errorf(wire.Invalid, "the earlier results have no position in %s", storeapi.LogName(log))
			}
			reply, err := LogChanges.CallOwner(ctx, n.Store, log, LogChangesRequest{Since: inLog(positions, log), Shown: n.shownTo(log)})
			if err != nil {
				return err
			}
			n.saw(log, reply.View)
			changes[i] = reply.Changed
			return nil
		})
	}
	err := group.Wait()
	if err != nil {
		return nil, err
	}
	return pane.Changes{}.Merge(slices.Concat(changes...)...), nil
}

func (n *RawNodes) shownTo(log int) []objectlog.Position {
	shown := inLog(n.Shown, log)
	return shown[:min(len(shown), storeapi.MaxListed)]
}
