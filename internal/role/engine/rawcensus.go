package engine

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/lru"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/engine/clock"
	"github.com/pellucid-freight/terrace/internal/role/engine/collector"
	"github.com/pellucid-freight/terrace/internal/serve/ruler"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// An engine has no census before its first round, or while rounds fail. A cut-off region can cause just that, so its raw answers
// must still name the region. This file takes a census from the raw store instead.

const (
	// rawCensusLife is how long a census from the raw store serves the same selectors, as a round's would.
	rawCensusLife  = 15 * time.Second
	rawCensusBytes = 16 << 20
	// patientTimeout is how long an answer waits for a census if it would otherwise have to warn that it has none.
	patientTimeout = 2 * time.Second
	// rosterTimeout is how long the store has to list its sources. No request waits for all of that.
	rosterTimeout = 5 * time.Second
	// surelyOverdue is how many milliseconds after its newest sample a host is overdue at any interval of up to a minute.
	surelyOverdue = 75_000
)

// roster is the store's list of the hosts that have had samples in the last day. It does not change.
type roster struct {
	at    int64
	hosts []listedHost
}

type listedHost struct {
	name, region string
	newest       int64
	metrics      pane.Metrics
}

// rosters keeps an engine's last roster.
type rosters struct {
	last    atomic.Pointer[roster]
	reading singleflight.Group
}

// rawCensuses has the last census from the raw store for each list of selectors.
type rawCensuses struct {
	mu       sync.Mutex
	byKey    *lru.Cache[string, takenCensus]
	retaking singleflight.Group
}

// takenCensus has the time of the census itself, and apart from that when a read last began. It has no Census until one succeeds.
type takenCensus struct {
	collector.DatedCensus
	tried int64
	// retryAt is when a read may follow a query's, and failures how many such reads have failed in a row.
	retryAt  int64
	failures int
}

func (r *rawCensuses) update(key string, change func(*takenCensus)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	taken, _ := r.byKey.Get(key)
	change(&taken)
	bytes := 128 + len(key)
	if taken.Census != nil {
		bytes += int(taken.Bytes())
	}
	r.byKey.Put(key, taken, bytes)
}

// lastCensus returns what is kept for some selectors, with the census of a round if that is the newer.
func (e *Engine) lastCensus(key string, round collector.DatedCensus) takenCensus {
	taken, _ := e.rawCensuses.byKey.Get(key)
	if max(taken.AsOf, taken.tried) > e.clock.Now().Add(clock.Slack).UnixMilli() { // The clock has gone back.
		taken = takenCensus{}
	}
	if taken.AsOf <= round.AsOf {
		taken.DatedCensus = round
	}
	return taken
}

// rawCensus finds in the raw store which sources are behind or silent for some selectors. If it cannot in time, it returns
// the last census, with its true date. A read that failed is not soon repeated, since the store has all the queries while there are no rounds.
func (e *Engine) rawCensus(ctx context.Context, selectors []pane.Selector, round collector.DatedCensus) collector.DatedCensus {
	key, now := fmt.Sprint(selectors), e.clock.Now().UnixMilli()
	isDue := func(last takenCensus) bool { return now-max(last.AsOf, last.tried) >= rawCensusLife.Milliseconds() }
	if isDue(e.lastCensus(key, round)) {
		_ = e.recheckWithin(ctx, e.censusTimeout(), func(ctx context.Context) error { // Without a turn, the last one must do.
			last := e.lastCensus(key, round)
			if !isDue(last) {
				return nil
			}
			noteTry := func() { e.rawCensuses.update(key, func(taken *takenCensus) { taken.tried = now }) }
			if last.Census != collector.EmptyCensus {
				noteTry() // Queries that come during the read go on with what there is.
			}
			defer noteTry()
			return e.takeCensus(ctx, key, selectors, round)
		})
	}
	return e.lastCensus(key, round).DatedCensus
}

// censusTimeout is short if the store is known not to answer in time.
func (e *Engine) censusTimeout() time.Duration {
	if e.Queries.Raw.Store.Silent() || e.Queries.Raw.Throttled() {
		return recheckTimeout
	}
	return patientTimeout
}

// retakeCensus is for a query that has just read the store, and had no recent census before. So an outage may just have ended.
// All such queries wait for one read.
func (e *Engine) retakeCensus(ctx context.Context, selectors []pane.Selector, round collector.DatedCensus) {
	key := fmt.Sprint(selectors)
	_, _, _ = e.rawCensuses.retaking.Do(key, func() (any, error) { // The outcome is in the cache.
		last, now := e.lastCensus(key, round), e.clock.Now().UnixMilli()
		if now-last.AsOf < rawCensusLife.Milliseconds() || now < last.retryAt {
			return nil, nil
		}
		err := e.recheckWithin(ctx, patientTimeout, func(ctx context.Context) error { return e.takeCensus(ctx, key, selectors, round) })
		if err != nil {
			pause := min(rawCensusLife, time.Second<<min(last.failures, 4))
			e.rawCensuses.update(key, func(taken *takenCensus) {
				taken.failures, taken.retryAt = last.failures+1, e.clock.Now().Add(pause).UnixMilli()
			})
		}
		return nil, nil
	})
}

