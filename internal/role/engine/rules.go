package engine

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/serve/ruler"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

const (
	// A host is missing once its `up` series are overdue by overdueGrace. Rules write its other series too, so those say nothing.
	overdueGrace = 10 * time.Second
	// quietFor is a little less than the time for which a census names a missing host.
	quietFor = 4 * time.Minute
	// An engine that has heard from no controller for staleRulesAfter may lack new rules, so it leaves the groups to any that has.
	staleRulesAfter = 20 * time.Second
)

var upSeries = pane.Selector{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "up")}

// NewRuler returns the engine's ruler, which has no rules yet.
func (e *Engine) NewRuler(n *node.Node, settings ruler.Settings, notifier ruler.Notifier) *ruler.Ruler {
	return ruler.New(ruler.Env{
		ID:        e.id,
		Query:     e.Queries.Query,
		Store:     rulerStore{e.reader(), e.raw},
		Fleet:     rulerFleet{e.collector, overdueGrace + settings.QueryOffset},
		Peers:     e.peerEngines,
		Transport: e.unwatched,
		Server:    n.Peers,
		Ready:     func() bool { return e.Started() == nil && e.follower.HeardWithin(staleRulesAfter) },
		Now:       e.Now,
		SealDelay: sealDelay,
		Memory:    n.Memory,
		Metrics:   n.Metrics,
		Log:       n.Log,
	}, settings, notifier)
}

// followRules gives a ruler each owner's groups as they change, until ctx ends.
func (e *Engine) followRules(ctx context.Context, rules *ruler.Ruler) {
	var given map[string]controlapi.Kept
	for ctx.Err() == nil {
		installs := e.follower.State().NewestInstalls()
		for owner, kept := range installs {
			if kept.Install == given[owner].Install {
				continue
			}
			owned, err := controlapi.Decode[controlapi.Owned](kept.Owned)
			if err != nil {
				e.log.Error("an install cannot be read, so its owner's rules stay as they were", "owner", owner, "err", err)
				continue
			}
			rules.Install(owner, owned.Groups)
		}
		for owner := range given {
			if _, listed := installs[owner]; !listed {
				rules.Install(owner, nil)
			}
		}
		given = installs
		await.Sleep(ctx, time.Second)
	}
}

func (e *Engine) peerEngines() (peers []wire.Peer) {
	for _, n := range e.follower.Catalog().Nodes {
		if n.Tier == plan.Engine && n.ID != e.id {
			peers = append(peers, peerOf(n))
		}
	}
	return peers
}

// rulerStore implements ruler.Store.
type rulerStore struct {
	storage.Queryable
	client *storeapi.Client
}

func (s rulerStore) Write(ctx context.Context, all []series.Series) ([]series.Refusal, error) {
	appended, err := s.client.Append(ctx, storeapi.Write{Series: all})
	return appended.Refusals, err
}

func (s rulerStore) Check(ctx context.Context) error {
	_, err := s.client.Heads(ctx)
	return err
}

// rulerFleet implements ruler.Fleet.
type rulerFleet struct {
	*collector
	grace time.Duration
}

func (f rulerFleet) Shortfalls() (_ []census.Shortfall, age time.Duration) {
	last := f.censusAt(math.MaxInt64)
	return last.Shortfalls(last.through-f.grace.Milliseconds(), upSeries), f.clock.now().Sub(time.UnixMilli(last.asOf))
}

func (f rulerFleet) Presence(ctx context.Context, at time.Time, regions []string, alerts []labels.Labels) ([]ruler.Presence, error) {
	layout, err := f.raw.Layout(ctx)
	if err != nil {
		return nil, err
	}
	byLog := map[int][]plan.Source{}
	for _, alert := range alerts {
		source := layout.SourceLabels.Of(alert)
		if source != plan.Unlabelled {
			byLog[layout.LogOf(source)] = append(byLog[layout.LogOf(source)], source)
		}
	}
	known := map[plan.Source]ruler.Presence{}
	var suspects []plan.Source
	for log, sources := range byLog {
		table, err := f.raw.Sources(ctx, log, storeapi.SourcesRequest{Sources: sources})
		if err != nil {
			return nil, err
		}
		for _, row := range table.Sources {
			switch {
			case !row.Metrics.Meets(upSeries.Metrics()):
			case f.isIn(row.Shard, regions):
				known[row.Source] = ruler.Missing
				suspects = append(suspects, row.Source)
			default:
				known[row.Source] = ruler.Present
			}
		}
	}
	reporting, err := f.reporting(ctx, at, layout.SourceLabels, suspects)
	for source := range reporting {
		known[source] = ruler.Present
	}
	presences := make([]ruler.Presence, len(alerts))
	for i, alert := range alerts {
		presences[i] = known[layout.SourceLabels.Of(alert)]
	}
	return presences, err
}

func (f rulerFleet) isIn(shard int, regions []string) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.shards[shard] != nil && slices.Contains(regions, f.shards[shard].region)
}

// reporting returns those of some sources that are neither behind nor silent.
func (f rulerFleet) reporting(ctx context.Context, at time.Time, sourceLabels plan.SourceLabels, sources []plan.Source) (map[plan.Source]bool, error) {
	found := map[plan.Source]bool{}
	if len(sources) == 0 {
		return found, nil
	}
	from := at.Add(-quietFor).UnixMilli()
	querier, err := replica.View(f.raw.Queryable(storeapi.ReadOptions{Sources: sources})).Querier(from, at.UnixMilli())
	if err != nil {
		return nil, err
	}
	defer querier.Close()
	set := querier.Select(ctx, false, nil, upSeries...)
	for set.Next() {
		if set.At().Iterator(nil).Seek(from) != chunkenc.ValNone {
			found[sourceLabels.Of(set.At().Labels())] = true
		}
	}
	last := f.censusAt(math.MaxInt64)
	for _, behind := range last.Behind(last.through-f.grace.Milliseconds(), upSeries) {
		delete(found, plan.Source(behind.Source))
	}
	return found, set.Err()
}
