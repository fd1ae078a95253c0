package samplelog

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
)

// A new owner knows no team's size until it has counted its own series, and has heard the other logs' counts.
// If it took that for nothing, each log would admit a whole quota again. So the checkpoint has the sizes of teams.
// Some of their series may have gone idle since, so those sizes only hold a write up, and never refuse it.

const (
	// teamSizesSavedEvery is how often they are saved while they stay about the same.
	teamSizesSavedEvery = 5 * time.Minute
	// countsAwaitedFor is how long inherited sizes hold up new series. A log that stays down must not hold up the others' writes.
	countsAwaitedFor = time.Minute
)

// errUncounted means that a write must be sent again once the logs have counted their series.
var errUncounted = errors.New("a team may be at its quota, and the raw store is still counting its series")

// teamSizes is the sizes of the teams with quotas at some time. It leaves out those that were far below theirs.
type teamSizes struct {
	Teams map[string]teamSize `cbor:"teams"`
	Saved int64               `cbor:"saved"`
}

// teamSize counts a team's active series in one log, and in all others.
type teamSize struct {
	Own       int64 `cbor:"own"`
	Elsewhere int64 `cbor:"elsewhere"`
}

func (s teamSize) total() int64 { return s.Own + s.Elsewhere }

func (s teamSize) isFull(quota int64) bool { return s.total() >= quota }

// isNear reports whether another size can stand for s. It may be off by a quarter of the team's room, or by 1% of its quota.
func (s teamSize) isNear(other teamSize, quota int64) bool {
	off := distance(s.Own, other.Own) + distance(s.Elsewhere, other.Elsewhere)
	return s.isFull(quota) == other.isFull(quota) && off <= max((quota-s.total())/4, quota/100)
}

func (s teamSizes) age() time.Duration { return time.Since(time.UnixMilli(s.Saved)).Abs() }

// inheritedSizes is what a new owner has from the last one.
type inheritedSizes struct {
	teamSizes
	// since is when the owner took over.
	since time.Time
}

// of returns a team's size, or zero if that no longer counts.
func (s inheritedSizes) of(team string) teamSize {
	if s.age() > activeFor || time.Since(s.since) > countsAwaitedFor {
		return teamSize{}
	}
	return s.Teams[team]
}

// saveTeamSizes stores the sizes of teams, if the log knows them and the stored ones are out of date.
func (l *Log) saveTeamSizes(ctx context.Context) error {
	sizes, known := l.active.teamsInStore()
	if !known {
		return nil
	}
	limits := l.SeriesLimits()
	standsFor := func(team string, size teamSize) bool {
		quota, hasQuota := limits.Quota(team)
		return !hasQuota || sizes[team].isNear(size, quota)
	}
	totals := map[string]int64{}
	for team, size := range sizes {
		if !standsFor(team, teamSize{}) {
			totals[team] = size.total()
		}
	}
	next := teamSizes{Teams: map[string]teamSize{}, Saved: time.Now().UnixMilli()}
	for team := range cardinality.Largest(totals) {
		next.Teams[team] = sizes[team]
	}

	saved := l.current().TeamSizes
	either := maps.Clone(next.Teams)
	maps.Copy(either, saved.Teams)
	for team := range either {
		if !standsFor(team, saved.Teams[team]) || saved.age() >= teamSizesSavedEvery {
			return l.changeArchive(ctx, func(a *archive) { a.TeamSizes = next })
		}
	}
	return nil
}

func (l *Log) saveTeamSizesLoop(ctx context.Context) {
	l.repeat(ctx, countQuietEvery, func() error { return l.saveTeamSizes(ctx) })
}
