package ruler

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/rules"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// statusMethod asks an engine for its groups, by key.
var statusMethod = wire.Method[wire.Empty, map[string]GroupStatus]{Name: "engine/rules"}

// GroupStatus is a group as Prometheus's API shows it, with its owner and engine. Times are RFC 3339, and durations are seconds.
type GroupStatus struct {
	Name  string `json:"name"`
	File  string `json:"file"`
	Owner string `json:"owner"`
	// Engine is empty if no engine that answers runs the group.
	Engine         string       `json:"engine"`
	Rules          []RuleStatus `json:"rules"`
	Interval       float64      `json:"interval"`
	Limit          int          `json:"limit"`
	EvaluationTime float64      `json:"evaluationTime"`
	LastEvaluation string       `json:"lastEvaluation"`
}

// RuleStatus is a rule of a GroupStatus.
type RuleStatus struct {
	Type           string            `json:"type"`
	Name           string            `json:"name"`
	Query          string            `json:"query"`
	Labels         map[string]string `json:"labels"`
	Health         rules.RuleHealth  `json:"health"`
	LastError      string            `json:"lastError,omitempty"`
	EvaluationTime float64           `json:"evaluationTime"`
	LastEvaluation string            `json:"lastEvaluation"`
	// AlertingStatus is nil for a recording rule.
	*AlertingStatus
}

// AlertingStatus is what only an alerting rule has.
type AlertingStatus struct {
	State         string            `json:"state"`
	Duration      float64           `json:"duration"`
	KeepFiringFor float64           `json:"keepFiringFor"`
	Annotations   map[string]string `json:"annotations"`
	Alerts        []AlertStatus     `json:"alerts"`
}

// AlertStatus is a pending or firing alert.
type AlertStatus struct {
	Labels          map[string]string `json:"labels"`
	Annotations     map[string]string `json:"annotations"`
	State           string            `json:"state"`
	ActiveAt        string            `json:"activeAt"`
	KeepFiringSince string            `json:"keepFiringSince,omitempty"`
	Value           string            `json:"value"`
}

// Notifier returns what sends this engine's alerts.
func (r *Ruler) Notifier() Notifier { return r.notifier }

// Groups returns every installed group, as the engine that runs it sees it.
func (r *Ruler) Groups(ctx context.Context) []GroupStatus {
	ctx, cancel := context.WithTimeout(ctx, goneAfter)
	defer cancel()
	peers := slices.DeleteFunc(r.env.Peers(), r.isGone)
	replies := make([]map[string]GroupStatus, len(peers))
	var calls sync.WaitGroup
	for i, peer := range peers {
		// The groups of an engine that does not answer are listed without one.
		calls.Go(func() { replies[i], _ = statusMethod.Call(ctx, r.env.Transport, peer, wire.Empty{}) })
	}
	known, _ := r.tellStatus(ctx, wire.Empty{})
	calls.Wait()
	for _, reply := range replies {
		maps.Copy(known, reply)
	}
	groups := []GroupStatus{}
	for _, d := range r.definitions() {
		status, runs := known[d.key]
		if !runs {
			status = d.status(r.newRules(d))
		}
		groups = append(groups, status)
	}
	return groups
}

func (r *Ruler) isGone(peer wire.Peer) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.heard[peer.ID].at) >= goneAfter
}

// tellStatus leaves out a group whose alerts the engine has yet to read.
func (r *Ruler) tellStatus(context.Context, wire.Empty) (map[string]GroupStatus, error) {
	r.mu.Lock()
	running := maps.Clone(r.running)
	r.mu.Unlock()
	groups := map[string]GroupStatus{}
	for key, g := range running {
		begun := slices.ContainsFunc(g.rules, func(r *rule) bool { return r.Health() != rules.HealthUnknown })
		if begun || len(g.rules) == 0 {
			status := g.status(g.rules)
			status.Engine = r.env.ID
			groups[key] = status
		}
	}
	return groups, nil
}

func (d *definition) status(all []*rule) GroupStatus {
	status := GroupStatus{Name: d.Name, File: d.installed.File, Owner: d.owner, Interval: d.interval.Seconds(), Limit: d.Limit, Rules: []RuleStatus{}}
	status.LastEvaluation = formatTime(time.Time{})
	for _, r := range all {
		status.Rules = append(status.Rules, r.status())
		status.EvaluationTime += r.GetEvaluationDuration().Seconds()
		status.LastEvaluation = status.Rules[0].LastEvaluation
	}
	return status
}

func (r *rule) status() RuleStatus {
	status := RuleStatus{
		Type: "recording", Name: r.Name(), Query: r.Query().String(), Labels: r.Labels().Map(), Health: r.Health(),
		EvaluationTime: r.GetEvaluationDuration().Seconds(), LastEvaluation: formatTime(r.GetEvaluationTimestamp()),
	}
	err := r.LastError()
	if err != nil {
		status.LastError = err.Error()
	}
	if r.alerting != nil {
		status.Type = "alerting"
		status.Labels = r.alerting.labels.Map()
		status.AlertingStatus = r.alerting.status()
	}
	return status
}

func (a *alerting) status() *AlertingStatus {
	a.mu.Lock()
	defer a.mu.Unlock()
	status := &AlertingStatus{
		State: a.tracker.State().String(), Duration: a.tracker.HoldDuration().Seconds(), KeepFiringFor: a.tracker.KeepFiringFor().Seconds(),
		Annotations: a.annotations.Map(), Alerts: []AlertStatus{},
	}
	active := a.tracker.ActiveAlerts()
	slices.SortFunc(active, func(a, b *rules.Alert) int { return labels.Compare(a.Labels, b.Labels) })
	for _, alert := range active {
		shown := AlertStatus{
			Labels: alert.Labels.Map(), Annotations: alert.Annotations.Map(), State: alert.State.String(),
			ActiveAt: formatTime(alert.ActiveAt), Value: strconv.FormatFloat(alert.Value, 'e', -1, 64),
		}
		if !alert.KeepFiringSince.IsZero() {
			shown.KeepFiringSince = formatTime(alert.KeepFiringSince)
		}
		status.Alerts = append(status.Alerts, shown)
	}
	return status
}

func formatTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }
