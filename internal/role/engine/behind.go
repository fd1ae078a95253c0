package engine

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

const (
	// A raw answer asks the raw store about at most maxRechecked sources, for at most recheckTimeout.
	// Past either, or while recheckAtOnce others ask, the last round's count stands.
	maxRechecked, recheckAtOnce = 500, 4
	recheckTimeout              = 500 * time.Millisecond
	// Once no round has ended for censusLife, queries take a census of their own from the raw store.
	// Each serves the same selectors for rawCensusLife, as a round's would.
	censusLife, rawCensusLife = 25 * time.Second, 15 * time.Second
	rawCensusBytes            = 16 << 20
	// holderCountTimeout is for an engine that has answered a read a moment ago.
	holderCountTimeout = time.Second
)

var _ query.Census = (*Engine)(nil)

// Absent implements query.Census. Each engine whose panes were read counts for them, since only its own rounds
// say what they lack. This engine's last round before theirs may be from the middle of an outage that they have seen the end of.
func (e *Engine) Absent(ctx context.Context, views []query.View, selectors []pane.Selector, at, asOf int64) (count census.Count) {
	selectors = e.nameMetrics(ctx, selectors, asOf)
	counted := map[string]bool{}
	for _, view := range views {
		switch remote, ok := view.(*remoteView); {
		case !ok && !counted[e.id]:
			counted[e.id] = true
			count = count.Max(e.countSince(e.censusFrom(asOf), selectors, at))
		case ok && !counted[remote.peer.ID]:
			counted[remote.peer.ID] = true
			count = count.Max(remote.absent(ctx, selectors, at, asOf))
		}
	}
	return count
}

// countSince counts by the newest census too, which knows of more times. It does not do alone: a host that has
// just caught up still counts until the panes that lack its samples are repaired.
func (c *collector) countSince(then datedCensus, selectors []pane.Selector, at int64) census.Count {
	newest := c.censusAt(math.MaxInt64)
	count := newest.Count(at, selectors...)
	if then.asOf != newest.asOf {
		count = count.Max(then.Count(at, selectors...))
	}
	return count
}

// behindRequest asks a holder to count for its panes. AsOf is by the holder's clock.
type behindRequest struct {
	Selectors [][]matcher
	At, AsOf  int64
}

func (e *Engine) countForPeer(ctx context.Context, request behindRequest) (census.Count, error) {
	compiling := memory.Share{Hold: memory.HoldOf(ctx)}
	defer compiling.Release()
	compiled, err := compileMatchers(&compiling, request.Selectors...)
	if err != nil {
		return census.Count{}, err
	}
	then := e.censusFrom(request.AsOf)
	if then.Census == emptyCensus {
		return census.Count{}, wire.Errorf(wire.NotReady, "engine %s has completed no round", e.id)
	}
	return e.countSince(then, compiled, request.At), nil
}

// absent asks the holder. If that has just failed, this engine counts all that may be behind.
func (v *remoteView) absent(ctx context.Context, selectors []pane.Selector, at, asOf int64) census.Count {
	e, request := v.engine, behindRequest{At: at, AsOf: asOf + v.ahead}
	for _, selector := range selectors {
		request.Selectors = append(request.Selectors, encodeMatchers(selector))
	}
	asking, stop := context.WithTimeout(ctx, holderCountTimeout)
	defer stop()
	if count, err := behindMethod.Call(asking, e.peers, v.peer, request); err == nil {
		return count
	}
	if newest := e.censusAt(math.MaxInt64); newest.outdated(selectors, at, asOf) {
		ctx, cancel := context.WithTimeout(ctx, recheckTimeout)
		defer cancel()
		return newest.Recount(e.rawCensus(ctx, selectors, newest).Census, nil, at, selectors...)
	}
	return e.countSince(e.censusAt(asOf), selectors, at)
}

// AbsentFromStore implements query.Census. The last round names the suspects, and the store says which of them have caught up since.
func (e *Engine) AbsentFromStore(ctx context.Context, selectors []pane.Selector, at int64) census.Count {
	selectors = e.nameMetrics(ctx, selectors, e.clock.now().Add(-rawCensusLife).UnixMilli())
	ctx, cancel := context.WithTimeout(ctx, recheckTimeout)
	defer cancel()
	round := e.censusAt(math.MaxInt64)
	last := round
	if last.outdated(selectors, at, e.clock.now().UnixMilli()) {
		last = e.rawCensus(ctx, selectors, last)
	}
	return round.Recount(last.Census, e.caughtUp(ctx, last, selectors, at), at, selectors...)
}

