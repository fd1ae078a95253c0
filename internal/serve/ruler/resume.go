package ruler

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/rules"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// An alert can be resolved without samples that are later than the patience, and then begin again when they come.
// If hindsight has it firing all along, that is no new incident. It resumes with its first start, and pages only if it is not over.

// pagedIncident is one that the store has as fired. It was last stored as active at the time held.
type pagedIncident struct{ fired, held time.Time }

// findResumed marks the sightings at which some paths resume an incident, and reports whether there are any.
// If it cannot tell in time, the incidents count as new, so that no page is lost.
func (t *trial) findResumed(ctx context.Context, paths map[uint64]*path) (found bool) {
	begun := t.unexplainedBeginnings(paths)
	if len(begun) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(schedule.With(ctx, schedule.Live), goneAfter)
	defer cancel()
	ruler, spec := t.group.ruler, t.rule.spec
	before, err := t.readPaged(ctx, begun)
	if err != nil || len(before) == 0 {
		return false
	}
	var spans []pane.Span
	for key, incident := range before {
		spans = append(spans, pane.Span{From: incident.held.UnixMilli(), To: begun[key].at.UnixMilli()})
	}
	span := pane.Set(spans...).Hull()
	_ = ruler.mendInputs(ctx, t.group.definition, spec, span) // Points that stay unmended show the end that was acted on.
	h := hindsight{ruler: ruler, rule: t.group.lineage.alerts.byID[spec.id], writesBefore: ruler.env.Now()}
	states, unknown, err := h.alertsIn(ctx, span)
	if err != nil {
		return false
	}
	for key, incident := range before {
		first := begun[key]
		isBroken := func(at int64) bool {
			isBetween := at >= incident.held.UnixMilli() && at <= first.at.UnixMilli()
			return isBetween && (states[at][key] == nil || states[at][key].State != rules.StateFiring)
		}
		isKnown := len(unknown.Intersect(pane.Spans{{From: incident.held.UnixMilli(), To: first.at.UnixMilli()}})) == 0
		if isKnown && len(states) > 0 && !slices.ContainsFunc(slices.Collect(maps.Keys(states)), isBroken) {
			first.found[key].activeFor, first.found[key].resumes, found = first.periods.pending, incident.fired, true
		}
	}
	return found
}

// unexplainedBeginnings returns the moments at which some paths begin an alert whose condition held at all open times before.
// Any other beginning follows an end that the present samples bear out, or at least a gap in the condition.
func (t *trial) unexplainedBeginnings(paths map[uint64]*path) map[uint64]moment {
	begun := map[uint64]moment{}
	for key, way := range paths {
		if way.from != nil || len(way.moves) == 0 || t.patience == 0 || len(t.feeds) == 0 {
			continue
		}
		lingers := t.moments[0].periods.keepFiring
		for _, m := range t.moments {
			if m.found[key] == nil && lingers == 0 && !m.at.Before(way.moved) {
				break
			}
			if m.at.Equal(way.moves[0].at) {
				begun[key] = m
			}
		}
	}
	return begun
}

// readPaged returns the last incident of each of some alerts before it has begun again, if that one fired.
func (t *trial) readPaged(ctx context.Context, begun map[uint64]moment) (map[uint64]pagedIncident, error) {
	paged, pending := map[uint64]pagedIncident{}, t.rule.alerting.text.HoldDuration()
	err := t.group.ruler.eachState(ctx, t.group.definition, stateMetric, func(s storage.Series) error {
		key := storedState{series: s.Labels()}.labels().Hash()
		first, hasBegun := begun[key]
		if !hasBegun {
			return nil
		}
		return eachSample(s, pane.Span{To: first.at.UnixMilli() - 1}, func(point series.Sample) {
			if value.IsStaleNaN(point.F) {
				return
			}
			incident := pagedIncident{fired: time.Unix(int64(point.F), 0).Add(pending).UTC(), held: time.UnixMilli(point.T)}
			if !incident.held.Before(incident.fired) {
				paged[key] = incident
			}
		})
	}, labels.MustNewMatcher(labels.MatchEqual, ruleLabel, t.rule.spec.id))
	return paged, err
}
