package samplelog

import (
	"cmp"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// teamID is a hash of a team's name, or noTeam.
type teamID uint32

const noTeam teamID = 0

func teamOf(name string) teamID {
	if name == "" {
		return noTeam
	}
	return cmp.Or(teamID(xxhash.Sum64String(name)), 1)
}

// tally sums the active series of a log's judges, by metric and by team. A source counts from its first write to this owner.
type tally struct {
	resources *Resources

	mu      sync.Mutex
	metrics rows[pane.Metric]
	teams   rows[teamID]
	// elsewhere has the series of each team in the other logs, as last heard.
	elsewhere map[string]int64
	reported  usage
	closed    bool
}

// rows has those with any series.
type rows[K comparable] map[K]tallyRow

type tallyRow struct {
	name           string
	series, weight int32
}

// tallyRowBytes is about what a row takes beside its name.
const tallyRowBytes = 48

// add returns by how many bytes the rows have grown. The change needs a name only if it adds series.
func (r rows[K]) add(key K, change tallyRow) (bytes int64) {
	row, found := r[key]
	if !found {
		row.name = strings.Clone(change.name)
		bytes = int64(tallyRowBytes + len(row.name))
	}
	row.series += change.series
	row.weight += change.weight
	if row.series == 0 {
		delete(r, key)
		return bytes - int64(tallyRowBytes+len(row.name))
	}
	r[key] = row
	return bytes
}

func (r rows[K]) byName() map[string]int64 {
	counts := make(map[string]int64, len(r))
	for _, row := range r {
		counts[row.name] = int64(row.series)
	}
	return counts
}

// tallyChange is some series of one metric and team that have all become active, or all inactive.
type tallyChange struct {
	metric               pane.Metric
	team                 teamID
	metricName, teamName string
	series, weight       int32
}

func newTally(resources *Resources) *tally {
	return &tally{resources: resources, metrics: rows[pane.Metric]{}, teams: rows[teamID]{}}
}

func (t *tally) apply(changes []tallyChange) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed {
		return
	}
	now := t.reported
	for _, c := range changes {
		now.all += t.metrics.add(c.metric, tallyRow{c.metricName, c.series, c.weight})
		if c.team != noTeam {
			now.all += t.teams.add(c.team, tallyRow{c.teamName, c.series, c.weight})
		}
	}
	t.resources.update(&t.reported, now)
}

func (t *tally) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	t.resources.update(&t.reported, usage{})
}

func (t *tally) weightOf(metric pane.Metric) int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return int64(t.metrics[metric].weight)
}

// seriesInStore counts those of a team in all logs.
func (t *tally) seriesInStore(team string) int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return int64(t.teams[teamOf(team)].series) + t.elsewhere[team]
}

// activate has a series count towards the limits, unless it does already.
func (j *judge) activate(at uint32, name labels.Labels) {
	s := &j.series[at]
	if s.active {
		return
	}
	team := name.Get(j.teamLabel)
	s.active = true
	s.team = teamOf(team)
	j.count(s, 1)
	j.noteChange(s, tallyChange{metricName: name.Get(model.MetricNameLabel), teamName: team, series: 1})
}

func (j *judge) deactivate(s *knownSeries) {
	if !s.active {
		return
	}
	j.count(s, -1)
	s.active = false
	j.noteChange(s, tallyChange{series: -1})
}

func (j *judge) deactivateAll() {
	for i := range j.series {
		j.deactivate(&j.series[i])
	}
	j.flushChanges()
}

// maxChangesHeld is how many a judge gathers before it takes the tally's lock.
const maxChangesHeld = 256

func (j *judge) noteChange(s *knownSeries, c tallyChange) {
	if s.isBeat {
		return
	}
	c.metric, c.team, c.weight = s.metric, s.team, c.series*int32(s.weight)
	if len(j.changes) > 0 {
		last := &j.changes[len(j.changes)-1]
		if last.metric == c.metric && last.team == c.team && last.series*c.series > 0 {
			last.series += c.series
			last.weight += c.weight
			return
		}
	}
	if len(j.changes) == maxChangesHeld {
		j.tally.apply(j.changes)
		j.changes = j.changes[:0]
	}
	j.changes = append(j.changes, c)
}

func (j *judge) flushChanges() {
	if len(j.changes) > 0 {
		j.tally.apply(j.changes)
		j.changes = nil
	}
}
