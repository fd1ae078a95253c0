package engine

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

const (
	// hedgeAfter is how long one holder has to answer before the next is asked as well.
	hedgeAfter = 10 * time.Millisecond
	// stalledAfter is the same for a read that only that holder can serve.
	stalledAfter = 150 * time.Millisecond
)

var errNoCopy = errors.New("no engine that holds the summary answers; start one, or drain it to move its summaries")

// Open implements query.Summaries.
func (e *Engine) Open(ctx context.Context, s *plan.Summary) (query.View, error) {
	views, err := e.OpenAll(ctx, []*plan.Summary{s})
	if err != nil {
		return nil, err
	}
	return views[0], nil
}

// OpenAll implements query.Bundler. It opens the summaries one by one only if no engine that answers has them all.
func (e *Engine) OpenAll(ctx context.Context, summaries []*plan.Summary) ([]query.View, error) {
	// Even another engine's copy is held to max_lag by this engine's clock.
	if err := e.clock.check(); err != nil {
		return nil, err
	}
	pinned := len(summaries) > 1
	if pinned {
		if views := e.openTogether(ctx, summaries, pinned); views != nil {
			return views, nil
		}
	}
	var views []query.View
	for i, s := range summaries {
		if views = append(views, e.openTogether(ctx, summaries[i:i+1], pinned)...); len(views) == i {
			return nil, fmt.Errorf("%s: %w", s.Input, errNoCopy)
		}
	}
	return views, nil
}

// openTogether returns one engine's views of all the summaries, or nil. It prefers this engine's copies, unless
// another's are ready and these are not.
func (e *Engine) openTogether(ctx context.Context, summaries []*plan.Summary, pinned bool) (views []query.View) {
	own, err := e.holdings(keysOf(summaries))
	if err != nil || !own.ready() {
		if remote := e.openRemote(ctx, summaries, err == nil); remote != nil && (remote.held.ready() || err != nil) {
			for _, held := range remote.held {
				views = append(views, &remoteView{e, remote.peer, held, max(0, held.Clock-remote.sent), max(0, remote.received-held.Clock), pinned})
			}
			return views
		}
	}
	for _, held := range own {
		views = append(views, localView{held})
	}
	return views
}

func keysOf(summaries []*plan.Summary) (keys []pane.Key) {
	for _, s := range summaries {
		if !slices.Contains(keys, s.Key) {
			keys = append(keys, s.Key)
		}
	}
	return keys
}

// remoteHoldings is another engine's holdings, taken between sent and received by this engine's clock.
type remoteHoldings struct {
	peer           wire.Peer
	held           holdings
	sent, received int64
}

// openRemote returns the first ready copies on another engine, or else any, or nil.
// With copies of its own to fall back on, the engine waits only briefly.
func (e *Engine) openRemote(ctx context.Context, summaries []*plan.Summary, haveOwn bool) *remoteHoldings {
	h := hedge{after: hedgeAfter, patience: time.Second}
	if haveOwn {
		h.patience = 3 * hedgeAfter
	}
	remote, _ := ask(ctx, h, e.otherHolders(summaries...), func(ctx context.Context, peer wire.Peer) (*remoteHoldings, error) {
		sent := e.clock.now().UnixMilli()
		held, err := holdingsMethod.Call(ctx, e.peers, peer, keysOf(summaries))
		if err != nil {
			return nil, err
		} else if len(held) != len(summaries) {
			return nil, wire.Errorf(wire.Invalid, "got %d holdings for %d summaries", len(held), len(summaries))
		}
		return &remoteHoldings{peer, held, sent, e.clock.now().UnixMilli()}, nil
	}, func(r *remoteHoldings) bool { return r.held.ready() })
	return remote
}

// otherHolders lists the other engines with a copy of every summary: own region first, and those that seem down last.
func (e *Engine) otherHolders(summaries ...*plan.Summary) []wire.Peer {
	s := summaries[0]
	catalog := e.follower.Catalog()
	var ranked [3][]wire.Peer
	// Engines start from different holders, which spreads their reads.
	first, _ := slices.BinarySearch(s.Engines, e.id)
	for _, id := range slices.Concat(s.Engines[first:], s.Engines[:first]) {
		n, known := catalog.Node(id)
		rank := 0
		switch {
		case !known || id == e.id || slices.ContainsFunc(summaries, func(s *plan.Summary) bool { return !slices.Contains(s.Engines, id) }):
			continue
		case n.Down:
			rank = 2
		case n.Region != e.self.Region:
			rank = 1
		}
		ranked[rank] = append(ranked[rank], wire.Peer{ID: id, URL: n.URL})
	}
	return slices.Concat(ranked[:]...)
}

type localView struct{ held holding }

func (v localView) Coverage() pane.Coverage { return v.held.Coverage }

func (v localView) Read(_ context.Context, read plan.Read, times []int64) (*table.Table, error) {
	return v.held.panes.Read(read, times)
}

func (v localView) Revision(_ pane.Key, span pane.Span) uint64 { return v.held.panes.Revision(span) }

type remoteView struct {
	engine *Engine
	peer   wire.Peer
	held   holding
	// ahead and behind are the most that the peer's clock may be off this engine's, in milliseconds.
	ahead, behind int64
	// pinned means that fresher panes will not do, since they may disagree with the query's other summaries.
	pinned bool
}

// Coverage states the peer's freshness by this engine's clock.
func (v *remoteView) Coverage() pane.Coverage {
	coverage := v.held.Coverage
	coverage.Runs, coverage.Landings = slices.Clone(coverage.Runs), slices.Clone(coverage.Landings)
	for i := range coverage.Runs {
		coverage.Runs[i].AsOf -= v.ahead
	}
	for i := range coverage.Landings {
		coverage.Landings[i].At += v.behind
	}
	coverage.Settled += v.behind
	return coverage
}

// Read asks the engine whose coverage was taken, and if that is slow or has just failed, the others.
func (v *remoteView) Read(ctx context.Context, read plan.Read, times []int64) (*table.Table, error) {
	request, h := newReadRequest(read, times, v.held.Coverage), hedge{after: hedgeWorkAfter}
	if v.pinned {
		// Another holder's reply only shows that this one has stalled, and that the query should start again.
		h.after = stalledAfter
	}
	others := slices.DeleteFunc(v.engine.otherHolders(read.Summary), func(p wire.Peer) bool { return p == v.peer })
	reply, err := ask(ctx, h, slices.Insert(others, 0, v.peer), func(ctx context.Context, peer wire.Peer) (readReply, error) {
		reply, err := readMethod.Call(ctx, v.engine.peers, peer, request)
		if peer != v.peer {
			reply.Landed = math.MaxInt64
		}
		return reply, err
	}, nil)
	if err != nil {
		return nil, err
	}
	if v.pinned && reply.Landed >= v.held.Clock {
		return nil, query.ErrReplaced
	}
	return reply.table(times)
}
