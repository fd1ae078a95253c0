package samplelog

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
)

// This file has the limits on active series.

// SetSeriesLimits stores limits in the log. They take effect with the next write, and end no active series.
func (l *Log) SetSeriesLimits(ctx context.Context, limits cardinality.Limits) error {
	err := limits.Validate()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	set := max(time.Now().UnixMilli(), l.current().LimitsSet+1)
	return l.changeArchive(ctx, func(a *archive) { a.Limits, a.LimitsSet = limits, set })
}

// SeriesLimits returns the limits that are in force.
func (l *Log) SeriesLimits() cardinality.Limits {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.state.Limits.WithDefaults()
}

// Teams counts the active series of this log by team. It leaves out the smallest of very many.
func (l *Log) Teams() map[string]int64 {
	teams, _ := l.TeamsAndOthers()
	return teams
}

// TeamsAndOthers returns Teams, and how many active series that leaves out.
func (l *Log) TeamsAndOthers() (teams map[string]int64, others int64) {
	l.active.mu.Lock()
	teams = l.active.teams.byName()
	for _, metric := range l.active.metrics {
		others += int64(metric.series)
	}
	l.active.mu.Unlock()
	teams = cardinality.Largest(teams)
	for _, series := range teams {
		others -= series
	}
	return teams, others
}

// HasCountedTeams reports whether Teams has the series that were written only to earlier owners.
func (l *Log) HasCountedTeams() bool {
	l.active.mu.Lock()
	defer l.active.mu.Unlock()
	return l.active.hasOwn
}

// Elsewhere is the sum of all other logs' Teams.
type Elsewhere struct {
	Series map[string]int64
	// Partial says that some log has yet to count its own.
	Partial bool
}

// SetTeamsElsewhere keeps the map.
func (l *Log) SetTeamsElsewhere(others Elsewhere) {
	l.active.edit(func(t *activeCounts) { t.elsewhere, t.hasOthers = others.Series, !others.Partial })
}

// A metric may have metricShare times the series that its node still has room for, and a source sourceShare times.
// So each flood stops by itself and leaves some room, however full the node was. A metric stops before its source does.
// Neither is held to that while it has under 1/smallShare of the node. journal/decisions/no-team-hurts-another.md has the reasons.
const metricShare, sourceShare, smallShare = 4, 8, 16

// growth is the series that a transaction makes active.
type growth struct {
	series, weight int64
	metrics        map[pane.Metric]*metricGrowth
	// teams has the series of each in the whole store, with those of the transaction.
	teams map[string]*teamCount
	// recorded has the series that were admitted for a draft, so that their other drafts do not count.
	recorded map[seriesKey]bool
	// foreignDrafts counts the free drafts that an export has brought.
	foreignDrafts int64
	// needsCounts says that a series has met a quota only by doubted series.
	needsCounts bool
}

// metricGrowth includes the series that were active before the transaction.
type metricGrowth struct{ seriesOfSource, weightOnNode int64 }

func (t *transaction) growthOf(metric pane.Metric) *metricGrowth {
	if t.growth.metrics == nil {
		t.growth.metrics = map[pane.Metric]*metricGrowth{}
		t.growth.teams = map[string]*teamCount{}
	}
	g := t.growth.metrics[metric]
	if g == nil {
		g = &metricGrowth{seriesOfSource: int64(t.appender.perMetric[metric]), weightOnNode: t.rules.resources.weightOf(metric)}
		t.growth.metrics[metric] = g
	}
	return g
}

// limitViolation is a limit that a series would pass.
type limitViolation struct {
	kind        cardinality.Kind
	name, cause string
}

func newViolation(kind cardinality.Kind, name, format string, args ...any) *limitViolation {
	return &limitViolation{kind, name, fmt.Sprintf(format, args...)}
}

const (
	raiseLimit  = "send fewer series, or raise it with terrace store limits"
	raiseMemory = "send fewer series, or raise its --max-memory"
)

// admitActive counts a series that is to become active, unless that passes a limit.
func (t *transaction) admitActive(s *knownSeries, name labels.Labels) *limitViolation {
	ofMetric := t.growthOf(s.metric)
	team := name.Get(t.limits.TeamLabel)
	ofTeam := t.countOf(team)
	passed := t.firstViolation(s, name.Get(model.MetricNameLabel), team, ofMetric)
	if passed != nil && !t.isActiveWithoutReplica(s, name) {
		t.atLimit = true
		t.needActive()
		quota, _ := t.limits.Quota(team)
		if passed.kind == cardinality.Team && ofTeam.series-ofTeam.doubted < quota {
			t.growth.needsCounts = true
		}
		return passed
	}
	t.growth.series++
	t.growth.weight += int64(s.weight)
	ofTeam.series++
	ofMetric.seriesOfSource++
	ofMetric.weightOnNode += int64(s.weight)
	return nil
}

// countOf returns the series of a team in the whole store, with those of the transaction.
func (t *transaction) countOf(team string) *teamCount {
	count := t.growth.teams[team]
	if count != nil {
		return count
	}
	count = new(t.appender.active.seriesInStore(team))
	t.growth.teams[team] = count
	if count.isInherited {
		t.needActive() // The count may have the very series that looks new.
	}
	return count
}

