package store

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
)

// shareTeamsEvery is the pause between two rounds of shareTeams, and the longest that one takes.
const shareTeamsEvery = 5 * time.Second

// shareTeams tells this node's logs how many series each team has in the others, while there are quotas.
// No write waits for it. A log that does not answer counts as it last did.
func (n *Node) shareTeams() {
	heard := map[int]map[string]int64{}
	for await.Sleep(n.ctx, shareTeamsEvery) {
		k, err := n.currentManager()
		if err != nil || !slices.ContainsFunc(slices.Collect(maps.Values(k.serving())), (*ownedLog).hasQuotas) {
			continue
		}
		asking, cancel := n.client.WithTimeout(n.ctx, shareTeamsEvery)
		replies, _ := n.client.Teams(asking)
		cancel()
		total := map[string]int64{}
		for log, reply := range replies {
			if reply != nil {
				heard[log] = reply.Series
			}
			for team, series := range heard[log] {
				total[team] += series
			}
		}
		for log, owned := range k.serving() {
			if owned.samples == nil {
				continue
			}
			elsewhere := maps.Clone(total)
			for team, series := range heard[log] {
				elsewhere[team] -= series
			}
			owned.samples.SetTeamsElsewhere(elsewhere)
		}
	}
}

func (l *ownedLog) hasQuotas() bool { return l.samples != nil && l.samples.SeriesLimits().HasQuotas() }

func setLimits(ctx context.Context, log *samplelog.Log, limits cardinality.Limits) (wire.Empty, error) {
	return wire.Empty{}, log.SetSeriesLimits(ctx, limits)
}

func teams(ctx context.Context, log *samplelog.Log, _ wire.Empty) (storeapi.TeamsReply, error) {
	_, err := log.Objects().Head(ctx) // A former owner must not answer.
	if err != nil {
		return storeapi.TeamsReply{}, err
	}
	reply := storeapi.TeamsReply{Limits: log.SeriesLimits(), Series: log.Teams()}
	bytes := 0
	for team := range reply.Series {
		bytes += metricBytes + len(team)
	}
	return reply, chargeReply(ctx, bytes)
}

func (n *Node) reportCardinality(ctx context.Context, log *samplelog.Log, limit int) (cardinality.Report, error) {
	memory.HoldOf(ctx).Lower()
	_, err := log.Objects().Head(ctx)
	if err != nil {
		return cardinality.Report{}, err
	}
	err = n.admission.reports.Enter(ctx)
	if err != nil {
		return cardinality.Report{}, err
	}
	defer n.admission.reports.Leave()
	return log.Cardinality(ctx, min(max(limit, 1), cardinality.MaxListed))
}
