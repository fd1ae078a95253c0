package samplelog

import (
	"context"
	"maps"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
)

// A new owner knows no team's size until it has counted its own series, and has heard the other logs' counts.
// If it took that for nothing, each log would admit a whole quota again. So the checkpoint has the teams that are at their quota.

const (
	// fullTeamsSavedEvery is how often they are saved while they stay the same.
	fullTeamsSavedEvery = 5 * time.Minute
	// fullTeamsLast is how long they count. After a longer outage none of their series is active.
	fullTeamsLast = activeFor - fullTeamsSavedEvery
)

// fullTeams is the teams that were at their quota at some time.
type fullTeams struct {
	// Series counts those of each in the whole store.
	Series map[string]int64 `cbor:"series"`
	Saved  int64            `cbor:"saved"`
}

func (f fullTeams) age() time.Duration { return time.Since(time.UnixMilli(f.Saved)).Abs() }

func (f fullTeams) seriesOf(team string) int64 {
	if f.age() > fullTeamsLast {
		return 0
	}
	return f.Series[team]
}

// saveFullTeams stores the teams that are at their quota, if the log knows them and they have changed.
func (l *Log) saveFullTeams(ctx context.Context) error {
	counts, known := l.active.teamsInStore()
	if !known {
		return nil
	}
	limits := l.SeriesLimits()
	isFull := func(team string, series int64) bool {
		quota, hasQuota := limits.Quota(team)
		return hasQuota && series >= quota
	}
	maps.DeleteFunc(counts, func(team string, series int64) bool { return !isFull(team, series) })
	next := fullTeams{Series: cardinality.Largest(counts), Saved: time.Now().UnixMilli()}

	saved := l.current().FullTeams
	changed := len(next.Series) != len(saved.Series)
	for team := range next.Series {
		changed = changed || !isFull(team, saved.Series[team]) || saved.age() >= fullTeamsSavedEvery
	}
	if !changed {
		return nil
	}
	return l.changeArchive(ctx, func(a *archive) { a.FullTeams = next })
}

func (l *Log) saveFullTeamsLoop(ctx context.Context) {
	l.repeat(ctx, countQuietEvery, func() error { return l.saveFullTeams(ctx) })
}