// takeCensus reads the store, and keeps the result.
func (e *Engine) takeCensus(ctx context.Context, key string, selectors []pane.Selector, round collector.DatedCensus) error {
	now, last := e.clock.Now(), e.lastCensus(key, round)
	listing := e.readRoster(ctx)
	progress, err := evaluate.ProgressOfAll(ctx, e.reader(), e.follower.Catalog().SourceLabels, now.UnixMilli(), selectors...)
	select {
	case <-listing:
	case <-ctx.Done():
	}
	hosts := e.rosters.last.Load()
	hasRoster := hosts != nil && now.UnixMilli()-hosts.at <= 2*rawCensusLife.Milliseconds()
	if !hasRoster {
		hosts = &roster{}
	}
	switch {
	case err == nil:
		progress = pane.KeepBacklogs(last.Behind(last.Through, selectors...), progress, now.UnixMilli())
	case last.Census == collector.EmptyCensus && len(hosts.hosts) > 0:
		progress = hosts.overdue()
	default:
		return err
	}
	next := collector.DatedCensus{AsOf: now.UnixMilli(), Through: now.Add(-collector.SealDelay).UnixMilli()}
	report := hosts.report(pane.Through(progress, next.Through), round.AsOf)
	report.Searching = err != nil || !hasRoster
	next.Census = census.New(census.Shard{Report: report.Within(e.collector.CensusBytes())})
	e.rawCensuses.update(key, func(taken *takenCensus) { *taken = takenCensus{DatedCensus: next, tried: next.AsOf} })
	return nil
}

// readRoster lists the store's hosts in the background, unless that was done lately. The channel gives a value once it is over.
func (e *Engine) readRoster(ctx context.Context) <-chan singleflight.Result {
	return e.rosters.reading.DoChan("", func() (any, error) {
		now := e.clock.Now().UnixMilli()
		if last := e.rosters.last.Load(); last != nil && last.at <= now && now-last.at < rawCensusLife.Milliseconds() {
			return nil, nil
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), rosterTimeout)
		defer cancel()
		layout, err := e.raw.Layout(ctx)
		if err != nil {
			return nil, err
		}
		found, catalog := &roster{at: now}, e.follower.Catalog()
		for _, log := range layout.SampleLogs() {
			err := eachHost(ctx, e.raw, log, storeapi.SourcesRequest{Since: now - census.SilentFor}, func(host ruler.Host, row header.Source) {
				if len(row.Hints) == 0 || !catalog.HasRemoved(row.Hints[0].ID, row.Newest.Time) {
					found.hosts = append(found.hosts, listedHost{string(host.Source), host.Region, row.Spans.Hull().To, row.Metrics})
				}
			})
			if err != nil {
				return nil, err
			}
		}
		e.rosters.last.Store(found)
		return nil, nil
	})
}

// overdue returns the hosts that have stopped all their metrics. It stands in for their progress, if their samples cannot be read in time.
func (r *roster) overdue() (overdue []pane.Progress) {
	for _, host := range r.hosts {
		if span := (pane.Span{From: host.newest + surelyOverdue, To: host.newest + census.BehindFor - 1}); span.Has(r.at) {
			lag := pane.Lag{Spans: pane.Set(span), Metrics: host.metrics}
			overdue = append(overdue, pane.Progress{Source: host.name, Labels: pane.LabelValues{Open: true}, Lags: []pane.Lag{lag}, Unconfirmed: true})
		}
	}
	return overdue
}

// report describes some overdue sources, and the hosts that have fallen silent since the last round, which knows of the others.
// A roster does not show whether a host has ended its series, so one that has counts too.
func (r *roster) report(overdue []pane.Progress, lastRound int64) census.Report {
	regions := map[string]string{}
	var sources []census.Source
	for _, host := range r.hosts {
		regions[host.name] = host.region
		since := host.newest + census.BehindFor
		source := census.Source{Name: host.name, Live: since > r.at+2*rawCensusLife.Milliseconds()}
		if !source.Live && since > lastRound {
			stopped := map[pane.Metric]int64{}
			for _, metric := range slices.Concat(host.metrics, ruler.UpSeries.Metrics()) {
				stopped[metric] = since
			}
			source.Silent = census.StoppedOf(stopped)
		}
		sources = append(sources, source)
	}
	return census.NewRegionalReport(overdue, sources, regions)
}
