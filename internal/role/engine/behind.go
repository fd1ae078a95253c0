package engine

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

const (
	// keptCensuses covers the rounds of the default max_lag.
	keptCensuses = 8
	// A raw answer asks the raw store about at most mostRechecked sources, for at most recheckTimeout.
	// Past either, or while recheckAtOnce others ask, the last round's count stands.
	mostRechecked, recheckAtOnce = 500, 4
	recheckTimeout               = 500 * time.Millisecond
	// Once no round has ended for censusLife, queries take a census of their own from the raw store.
	// Each serves the same selectors for rawCensusLife, as a round's would.
	censusLife, rawCensusLife = 25 * time.Second, 15 * time.Second
	rawCensusBytes            = 16 << 20
	// holderCountTimeout is for an engine that has answered a read a moment ago.
	holderCountTimeout = time.Second
)

// census is the sources that one round found behind at some time up to through.
type census struct {
	asOf, through int64
	*pane.Census
}

// outdated reports whether sources may have fallen behind since c, for an answer at some time that reflects the writes before asOf.
func (c census) outdated(selectors []pane.Selector, at, asOf int64) bool {
	return len(selectors) > 0 && at > c.through && asOf-c.asOf > censusLife.Milliseconds()
}

var nobody = pane.NewCensus(nil)

// record keeps a round's census. The caller holds the lock.
func (c *collector) record(newest census) {
	c.censuses = append(slices.Clone(c.censuses[max(0, len(c.censuses)+1-keptCensuses):]), newest)
}

// censusAt returns the last census taken by asOf, or else the oldest.
func (c *collector) censusAt(asOf int64) (found census) {
	found.Census = nobody
	c.mu.RLock()
	defer c.mu.RUnlock()
	for i, census := range c.censuses {
		if i == 0 || census.asOf <= asOf {
			found = census
		}
	}
	return found
}

// censusFrom returns the first census taken at asOf or later, or else the newest.
func (c *collector) censusFrom(asOf int64) census {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for i, census := range c.censuses {
		if i == len(c.censuses)-1 || census.asOf >= asOf {
			return census
		}
	}
	return census{Census: nobody}
}

var _ query.Census = (*Engine)(nil)

// SourcesBehind implements query.Census. Each engine whose panes were read counts for them, since only its own rounds
// say what they lack. This engine's last round before theirs may be from the middle of an outage that they have seen the end of.
func (e *Engine) SourcesBehind(ctx context.Context, views []query.View, selectors []pane.Selector, at, asOf int64) (n int) {
	counted := map[string]bool{}
	for _, view := range views {
		switch remote, ok := view.(*remoteView); {
		case !ok && !counted[e.id]:
			n, counted[e.id] = max(n, e.countSince(e.censusFrom(asOf), selectors, at)), true
		case ok && !counted[remote.peer.ID]:
			n, counted[remote.peer.ID] = max(n, remote.sourcesBehind(ctx, selectors, at, asOf)), true
		}
	}
	return n
}

// countSince counts by the newest census too, which knows of more times. It does not do alone: a host that has
// just caught up still counts until the panes that lack its samples are repaired.
func (c *collector) countSince(then census, selectors []pane.Selector, at int64) int {
	newest := c.censusAt(math.MaxInt64)
	n := newest.Count(at, selectors...)
	if then.asOf != newest.asOf {
		n = max(n, then.Count(at, selectors...))
	}
	return n
}

// behindRequest asks a holder to count for its panes. AsOf is by the holder's clock.
type behindRequest struct {
	Selectors [][]matcher
	At, AsOf  int64
}

func (e *Engine) countForPeer(ctx context.Context, request behindRequest) (int, error) {
	compiling := memory.Share{Hold: memory.HoldOf(ctx)}
	defer compiling.Release()
	compiled, err := compile(&compiling, request.Selectors...)
	if err != nil {
		return 0, err
	}
	then := e.censusFrom(request.AsOf)
	if then.Census == nobody {
		return 0, wire.Errorf(wire.NotReady, "engine %s has completed no round", e.id)
	}
	return e.countSince(then, compiled, request.At), nil
}

// sourcesBehind asks the holder. If that has just failed, or runs an earlier release, this engine counts all that may be behind.
func (v *remoteView) sourcesBehind(ctx context.Context, selectors []pane.Selector, at, asOf int64) int {
	e, request := v.engine, behindRequest{At: at, AsOf: asOf + v.ahead}
	for _, selector := range selectors {
		request.Selectors = append(request.Selectors, onTheWire(selector))
	}
	asking, stop := context.WithTimeout(ctx, holderCountTimeout)
	defer stop()
	if n, err := behindMethod.Call(asking, e.peers, v.peer, request); err == nil {
		return n
	}
	if newest := e.censusAt(math.MaxInt64); newest.outdated(selectors, at, asOf) {
		ctx, cancel := context.WithTimeout(ctx, recheckTimeout)
		defer cancel()
		return e.rawCensus(ctx, selectors, newest).Count(at, selectors...)
	}
	return e.countSince(e.censusAt(asOf), selectors, at)
}

// SourcesBehindInStore implements query.Census. The last round names the suspects, and the raw store says
// which of them have caught up since.
func (e *Engine) SourcesBehindInStore(ctx context.Context, selectors []pane.Selector, at int64) int {
	last := e.censusAt(math.MaxInt64)
	ctx, cancel := context.WithTimeout(ctx, recheckTimeout)
	defer cancel()
	if last.outdated(selectors, at, e.clock.now().UnixMilli()) {
		last = e.rawCensus(ctx, selectors, last)
	}
	if n := last.Count(at, selectors...); n == 0 || n > mostRechecked || e.rechecks.Enter(ctx) != nil {
		return n
	}
	defer e.rechecks.Leave()
	suspects := last.Behind(at, selectors...)
	sources := make([]plan.Source, len(suspects))
	for i, suspect := range suspects {
		sources[i] = plan.Source(suspect.Source)
	}
	progress, err := evaluate.Progress(ctx, e.raw, e.follower.Catalog().SourceLabels, sources, min(at, e.clock.now().UnixMilli()), selectors...)
	if err != nil {
		return len(suspects)
	}
	return pane.NewCensus(pane.Through(pane.KeepBacklogs(suspects, progress, at), last.through)).Count(at, nil)
}

// rawCensus finds in the raw store which sources are behind for some selectors, or returns last if it cannot in time.
// A read that failed is not soon repeated, since the store has all the queries while there are no rounds.
func (e *Engine) rawCensus(ctx context.Context, selectors []pane.Selector, last census) census {
	key, now := fmt.Sprint(selectors), e.clock.now()
	taken, ok := e.rawCensuses.Get(key)
	if ok && taken.asOf > last.asOf {
		last = taken
	}
	if now.UnixMilli()-last.asOf < rawCensusLife.Milliseconds() || e.rechecks.Enter(ctx) != nil {
		return last
	}
	defer e.rechecks.Leave()
	// Queries that come during the read go on with what there is.
	last.asOf = now.UnixMilli()
	e.rawCensuses.Put(key, last, len(key)+last.Bytes())
	progress, err := evaluate.ProgressOfAll(ctx, e.raw, e.follower.Catalog().SourceLabels, last.asOf, selectors...)
	if err == nil {
		progress = pane.KeepBacklogs(last.Behind(last.through, selectors...), progress, last.asOf)
		last.through = now.Add(-sealDelay).UnixMilli()
		last.Census = pane.NewCensus(pane.Through(progress, last.through))
		e.rawCensuses.Put(key, last, len(key)+last.Bytes())
	}
	return last
}
