package engine

import (
	"context"
	"math"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/role/engine/collector"
)

const (
	// holderCountTimeout is for an engine that has answered a read a moment ago.
	holderCountTimeout = time.Second
	// drawnRecheckTimeout is how long a panel's answer waits for all its questions to the store. A store that is not busy takes a few milliseconds.
	drawnRecheckTimeout = 100 * time.Millisecond
)

var _ query.Census = (*Engine)(nil)

// Absent implements query.Census. Each engine whose panes were read counts for them, since only its own rounds
// say what they lack. This engine's last round before theirs may be from the middle of an outage that they have seen the end of.
func (e *Engine) Absent(ctx context.Context, views []query.View, selectors []pane.Selector, at, asOf int64, draw bool) census.Count {
	selectors = e.nameMetrics(ctx, selectors, asOf)
	count := e.absentFromPanes(ctx, views, selectors, at, asOf, draw)
	if inputs := e.inputsInOutage(selectors, at, asOf); len(inputs) > 0 {
		count = withOutagesOf(count, e.absentFromPanes(ctx, views, inputs, at, asOf, draw))
	}
	return count
}

func (e *Engine) absentFromPanes(ctx context.Context, views []query.View, selectors []pane.Selector, at, asOf int64, draw bool) (count census.Count) {
	counted := map[string]bool{}
	for _, view := range views {
		switch remote, ok := view.(*remoteView); {
		case !ok && !counted[e.id]:
			counted[e.id] = true
			count = count.Max(e.countSince(ctx, e.collector.CensusFrom(asOf), selectors, at, draw))
		case ok && !counted[remote.peer.ID]:
			counted[remote.peer.ID] = true
			count = count.Max(remote.absent(ctx, selectors, at, asOf, draw))
		}
	}
	return count
}

// countSince counts by the newest census too, which knows of more times. It does not do alone: a host that has
// just caught up still counts until the panes that lack its samples are repaired.
func (e *Engine) countSince(ctx context.Context, then collector.DatedCensus, selectors []pane.Selector, at int64, draw bool) census.Count {
	if draw {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, drawnRecheckTimeout)
		defer cancel()
	}
	countBy := func(c collector.DatedCensus) census.Count {
		lacking, doubt := e.lackingSeries(ctx, c, selectors, at)
		count := c.Recount(c.Census, census.Findings{Lacking: lacking}, at, selectors...)
		count.Doubt = doubt
		return count
	}
	newest := e.collector.CensusAt(math.MaxInt64)
	count := countBy(newest)
	if then.AsOf != newest.AsOf {
		count = count.Max(countBy(then))
	}
	if newest.Census == collector.EmptyCensus {
		newest = then // It is that of the saved panes.
	}
	count.Doubt |= newest.Doubt()
	return count
}

// behindRequest asks a holder to count for its panes. AsOf is by the holder's clock.
type behindRequest struct {
	Selectors [][]matcher
	At, AsOf  int64
	Draw      bool `cbor:",omitempty"`
}

func (e *Engine) countForPeer(ctx context.Context, request behindRequest) (census.Count, error) {
	compiling := memory.Charge{Hold: memory.HoldOf(ctx)}
	defer compiling.Release()
	compiled, err := compileMatchers(&compiling, request.Selectors...)
	if err != nil {
		return census.Count{}, err
	}
	then := e.collector.CensusFrom(request.AsOf)
	if then.Census == collector.EmptyCensus {
		return census.Count{}, wire.Errorf(wire.NotReady, "engine %s has completed no round", e.id)
	}
	return e.countSince(ctx, then, compiled, request.At, request.Draw), nil
}

// absent asks the holder. If that has just failed, this engine counts all that may be behind.
func (v *remoteView) absent(ctx context.Context, selectors []pane.Selector, at, asOf int64, draw bool) census.Count {
	e, request := v.engine, behindRequest{At: at, AsOf: asOf + v.ahead, Draw: draw}
	for _, selector := range selectors {
		request.Selectors = append(request.Selectors, encodeMatchers(selector))
	}
	asking, stop := context.WithTimeout(ctx, holderCountTimeout)
	defer stop()
	if count, err := behindMethod.Call(asking, e.peers, v.peer, request); err == nil {
		return count
	}
	if newest := e.collector.CensusAt(math.MaxInt64); newest.Outdated(selectors, at, asOf) {
		return recount(newest, e.rawCensus(ctx, selectors, newest), census.Findings{}, selectors, at, asOf)
	}
	return e.countSince(ctx, e.collector.CensusAt(asOf), selectors, at, draw)
}

// AbsentFromStore implements query.Census. The last round names the suspects, and the store says which of them have caught up or returned since.
func (e *Engine) AbsentFromStore(ctx context.Context, selectors []pane.Selector, at int64, afterRead bool) census.Count {
	selectors = e.nameMetrics(ctx, selectors, e.clock.Now().Add(-rawCensusLife).UnixMilli())
	count := e.absentFromStore(ctx, selectors, at, afterRead)
	if inputs := e.inputsInOutage(selectors, at, e.clock.Now().UnixMilli()); len(inputs) > 0 {
		count = withOutagesOf(count, e.absentFromStore(ctx, inputs, at, afterRead))
	}
	return count
}

func (e *Engine) absentFromStore(ctx context.Context, selectors []pane.Selector, at int64, afterRead bool) census.Count {
	round, now := e.collector.CensusAt(math.MaxInt64), e.clock.Now().UnixMilli()
	isOutdated, patience := round.Outdated(selectors, at, now), recheckTimeout
	if isOutdated {
		patience = e.censusTimeout()
		if afterRead {
			e.retakeCensus(ctx, selectors, round)
		}
	}
	suspects := round.Count(at, selectors...)
	// All the questions below share one timeout, so that a store which hangs delays the answer only once.
	ctx, cancel := context.WithTimeout(ctx, max(patience, recheckTimeFor(suspects.Behind+suspects.Silent)))
	defer cancel()
	last := round
	if isOutdated {
		last = e.rawCensus(ctx, selectors, last)
	}
	var found census.Findings
	var ofSuspects, ofSeries census.Doubt
	if afterRead {
		ofSuspects = census.Unconfirmed // A source that has caught up since may still be lacking in what was read.
	} else {
		found, ofSuspects = e.recheckSuspects(ctx, round, last, selectors, at)
	}
	found.Lacking, ofSeries = e.lackingSeries(ctx, last, selectors, at)
	count := recount(round, last, found, selectors, at, now)
	count.Doubt |= ofSuspects | ofSeries
	return count
}

// recount counts by a round's census, and by a later one from the raw store if last is that. Only the later knows who has stopped since.
func recount(round, last collector.DatedCensus, found census.Findings, selectors []pane.Selector, at, asOf int64) census.Count {
	count := round.Recount(last.Census, found, at, selectors...)
	if last.Census != round.Census {
		byStore := last.Recount(last.Census, found, at, selectors...)
		if byStore.Silent > count.Silent {
			byStore.Doubt = census.Unconfirmed // They may have ended their series.
		}
		count = count.Max(byStore)
	}
	count.Doubt |= round.Doubt() | last.Doubt()
	if last.Outdated(selectors, at, asOf) {
		count.Doubt |= census.Outdated
	}
	return count
}
