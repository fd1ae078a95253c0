package ruler

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/rules"
)

const (
	alertsMetric, stateMetric = "ALERTS", "ALERTS_FOR_STATE"
	// ruleLabel gives a series of stateMetric the id of its rule. Many teams' rules have the same name and labels.
	ruleLabel = "terrace_rule"

	resendEvery = 30 * time.Second
	// Alertmanager resolves an alert that is not sent again within validFor. While the store is down no other engine
	// could take the alert over, so it is then valid for longer.
	validFor, validWithoutStore = 4 * time.Minute, time.Hour
)

// alerting is an alerting rule in two halves, both of them Prometheus's. One turns a result into labels and annotations,
// and keeps nothing. The other tracks `for` and `keep_firing_for`. Between the two, alerts can be restored and held.
type alerting struct {
	labels, annotations labels.Labels
	ruler               *Ruler
	// mu keeps alerts from being sent while they are half updated, or out of order.
	mu      sync.Mutex
	tracker *rules.AlertingRule
	// tracked is the last time at which the tracker's alerts were known to hold.
	tracked time.Time
}

func (r *Ruler) newAlerting(text rulefmt.Rule, expr parser.Expr, own labels.Labels) *alerting {
	none := labels.EmptyLabels()
	tracker := rules.NewAlertingRule(text.Alert, expr, time.Duration(text.For), time.Duration(text.KeepFiringFor), none, none, none, "", true, r.env.Log)
	return &alerting{labels: own, annotations: labels.FromMap(text.Annotations), ruler: r, tracker: tracker}
}

// expand returns an alert for each series of the rule's result, with some labels added.
func (a *alerting) expand(ctx context.Context, at time.Time, ask rules.QueryFunc, added labels.Labels, limit int) ([]*rules.Alert, error) {
	settings := a.ruler.settings
	expander := rules.NewAlertingRule(a.tracker.Name(), a.tracker.Query(), 0, 0, added, a.annotations,
		settings.ExternalLabels, settings.ExternalURL.String(), false, a.ruler.env.Log)
	_, err := expander.Eval(ctx, 0, at, ask, &settings.ExternalURL, limit)
	return expander.ActiveAlerts(), err
}

// withoutRuleLabel gives alerts on series of stateMetric the labels that they have in Prometheus, and merges those that are then alike.
// Their own state has another value of ruleLabel, so they could not be restored with it.
func withoutRuleLabel(alerts []*rules.Alert) []*rules.Alert {
	for _, alert := range alerts {
		alert.Labels = labels.NewBuilder(alert.Labels).Del(ruleLabel).Labels()
	}
	return slices.Collect(maps.Values(byLabels(alerts)))
}

// track takes the alerts whose condition holds at a time, and returns the samples that describe the rule's state.
func (a *alerting) track(ctx context.Context, at time.Time, found []*rules.Alert) (promql.Vector, error) {
	return a.feed(ctx, at, found, func(tracked, given *rules.Alert) { tracked.Annotations = given.Annotations })
}

// discount keeps some time from counting towards the `for` of pending alerts.
func (a *alerting) discount(unwatched time.Duration) {
	a.tracker.ForEachActiveAlert(func(alert *rules.Alert) {
		if alert.State == rules.StatePending {
			alert.ActiveAt = alert.ActiveAt.Add(unwatched)
		}
	})
}

// seed makes the tracker's alerts those that were active at some time.
func (a *alerting) seed(ctx context.Context, at time.Time, active []*rules.Alert) error {
	_, err := a.feed(ctx, at, active, func(tracked, given *rules.Alert) { *tracked = *given })
	return err
}

// feed evaluates the tracker on some alerts, and then calls update with its own record of each.
func (a *alerting) feed(ctx context.Context, at time.Time, alerts []*rules.Alert, update func(tracked, given *rules.Alert)) (promql.Vector, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	samples, err := a.tracker.Eval(ctx, 0, at, answering(alerts), nil, 0)
	if err != nil {
		return nil, err
	}
	a.tracked = at
	given := byLabels(alerts)
	a.tracker.ForEachActiveAlert(func(tracked *rules.Alert) {
		alert := given[tracked.Labels.Hash()]
		if alert != nil {
			update(tracked, alert)
		}
	})
	return samples, nil
}

// answering returns a query function whose result is always the labels and values of some alerts.
func answering(alerts []*rules.Alert) rules.QueryFunc {
	vector := make(promql.Vector, len(alerts))
	for i, alert := range alerts {
		vector[i] = promql.Sample{Metric: alert.Labels, F: alert.Value}
	}
	return func(context.Context, string, time.Time) (promql.Vector, error) { return vector, nil }
}

// byLabels indexes alerts as Prometheus does.
func byLabels(alerts []*rules.Alert) map[uint64]*rules.Alert {
	index := make(map[uint64]*rules.Alert, len(alerts))
	for _, alert := range alerts {
		index[alert.Labels.Hash()] = alert
	}
	return index
}

func (a *alerting) firing() []*rules.Alert {
	return slices.DeleteFunc(a.tracker.ActiveAlerts(), func(alert *rules.Alert) bool { return alert.State != rules.StateFiring })
}

// sendNew sends the alerts that have begun to fire.
func (a *alerting) sendNew(ctx context.Context) {
	a.send(ctx, validFor, func(alert *rules.Alert) bool { return alert.State == rules.StateFiring && alert.LastSentAt.IsZero() })
}

// sendResolved sends the alerts that are resolved. As in Prometheus, they are repeated for a while.
// Only an evaluation does that, since the alert may be firing again on another engine if this one is cut off.
func (a *alerting) sendResolved(ctx context.Context) {
	now := a.ruler.env.Now()
	a.send(ctx, validFor, func(alert *rules.Alert) bool {
		due := alert.ResolvedAt.Equal(a.tracked) || now.Sub(alert.LastSentAt) >= resendEvery
		return alert.State == rules.StateInactive && due
	})
}

// sendFiring keeps Alertmanager from resolving the firing alerts for some time.
func (a *alerting) sendFiring(ctx context.Context, valid time.Duration) {
	a.send(ctx, valid, func(alert *rules.Alert) bool { return alert.State == rules.StateFiring })
}

// resolveAll ends the alerts of a rule that was removed.
func (a *alerting) resolveAll(ctx context.Context) {
	now := a.ruler.env.Now()
	a.tracker.ForEachActiveAlert(func(alert *rules.Alert) {
		if alert.State == rules.StateFiring {
			alert.State, alert.ResolvedAt = rules.StateInactive, now
		}
	})
	a.send(ctx, 0, func(alert *rules.Alert) bool { return alert.ResolvedAt.Equal(now) })
}

func (a *alerting) send(ctx context.Context, valid time.Duration, wanted func(*rules.Alert) bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := a.ruler.env.Now()
	var alerts []*rules.Alert
	a.tracker.ForEachActiveAlert(func(alert *rules.Alert) {
		if wanted(alert) {
			alert.LastSentAt, alert.ValidUntil = now, now.Add(valid)
			alerts = append(alerts, new(*alert))
		}
	})
	rules.SendAlerts(sender{a.ruler}, a.ruler.settings.ExternalURL.String())(ctx, a.tracker.Query().String(), alerts...)
}