// caughtUp returns the sources that are behind in a census, and are known not to be in the raw store.
func (e *Engine) caughtUp(ctx context.Context, last datedCensus, selectors []pane.Selector, at int64) (names []string) {
	n := last.Count(at, selectors...).Behind
	if n == 0 || n > maxRechecked {
		return nil
	}
	err := e.rechecks.Enter(ctx)
	if err != nil {
		return nil
	}
	defer e.rechecks.Leave()
	suspects := e.writtenSince(ctx, last.Behind(at, selectors...), last.asOf)
	if len(suspects) == 0 {
		return nil
	}
	sources := make([]plan.Source, len(suspects))
	for i, suspect := range suspects {
		sources[i] = plan.Source(suspect.Source)
	}
	progress, err := evaluate.Progress(ctx, e.reader(), e.follower.Catalog().SourceLabels, sources, min(at, e.clock.now().UnixMilli()), selectors...)
	if err != nil {
		return nil
	}
	stillBehind := map[string]bool{}
	for _, p := range census.Of(pane.Through(pane.KeepBacklogs(suspects, progress, at), last.through)).Behind(at, nil) {
		stillBehind[p.Source] = true
	}
	for _, source := range sources {
		if !stillBehind[string(source)] {
			names = append(names, string(source))
		}
	}
	return names
}

// writtenSince returns the suspects that may have written since a time. The others cannot have caught up, and reading
// their samples would cost more than the query.
func (e *Engine) writtenSince(ctx context.Context, suspects []pane.Progress, since int64) []pane.Progress {
	layout, err := e.raw.Layout(ctx)
	if err != nil {
		return suspects
	}
	byLog := make([][]plan.Source, layout.Logs)
	for _, suspect := range suspects {
		source := plan.Source(suspect.Source)
		byLog[layout.LogOf(source)] = append(byLog[layout.LogOf(source)], source)
	}
	tables := make([]storeapi.SourcesReply, layout.Logs)
	var asked sync.WaitGroup
	for log, sources := range byLog {
		if len(sources) > 0 {
			// A log that does not answer has no rows, so its suspects stay.
			asked.Go(func() { tables[log], _ = e.raw.Sources(ctx, log, storeapi.SourcesRequest{Sources: sources}) })
		}
	}
	asked.Wait()
	idle := map[string]bool{}
	for _, table := range tables {
		for _, row := range table.Sources {
			idle[string(row.Source)] = row.Newest.Time < since-clockSlack.Milliseconds()
		}
	}
	return slices.DeleteFunc(suspects, func(suspect pane.Progress) bool { return idle[suspect.Source] })
}

// rawCensus finds in the raw store which sources are behind for some selectors, or returns last if it cannot in time.
// A read that failed is not soon repeated, since the store has all the queries while there are no rounds.
func (e *Engine) rawCensus(ctx context.Context, selectors []pane.Selector, last datedCensus) datedCensus {
	key, now := fmt.Sprint(selectors), e.clock.now()
	taken, ok := e.rawCensuses.Get(key)
	if ok && taken.asOf > last.asOf && taken.asOf <= now.Add(clockSlack).UnixMilli() {
		last = taken
	}
	if now.UnixMilli()-last.asOf < rawCensusLife.Milliseconds() || e.rechecks.Enter(ctx) != nil {
		return last
	}
	defer e.rechecks.Leave()
	// Queries that come during the read go on with what there is.
	last.asOf = now.UnixMilli()
	e.rawCensuses.Put(key, last, len(key)+int(last.Bytes()))
	progress, err := evaluate.ProgressOfAll(ctx, e.reader(), e.follower.Catalog().SourceLabels, last.asOf, selectors...)
	if err == nil {
		progress = pane.KeepBacklogs(last.Behind(last.through, selectors...), progress, last.asOf)
		last.through = now.Add(-sealDelay).UnixMilli()
		report := census.Report{Overdue: census.NewOverdue(pane.Through(progress, last.through))}
		last.Census = census.New(census.Shard{Report: report.Within(e.censusRoom.each)})
		e.rawCensuses.Put(key, last, len(key)+int(last.Bytes()))
	}
	return last
}
