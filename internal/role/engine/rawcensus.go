package engine

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/pane"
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

// rawCensus finds in the raw store which sources are behind or silent for some selectors, or returns round if it cannot in time.
// A read that failed is not soon repeated, since the store has all the queries while there are no rounds.
func (e *Engine) rawCensus(ctx context.Context, selectors []pane.Selector, round collector.DatedCensus) collector.DatedCensus {
	ctx, cancel := context.WithTimeout(ctx, recheckTimeout)
	defer cancel()
	key, now, last := fmt.Sprint(selectors), e.clock.Now(), round
	isCurrent := func() bool {
		taken, ok := e.rawCensuses.Get(key)
		if ok && taken.AsOf > last.AsOf && taken.AsOf <= e.clock.Now().Add(clock.Slack).UnixMilli() {
			last = taken
		}
		return now.UnixMilli()-last.AsOf < rawCensusLife.Milliseconds()
	}
	if isCurrent() || e.rechecks.Enter(ctx) != nil {
		return last
	}
	defer e.rechecks.Leave()
	if isCurrent() {
		return last
	}
	keep := func() { e.rawCensuses.Put(key, last, len(key)+int(last.Bytes())) }
	last.AsOf = now.UnixMilli()
	if last.Census != collector.EmptyCensus {
		keep() // Queries that come during the read go on with what there is.
	}
	defer keep()

	listing := e.readRoster(ctx)
	progress, err := evaluate.ProgressOfAll(ctx, e.reader(), e.follower.Catalog().SourceLabels, last.AsOf, selectors...)
	select {
	case <-listing:
	case <-ctx.Done():
	}
	hosts := e.rosters.last.Load()
	if hosts == nil || now.UnixMilli()-hosts.at > 2*rawCensusLife.Milliseconds() {
		hosts = &roster{}
	}
	switch {
	case err == nil:
		progress = pane.KeepBacklogs(last.Behind(last.Through, selectors...), progress, last.AsOf)
	case last.Census == collector.EmptyCensus && len(hosts.hosts) > 0:
		progress = hosts.overdue()
	default:
		return last
	}
	last.Through = now.Add(-collector.SealDelay).UnixMilli()
	report := hosts.report(pane.Through(progress, last.Through), round.AsOf)
	last.Census = census.New(census.Shard{Report: report.Within(e.collector.CensusBytes())})
	return last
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
			source.Silent = map[pane.Metric]int64{}
			for _, metric := range slices.Concat(host.metrics, ruler.UpSeries.Metrics()) {
				source.Silent[metric] = since
			}
		}
		sources = append(sources, source)
	}
	return census.NewRegionalReport(overdue, sources, regions)
}