// checkCounted fails if a series was refused only by a count that is in doubt.
func (t *transaction) checkCounted() error {
	if t.growth.needsCounts {
		return errUncounted
	}
	return nil
}

func (t *transaction) firstViolation(s *knownSeries, metric, team string, ofMetric *metricGrowth) *limitViolation {
	a, source := t.appender, string(t.appender.name)
	most := t.rules.resources.MaxSeries()
	// The writes that are being judged beside this one are not counted, so together they may pass a limit.
	room := most - t.rules.resources.Series() - t.growth.weight - int64(s.weight)
	crowdsOut := func(weight, share int64) bool { return weight > most/smallShare && weight/share > room }
	quota, hasQuota := t.limits.Quota(team)
	// An alert's state is kept in these, and must outlast the very blow-up that it pages for.
	isAlert := metric == "ALERTS" || metric == "ALERTS_FOR_STATE"
	switch {
	case !isAlert && hasQuota && t.growth.teams[team].series >= quota:
		return newViolation(cardinality.Team, team, "the team %.200q is at its quota of %d series; %s", team, quota, raiseLimit)
	case !isAlert && int64(a.counted)+t.growth.series >= t.limits.SeriesPerSource:
		return newViolation(cardinality.Source, source, "the source %.200q is at its series limit of %d; %s", source, t.limits.SeriesPerSource, raiseLimit)
	case ofMetric.seriesOfSource >= t.limits.SeriesPerMetric:
		return newViolation(cardinality.Metric, metric, "the metric %.200q of the source %.200q is at its series limit of %d; %s", metric, source, t.limits.SeriesPerMetric, raiseLimit)
	case room < 0:
		return newViolation(cardinality.Node, "", "the raw node is at its series limit of %d; %s", most, raiseMemory)
	case crowdsOut(ofMetric.weightOnNode, metricShare):
		return newViolation(cardinality.Metric, metric, "the raw node is at its series limit for the metric %.200q, and keeps the rest for others; %s", metric, raiseMemory)
	case !isAlert && crowdsOut(a.activeWeight+t.growth.weight, sourceShare):
		return newViolation(cardinality.Source, source, "the raw node is at its series limit for the source %.200q, and keeps the rest for others; %s", source, raiseMemory)
	}
	return nil
}

// isActiveWithoutReplica reports whether a replica's series is active as earlier releases and other stores kept it.
func (t *transaction) isActiveWithoutReplica(s *knownSeries, name labels.Labels) bool {
	if !s.isCopy {
		return false
	}
	at, found := t.appender.find(t.keys.of(replica.Shown(name)))
	return found && t.appender.series[at].active
}

// needActive asks for the series that blocks show to be active, unless the appender knows them all.
// After a takeover, those that only blocks have look new.
func (t *transaction) needActive() {
	if !t.knowsActive() {
		t.existing.wantsActive = true
	}
}

func (t *transaction) knowsActive() bool {
	return t.appender.knowsActive || !t.rules.isRecent(t.view.source.latestInBlocks)
}

// activate has a series count towards the limits.
func (t *transaction) activate(at uint32, name labels.Labels) {
	isAdded := t.appender.activate(at, name)
	team := name.Get(t.limits.TeamLabel)
	if isAdded && team != "" && t.knowsActive() {
		t.appender.active.noteAdded(team)
	}
}

const (
	// A log names an offender for offenderLasts after its last refusal. It names at most maxOffenders.
	offenderLasts = 5 * time.Minute
	maxOffenders  = 16
)

func (t *transaction) refuseForLimit(index int, name labels.Labels, samples []series.Sample, passed *limitViolation) {
	t.refuse(index, series.KindLimit, passed.cause, series.Times(samples)...)
	offender := cardinality.Shorten(passed.name)
	at := slices.IndexFunc(t.offenders, func(o cardinality.Offender) bool { return o.Kind == passed.kind && o.Name == offender })
	switch {
	case at >= 0:
		t.offenders[at].Refusals++
	case len(t.offenders) < maxOffenders:
		t.offenders = append(t.offenders, cardinality.Offender{
			Kind: passed.kind, Name: strings.Clone(offender), Cause: passed.cause,
			Example: cardinality.Shorten(name.String()), Refusals: 1, Last: time.Now().UnixMilli(),
		})
	}
}

// offenders lists whose series a log's limits have lately refused. Its zero value is empty.
type offenders struct {
	mu  sync.Mutex
	all cardinality.Offenders
}

// add returns all that there are now.
func (o *offenders) add(more ...cardinality.Offender) cardinality.Offenders {
	o.mu.Lock()
	defer o.mu.Unlock()
	since := time.Now().Add(-offenderLasts).UnixMilli()
	o.all = slices.DeleteFunc(o.all, func(old cardinality.Offender) bool { return old.Last < since })
	o.all = o.all.Add(more...)
	o.all = o.all[:min(len(o.all), maxOffenders)]
	return slices.Clone(o.all)
}

// Offenders returns what limits have refused in the last 5 minutes.
func (l *Log) Offenders() cardinality.Offenders { return l.offenders.add() }
