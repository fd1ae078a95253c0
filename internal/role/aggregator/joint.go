package aggregator

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// Each class has its live panes pulled apart, so that none waits for the stand-ins of another. An agent evaluates them all at once,
// and a call costs more than its panes do. So the first call for a new time also asks for the other classes, whose races then
// take its reply as their agent's. See journal/decisions/one-call-for-all-classes.md.

// jointWait is how long a class waits for another's call that may be of a slow summary, before it makes its own.
// For a quick one it waits to the end. That is slow only if the agent is short of cores, and further calls would then make it slower.
const jointWait = 500 * time.Millisecond

// jointCalls has a contributor's last joint call. Its zero value has none.
type jointCalls struct {
	mu   sync.Mutex
	last *jointCall
	// isQuick has what the agent last said of each class.
	isQuick [pull.Parted]bool
}

// jointCall is a call to an agent for the live panes of several classes.
type jointCall struct {
	planID  uint64
	sources []pull.Needed
	// through is the time of the newest pane.
	through int64
	// along has the wants of each other class, in the order of the plan's summaries.
	along []pull.Wants
	// isQuick is set if the class that makes the call was last known to be.
	isQuick bool
	// done is closed once results is final. That has the results of each of along that the agent gave, and the store confirmed.
	done    chan struct{}
	results []pull.ResultList
}

// askJointly is askAgent, with one call for all classes where that serves.
func (s *shard) askJointly(ctx context.Context, asked assignment, p *plan.Plan, wants []pull.Want) []pull.Result {
	if schedule.PriorityOf(ctx) != schedule.Live || pull.ClassOf(p.Summary(wants[0].Key)) == pull.Parted {
		return s.askAgent(ctx, asked, p, wants)
	}
	call, isFirst := asked.jointCalls.enter(asked, p, wants)
	if isFirst {
		defer close(call.done)
		asked.joint = call
		return s.askAgent(ctx, asked, p, wants)
	}
	results := call.resultsFor(ctx, asked, wants)
	if results == nil {
		return s.askAgent(ctx, asked, p, wants)
	}
	return results
}

// enter returns the contributor's last call of a plan. If that lacks the newest of wants, it is a new one, which the caller must make.
func (j *jointCalls) enter(asked assignment, p *plan.Plan, wants []pull.Want) (_ *jointCall, isFirst bool) {
	times := pane.Span{From: math.MaxInt64, To: math.MinInt64}
	for _, want := range wants {
		times = pane.Span{From: min(times.From, p.Summary(want.Key).Grid.Next(want.Span.From-1)), To: max(times.To, want.Span.To)}
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.last != nil && j.last.planID == p.ID && j.last.through >= times.To {
		return j.last, false
	}
	if j.last != nil && j.last.planID != p.ID {
		clear(j.isQuick[:])
	}
	own := pull.ClassOf(p.Summary(wants[0].Key))
	j.last = &jointCall{planID: p.ID, sources: asked.sources, through: times.To, isQuick: j.isQuick[own], done: make(chan struct{})}
	for class := range pull.Parted {
		if class == own {
			continue
		}
		if along := wantsOfClass(p, asked.selected, class, pane.Spans{times}); len(along) > 0 {
			j.last.along = append(j.last.along, along)
		}
	}
	return j.last, true
}

// noteReply takes what an agent's reply for live panes says of each class in its request.
func (j *jointCalls) noteReply(p *plan.Plan, request pull.PanesRequest, reply pull.PanesReply) {
	j.mu.Lock()
	defer j.mu.Unlock()
	note := func(wants pull.Wants, isQuick bool) {
		if class := pull.ClassOf(p.Summary(wants[0].Key)); class != pull.Parted && j.last != nil && j.last.planID == p.ID {
			j.isQuick[class] = isQuick
		}
	}
	note(request.Wants, reply.AreQuick)
	for i, along := range request.Along {
		note(along, i < len(reply.Along) && len(reply.Along[i]) > 0)
	}
}

// resultsFor returns the call's results for all of wants, or else nil.
//
// Invariant 10 of docs/design.md: the call may be older than the caches' entries for these wants. It serves only if it asked for the
// same newest record of each source, so no change lies between the two.
func (c *jointCall) resultsFor(ctx context.Context, asked assignment, wants []pull.Want) []pull.Result {
	class, places := c.find(wants)
	if places == nil || !slices.Equal(c.sources, asked.sources) {
		return nil
	}
	var tooLong <-chan time.Time
	if !c.isQuick {
		tooLong = time.After(jointWait)
	}
	select {
	case <-c.done:
	case <-tooLong:
		return nil
	case <-ctx.Done():
		return nil
	}
	if len(c.results) != len(c.along) || len(c.results[class]) != len(c.along[class]) {
		return nil
	}
	results := pull.Pick(c.results[class], places)
	for i, result := range results {
		if result.Err != nil { // The race may be trying again, and the agent may have mended it since.
			return nil
		}
		if wants[i] != c.along[class][places[i]] {
			results[i] = result.Slice(wants[i].Span)
		}
	}
	return results
}

// find returns which list of along has all the panes of wants, and the place of each want in it. The places are nil if none has.
// The agent evaluates each list in one piece, so its bundles agree.
func (c *jointCall) find(wants []pull.Want) (class int, places []int) {
	bySummary := func(a, b pull.Want) int { return cmp.Compare(a.Key.Summary, b.Key.Summary) }
	for class, along := range c.along {
		places = places[:0]
		for _, want := range wants {
			at, found := slices.BinarySearchFunc(along, want, bySummary)
			if !found || along[at].Key != want.Key || want.Coarse || along[at].Span.Intersect(want.Span) != want.Span {
				break
			}
			places = append(places, at)
		}
		if len(places) == len(wants) {
			return class, places
		}
	}
	return 0, nil
}
