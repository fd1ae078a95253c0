package controller

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	pairs "github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// silentAfter is two scrapes at Prometheus's default interval.
const silentAfter = 2 * time.Minute

// ownMetrics leaves out those that rulers and scrapers go on writing about a dead host.
var ownMetrics = labels.MustNewMatcher(labels.MatchNotRegexp, model.MetricNameLabel, ".*:.*|ALERTS|ALERTS_FOR_STATE|scrape_.*|"+pairs.BeatName)

func (c *controller) hosts(ctx context.Context, name string) (admin.Hosts, error) {
	finding, cancel := c.store.WithTimeout(ctx, storeViewTimeout)
	defer cancel()
	found, err := c.store.Find(finding, name)
	if err != nil && found.Total == 0 {
		return admin.Hosts{}, wire.Errorf(wire.NotReady, "the raw store, which lists the hosts, does not answer: %v", err)
	}
	reply := admin.Hosts{Time: now(), Hosts: make([]admin.Host, len(found.Sources)), Total: found.Total, Partial: err != nil}
	serving := c.reports.within(recent).Serving()
	reading, cancel := c.store.WithTimeout(ctx, storeViewTimeout)
	defer cancel()
	var reads sync.WaitGroup
	for i, source := range found.Sources {
		reads.Go(func() { reply.Hosts[i] = c.describeHost(reading, source, serving[source.Shard]) })
	}
	reads.Wait()
	return reply, nil
}

func (c *controller) describeHost(ctx context.Context, source header.FoundSource, served rules.Served) admin.Host {
	host := admin.Host{Source: source.Source, Shard: source.Shard, Region: source.Region, Aggregator: served.By, Agents: []admin.HostAgent{}}
	for _, a := range source.Agents {
		name := strings.TrimPrefix(strings.TrimPrefix(a.Address, "https://"), "http://")
		host.Agents = append(host.Agents, admin.HostAgent{ID: a.ID, Name: name, Wrote: a.Wrote, Late: slices.Contains(served.Late, a.ID)})
	}
	samples := c.store.Queryable(storeapi.ReadOptions{Sources: []plan.Source{source.Source}})
	last, err := lastReport(ctx, samples, source.Newest)
	answers := func(a admin.HostAgent) bool { return !a.Late }
	switch {
	case err != nil:
		host.State = admin.HostUnknown
	case now()-last >= silentAfter.Milliseconds():
		host.State, host.LastSample = admin.HostSilent, last
	case len(host.Agents) > 0 && !slices.ContainsFunc(host.Agents, answers):
		host.State, host.LastSample = admin.HostLate, last
	default:
		host.State, host.LastSample = admin.HostReporting, last
	}
	return host
}

// lastReport returns the time of a host's last own sample within countedFor of its newest, or 0.
// It goes back in spans that double, so it usually reads only a minute.
func lastReport(ctx context.Context, samples storage.Queryable, newest int64) (int64, error) {
	width := time.Minute.Milliseconds()
	for to := newest; to > max(0, newest-countedFor.Milliseconds()); width *= 2 {
		last, err := lastReportBetween(ctx, samples, to-width, to)
		if err != nil || last != 0 {
			return last, err
		}
		to -= width
	}
	return 0, nil
}

func lastReportBetween(ctx context.Context, samples storage.Queryable, from, to int64) (last int64, _ error) {
	querier, err := samples.Querier(from, to)
	if err != nil {
		return 0, err
	}
	set := querier.Select(ctx, false, nil, ownMetrics)
	var points chunkenc.Iterator
	for set.Next() {
		isUp := set.At().Labels().Get(model.MetricNameLabel) == "up"
		points = set.At().Iterator(points)
		for kind := points.Seek(last + 1); kind != chunkenc.ValNone; kind = points.Next() {
			if isSignOfLife(points, kind, isUp) {
				last = points.AtT()
			}
		}
		err = errors.Join(err, points.Err())
	}
	return last, errors.Join(err, set.Err(), querier.Close())
}

// isSignOfLife is false for what a failed scrape writes.
func isSignOfLife(point chunkenc.Iterator, kind chunkenc.ValueType, isUp bool) bool {
	if kind != chunkenc.ValFloat {
		_, histogram := point.AtFloatHistogram(nil)
		return !value.IsStaleNaN(histogram.Sum)
	}
	_, v := point.At()
	return !value.IsStaleNaN(v) && (!isUp || v != 0)
}
