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
// No write waits for it. A log that does not answer counts as it last did, and one with a new owner as no less.
func (n *Node) shareTeams() {
	heard := map[int]heardTeams{}
	for await.Sleep(n.ctx, shareTeamsEvery) {
		k, err := n.currentManager()
		if err != nil || !slices.ContainsFunc(slices.Collect(maps.Values(k.serving())), (*ownedLog).hasQuotas) {
			continue
		}
		asking, cancel := n.client.WithTimeout(n.ctx, shareTeamsEvery)
		replies, _ := n.client.Teams(asking)
		cancel()
		total, partial := map[string]int64{}, false
		for log, reply := range replies {
			heard[log] = heard[log].with(reply)
		}
		for log := range k.layout.Logs {
			partial = partial || !heard[log].counted
			for team, series := range heard[log].series {
				total[team] += series
			}
		}
		for log, owned := range k.serving() {
			if owned.samples == nil {
				continue
			}
			elsewhere := maps.Clone(total)
			for team, series := range heard[log].series {
				elsewhere[team] -= series
			}
			owned.samples.SetTeamsElsewhere(samplelog.Elsewhere{Series: elsewhere, Partial: partial})
		}
	}
}

// heardTeams is what a node knows of one log's teams.
type heardTeams struct {
	series map[string]int64
	// counted says that some reply has had all the log's series.
	counted bool
}

// with takes in a reply, which may be nil.
func (h heardTeams) with(reply *storeapi.TeamsReply) heardTeams {
	if reply == nil {
		return h
	}
	if !reply.Partial {
		return heardTeams{series: reply.Series, counted: true}
	}
	larger := map[string]int64{}
	maps.Copy(larger, h.series)
	for team, series := range reply.Series {
		larger[team] = max(larger[team], series)
	}
	return heardTeams{series: larger, counted: h.counted}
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
	limits := log.SeriesLimits()
	partial := limits.HasQuotas() && !log.HasCountedTeams()
	reply := storeapi.TeamsReply{Limits: limits, Partial: partial}
	reply.Series, reply.Others = log.TeamsAndOthers()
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
