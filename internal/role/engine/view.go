package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// hedgeAfter is how long one holder has to answer before the next is asked as well.
const hedgeAfter = 10 * time.Millisecond

var errNoCopy = errors.New("no engine that holds the summary answers; start one, or drain it to move its summaries")

// Open implements query.Summaries. It prefers this engine's copy, unless another is ready and this one is not.
func (e *Engine) Open(ctx context.Context, s *plan.Summary) (query.View, error) {
	// Even another engine's copy is held to max_lag by this engine's clock.
	if err := e.clock.check(); err != nil {
		return nil, err
	}
	held, err := e.holding(s.Key)
	if err == nil && held.Ready {
		return localView{e.store, held.Coverage}, nil
	}
	remote := e.openRemote(ctx, s, err == nil)
	switch {
	case remote != nil && (remote.held.Ready || err != nil):
		return remote, nil
	case err == nil:
		return localView{e.store, held.Coverage}, nil
	default:
		return nil, errNoCopy
	}
}

// openRemote returns the first ready copy on another engine, or else any, or nil.
// With a copy of its own to fall back on, the engine waits only briefly.
func (e *Engine) openRemote(ctx context.Context, s *plan.Summary, haveOwn bool) *remoteView {
	h := hedge{after: hedgeAfter, patience: time.Second}
	if haveOwn {
		h.patience = 3 * hedgeAfter
	}
	view, _ := ask(ctx, h, e.otherHolders(s), func(ctx context.Context, peer wire.Peer) (*remoteView, error) {
		sent := e.clock.now().UnixMilli()
		held, err := holdingMethod.Call(ctx, e.peers, peer, s.Key)
		if err != nil {
			return nil, err
		}
		return &remoteView{e, peer, held, max(0, held.Clock-sent)}, nil
	}, func(v *remoteView) bool { return v.held.Ready })
	return view
}

// otherHolders lists the other engines with a copy: own region first, and those that seem down last.
func (e *Engine) otherHolders(s *plan.Summary) []wire.Peer {
	catalog := e.follower.Catalog()
	var ranked [3][]wire.Peer
	// Engines start from different holders, which spreads their reads.
	first, _ := slices.BinarySearch(s.Engines, e.id)
	for _, id := range slices.Concat(s.Engines[first:], s.Engines[:first]) {
		n, known := catalog.Node(id)
		rank := 0
		switch {
		case !known || id == e.id:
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

type localView struct {
	store    Store
	coverage pane.Coverage
}

func (v localView) Coverage() pane.Coverage { return v.coverage }

func (v localView) Read(_ context.Context, read plan.Read, times []int64) (*table.Table, error) {
	return v.store.Read(read, times)
}

func (v localView) Revision(key pane.Key, span pane.Span) uint64 { return v.store.Revision(key, span) }

type remoteView struct {
	engine *Engine
	peer   wire.Peer
	held   holding
	// ahead is the most that the peer's clock may be ahead of this engine's, in milliseconds.
	ahead int64
}

// Coverage states the peer's freshness by this engine's clock.
func (v *remoteView) Coverage() pane.Coverage {
	coverage := v.held.Coverage
	coverage.Runs = slices.Clone(coverage.Runs)
	for i := range coverage.Runs {
		coverage.Runs[i].AsOf -= v.ahead
	}
	return coverage
}

// Read asks the engine whose coverage was taken, and if that is slow or has just failed, the others.
func (v *remoteView) Read(ctx context.Context, read plan.Read, times []int64) (*table.Table, error) {
	request := newReadRequest(read, times, v.held.Coverage)
	others := slices.DeleteFunc(v.engine.otherHolders(read.Summary), func(p wire.Peer) bool { return p == v.peer })
	reply, err := ask(ctx, hedge{after: hedgeWorkAfter}, slices.Insert(others, 0, v.peer), func(ctx context.Context, peer wire.Peer) (readReply, error) {
		return readMethod.Call(ctx, v.engine.peers, peer, request)
	}, nil)
	if err != nil {
		return nil, err
	}
	return reply.table(times)
}
