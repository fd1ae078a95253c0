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

// activeCounts sums the active series of a log's appenders, by metric and by team. A source counts from its first write to this owner.
type activeCounts struct {
	resources *Resources

	mu      sync.Mutex
	metrics rows[pane.Metric]
	teams   rows[teamID]
	// elsewhere has the series of each team in the other logs, as last heard.
	elsewhere map[string]int64
	// hasOwn says that the log's quiet series are counted, and hasOthers that those of all other logs are.
	// Until then, that part of a team counts as no smaller than inherited has it.
	hasOwn, hasOthers bool
	inherited         inheritedSizes
	// added counts the series that the inherited teams have gained in this log, until hasOwn.
	added    map[string]int64
	reported usage
	closed   bool
}

// rows has a row for each metric or team that has active series.
type rows[K comparable] map[K]activeRow

type activeRow struct {
	name           string
	series, weight int32
}

// activeRowBytes is about what a row takes beside its name.
const activeRowBytes = 48

// add returns by how many bytes the rows have grown. The change needs a name only if it adds series.
func (r rows[K]) add(key K, change activeRow) (bytes int64) {
	row, found := r[key]
	if !found {
		row.name = strings.Clone(change.name)
		bytes = int64(activeRowBytes + len(row.name))
	}
	row.series += change.series
	row.weight += change.weight
	if row.series == 0 {
		delete(r, key)
		return bytes - int64(activeRowBytes+len(row.name))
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

// activeChange is some series of one metric and team that have all become active, or all inactive.
type activeChange struct {
	metric               pane.Metric
	team                 teamID
	metricName, teamName string
	series, weight       int32
}

func newActiveCounts(resources *Resources) *activeCounts {
	return &activeCounts{resources: resources, metrics: rows[pane.Metric]{}, teams: rows[teamID]{}, added: map[string]int64{}}
}

func (t *activeCounts) apply(changes []activeChange) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed {
		return
	}
	now := t.reported
	for _, c := range changes {
		now.all += t.metrics.add(c.metric, activeRow{c.metricName, c.series, c.weight})
		if c.team != noTeam {
			now.all += t.teams.add(c.team, activeRow{c.teamName, c.series, c.weight})
		}
	}
	t.resources.update(&t.reported, now)
}

func (t *activeCounts) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	t.resources.update(&t.reported, usage{})
}

func (t *activeCounts) weightOf(metric pane.Metric) int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return int64(t.metrics[metric].weight)
}

// teamCount is a team's active series in all logs.
type teamCount struct {
	// doubted is the part of series that only inherited sizes show.
	series, doubted int64
	// isInherited says that this log's part rests on an earlier owner's count.
	isInherited bool
}

func (t *activeCounts) seriesInStore(team string) teamCount {
	t.mu.Lock()
	defer t.mu.Unlock()
	counted := teamSize{Own: int64(t.teams[teamOf(team)].series), Elsewhere: t.elsewhere[team]}
	size, inherited := counted, t.inherited.of(team)
	count := teamCount{isInherited: !t.hasOwn && inherited.Own > 0}
	if count.isInherited {
		size.Own = max(size.Own, inherited.Own+t.added[team])
	}
	if !t.hasOthers {
		size.Elsewhere = max(size.Elsewhere, inherited.Elsewhere)
	}
	count.series = size.total()
	count.doubted = size.total() - counted.total()
	return count
}

// noteAdded counts a series that was not active under an earlier owner.
func (t *activeCounts) noteAdded(team string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.hasOwn && t.inherited.Teams[team].Own > 0 {
		t.added[strings.Clone(team)]++
	}
}

// teamsInStore returns the size of each team, once all logs have counted.
func (t *activeCounts) teamsInStore() (_ map[string]teamSize, known bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.hasOwn || !t.hasOthers {
		return nil, false
	}
	sizes := map[string]teamSize{}
	for team, series := range t.elsewhere {
		sizes[team] = teamSize{Elsewhere: series}
	}
	for team, series := range t.teams.byName() {
		sizes[team] = teamSize{Own: series, Elsewhere: t.elsewhere[team]}
	}
	return sizes, true
}

func (t *activeCounts) edit(change func(*activeCounts)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change(t)
}

// activate has a series count towards the limits, and reports whether it did not already.
func (a *appender) activate(at uint32, name labels.Labels) bool {
	s := &a.series[at]
	if s.isDraft() {
		return a.activateDraft(at, name)
	}
	if s.active {
		return false
	}
	team := name.Get(a.teamLabel)
	s.active = true
	s.team = teamOf(team)
	a.count(s, 1)
	a.noteChange(s, activeChange{metricName: name.Get(model.MetricNameLabel), teamName: team, series: 1})
	return true
}

func (a *appender) deactivate(s *knownSeries) {
	if !s.active {
		return
	}
	a.count(s, -1)
	s.active = false
	a.noteChange(s, activeChange{series: -1})
}

func (a *appender) deactivateAll() {
	for i := range a.series {
		a.deactivate(&a.series[i])
	}
	a.flushChanges()
}

// maxChangesHeld is how many an appender gathers before it takes the lock of activeCounts.
const maxChangesHeld = 256

func (a *appender) noteChange(s *knownSeries, c activeChange) {
	if s.weight == 0 {
		return
	}
	c.metric = s.metric
	c.team = s.team
	c.weight = c.series * int32(s.weight)
	if len(a.changes) > 0 {
		last := &a.changes[len(a.changes)-1]
		if last.metric == c.metric && last.team == c.team && last.series*c.series > 0 {
			last.series += c.series
			last.weight += c.weight
			return
		}
	}
	if len(a.changes) == maxChangesHeld {
		a.active.apply(a.changes)
		a.changes = a.changes[:0]
	}
	a.changes = append(a.changes, c)
}

func (a *appender) flushChanges() {
	if len(a.changes) > 0 {
		a.active.apply(a.changes)
		a.changes = nil
	}
}
