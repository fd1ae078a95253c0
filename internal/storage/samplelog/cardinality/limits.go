// Package cardinality has the limits on the store's series, and its reports of who has them. A series counts while it is
// active, which is for an hour after its newest sample. docs/reference/limits.md states the limits.
package cardinality

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/prometheus/common/model"
)

// MaxTeams bounds the quotas, and maxTeamBytes a team's name. Each checkpoint of a log has them all.
const MaxTeams, maxTeamBytes = 4096, 256

// Limits is what an admin allows. A zero field means its default.
type Limits struct {
	// SeriesPerSource defaults to a million, and SeriesPerMetric, which is for one metric of one source, to half of that.
	SeriesPerSource int64 `yaml:"series_per_source" cbor:"series_per_source"`
	SeriesPerMetric int64 `yaml:"series_per_metric" cbor:"series_per_metric"`
	// TeamLabel names a series' team, and defaults to team. A series without it has no quota.
	TeamLabel string `yaml:"team_label" cbor:"team_label"`
	// SeriesPerTeam is the quota of each team that Teams lacks. By default there is none.
	SeriesPerTeam int64 `yaml:"series_per_team,omitempty" cbor:"series_per_team"`
	// Teams has quotas for the whole store. One of 0 admits no series.
	Teams map[string]int64 `yaml:"teams,omitempty" cbor:"teams"`
}

// WithDefaults fills the zero fields.
func (l Limits) WithDefaults() Limits {
	l.SeriesPerSource = cmp.Or(l.SeriesPerSource, 1_000_000)
	l.SeriesPerMetric = cmp.Or(l.SeriesPerMetric, 500_000)
	l.TeamLabel = cmp.Or(l.TeamLabel, "team")
	return l
}

// Validate returns the first mistake.
func (l Limits) Validate() error {
	switch {
	case min(l.SeriesPerSource, l.SeriesPerMetric, l.SeriesPerTeam) < 0:
		return errors.New("a limit must not be negative")
	case len(l.TeamLabel) > maxTeamBytes || strings.HasPrefix(l.TeamLabel, model.ReservedLabelPrefix):
		return fmt.Errorf("team_label may have %d bytes, and must not start with __", maxTeamBytes)
	case len(l.Teams) > MaxTeams:
		return fmt.Errorf("at most %d teams may be listed; give the others series_per_team", MaxTeams)
	}
	for team, quota := range l.Teams {
		if team == "" || len(team) > maxTeamBytes || quota < 0 {
			return fmt.Errorf("the team %.100q needs a name of 1 to %d bytes, and a quota of 0 or more", team, maxTeamBytes)
		}
	}
	return nil
}

// HasQuotas reports whether any team has one.
func (l Limits) HasQuotas() bool { return l.SeriesPerTeam > 0 || len(l.Teams) > 0 }

// Quota returns how many series a team may have.
func (l Limits) Quota(team string) (series int64, limited bool) {
	series, limited = l.Teams[team]
	if limited {
		return series, true
	}
	return l.SeriesPerTeam, team != "" && l.SeriesPerTeam > 0
}
