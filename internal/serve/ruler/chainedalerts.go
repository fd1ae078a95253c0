package ruler

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// A backlog may change an alert, and also one of another group that it reads. That group may not have seen the backlog yet.
// So such a rule's change that is found late waits until those groups have evaluated again, or for the patience.

// lateChange is when a change of an alert was first found, and the newest time that had been evaluated by then.
type lateChange struct{ found, upTo time.Time }

// namesAlerts is false for a selector with no metric's name, which would wait for every group.
func namesAlerts(selector []*labels.Matcher) bool {
	hasName := slices.ContainsFunc(selector, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel })
	return hasName && (allowsMetric(selector, alertsMetric) || allowsMetric(selector, stateMetric))
}

// weigherAfterOthers returns weigh, with that wait. The rule must be evaluated again before a change is made by it.
func (t *trial) weigherAfterOthers(ctx context.Context) func(change) verdict {
	others := map[*definition]time.Time{}
	for _, w := range t.group.upstream[t.rule.spec.id] {
		if w.spec.Alert != "" && w.group.key != t.group.key {
			others[w.group] = time.Time{}
		}
	}
	if len(others) == 0 || !slices.ContainsFunc(t.rule.spec.selectors, namesAlerts) {
		return t.weigh
	}
	progress, finished := t.group.ruler.askProgress(ctx, others), int64(math.MaxInt64)
	for d := range others {
		finished = min(finished, progress[d.key].Finished)
	}
	a := t.rule.alerting
	before := a.lateChanges
	a.lateChanges = map[uint64]lateChange{}
	return func(c change) verdict {
		v := t.weigh(c)
		isOnTime := c.at.Equal(t.at) && a.tracked.Before(t.at)
		if v != counts || isOnTime {
			return v
		}
		late, isKnown := before[c.key]
		if !isKnown || c.at.After(late.upTo) {
			late = lateChange{found: t.group.ruler.env.Now(), upTo: t.at}
		}
		a.lateChanges[c.key] = late
		if finished < late.found.UnixMilli() && t.now.Sub(late.found) < t.patience && t.patience > 0 {
			return waits
		}
		return counts
	}
}
