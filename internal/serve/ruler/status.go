package ruler

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/rules"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// listTimeout is long enough to find that an engine is gone.
const listTimeout = 3 * goneAfter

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

// Groups returns every installed group, as the engine that runs it sees it. It fails if it cannot learn that from an
// engine that is up. The caller's hold is charged for the alerts.
func (r *Ruler) Groups(ctx context.Context) ([]GroupStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	err := r.listing.Enter(ctx)
	if err != nil {
		return nil, fmt.Errorf("too many requests are listing rules: %w", err)
	}
	defer r.listing.Leave()
	peers := r.env.Peers()
	replies, errs := make([]map[string]GroupStatus, len(peers)), make([]error, len(peers))
	var calls sync.WaitGroup
	for i, peer := range peers {
		calls.Go(func() { replies[i], errs[i] = r.askStatus(ctx, peer) })
	}
	known, err := r.tellStatus(ctx, wire.Empty{})
	calls.Wait()
	err = cmp.Or(err, cmp.Or(errs...))
	if err != nil {
		return nil, err
	}
	var bytes int64
	for _, reply := range replies {
		for key, status := range reply {
			known[key] = status.join(known[key])
			bytes += status.bytes()
		}
	}
	groups := []GroupStatus{}
	for _, d := range r.definitions() {
		status := known[d.key]
		if status.Engine == "" {
			status = r.mirroredStatus(d).withHealthOf(status)
			bytes += status.bytes()
		}
		groups = append(groups, status)
	}
	return groups, memory.HoldOf(ctx).Add(bytes)
}

// join takes two reports of one group. The alerts are those of an engine that runs it.
func (g GroupStatus) join(other GroupStatus) GroupStatus {
	if g.Engine == "" && other.Rules != nil {
		return other.withHealthOf(g)
	}
	return g.withHealthOf(other)
}

// withHealthOf gives the rules that have not been evaluated since the group moved the outcomes that another engine had.
func (g GroupStatus) withHealthOf(other GroupStatus) GroupStatus {
	isSame := func(a, b RuleStatus) bool { return a.Type == b.Type && a.Name == b.Name && a.Query == b.Query }
	if !slices.EqualFunc(g.Rules, other.Rules, isSame) {
		return g
	}
	for i, last := range other.Rules {
		rule := &g.Rules[i]
		if rule.Health != rules.HealthUnknown || last.Health == rules.HealthUnknown {
			continue
		}
		g.EvaluationTime += last.EvaluationTime - rule.EvaluationTime
		rule.Health, rule.LastError, rule.EvaluationTime, rule.LastEvaluation = last.Health, last.LastError, last.EvaluationTime, last.LastEvaluation
		g.LastEvaluation = g.Rules[0].LastEvaluation
		if rule.AlertingStatus != nil && len(rule.Alerts) == 0 {
			rule.State = rules.StateInactive.String()
		}
	}
	return g
}

// remember keeps the outcomes of a group's rules on show until the next engine should have its own.
func (r *Ruler) remember(g *group) {
	outcomes := &group{definition: g.definition}
	for _, own := range g.rules { // An evaluation that has begun may yet set them. The alerts are let go.
		outcomes.rules = append(outcomes.rules, &rule{Rule: own.Rule, spec: own.spec})
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.released[g.key] = outcomes
	key := g.key
	time.AfterFunc(g.interval+listTimeout, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.released[key] == outcomes {
			delete(r.released, key)
		}
	})
}

// askStatus tries until the engine answers, or is gone.
func (r *Ruler) askStatus(ctx context.Context, peer wire.Peer) (map[string]GroupStatus, error) {
	for !r.isGone(peer) {
		attempt, cancel := context.WithTimeout(ctx, goneAfter)
		reply, err := statusMethod.Call(attempt, r.env.Transport, peer, wire.Empty{})
		cancel()
		if err == nil {
			return reply, nil
		}
		if !await.Sleep(ctx, tick/2) {
			return nil, fmt.Errorf("engine %s runs some of the rules, and did not list them: %w", peer.ID, err)
		}
	}
	return map[string]GroupStatus{}, nil
}

// mirroredStatus describes a group that is between two engines, with the alerts that the last one was sending.
func (r *Ruler) mirroredStatus(d *definition) GroupStatus {
	all := r.newRules(d)
	for _, a := range alertingOf(all) {
		for key, sent := range r.mirror.of(a.id) {
			if sent.ended.IsZero() {
				a.alerts[key] = &alert{Alert: sent.Alert}
			}
		}
	}
	return d.status(all)
}

// listedBytes is what an alert with so much text takes as an AlertStatus, and then in an encoded reply.
func listedBytes(text uint64) int64 { return 1000 + 3*int64(text) }

func (g GroupStatus) bytes() (total int64) {
	size := func(set map[string]string) (text uint64) {
		for name, value := range set {
			text += uint64(len(name) + len(value))
		}
		return text
	}
	for _, rule := range g.Rules {
		if rule.AlertingStatus != nil {
			for _, alert := range rule.Alerts {
				total += listedBytes(size(alert.Labels) + size(alert.Annotations))
			}
		}
	}
	return total
}

func (r *Ruler) isGone(peer wire.Peer) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.heard[peer.ID].at) >= goneAfter
}

// tellStatus leaves out a group whose alerts the engine has yet to read. One that it has released has no engine and no alerts.
func (r *Ruler) tellStatus(ctx context.Context, _ wire.Empty) (map[string]GroupStatus, error) {
	r.mu.Lock()
	running, released := maps.Clone(r.running), maps.Clone(r.released)
	r.mu.Unlock()
	groups := map[string]GroupStatus{}
	for key, g := range released {
		groups[key] = g.status(g.rules)
	}
	for key, g := range running {
		var bytes int64
		for _, a := range alertingOf(g.rules) {
			a.each(func(alert *alert) { bytes += listedBytes(alert.Labels.ByteSize() + alert.Annotations.ByteSize()) })
		}
		err := memory.HoldOf(ctx).Add(bytes)
		if err != nil {
			return nil, err
		}
		begun := slices.ContainsFunc(g.rules, func(r *rule) bool { return r.Health() != rules.HealthUnknown })
		if begun || g.restored.Load() {
			status := g.status(g.rules)
			status.Engine = r.env.ID
			groups[key] = status.withHealthOf(groups[key])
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
	if r.spec.Alert != "" {
		status.Type = "alerting"
	}
	if r.alerting != nil {
		status.AlertingStatus = r.alerting.status()
	}
	return status
}

func (a *alerting) status() *AlertingStatus {
	status := &AlertingStatus{
		Duration: a.text.HoldDuration().Seconds(), KeepFiringFor: a.text.KeepFiringFor().Seconds(), Annotations: a.text.Annotations().Map(), Alerts: []AlertStatus{},
	}
	state := a.text.State() // That is unknown or inactive.
	var active []*rules.Alert
	a.each(func(alert *alert) {
		active = append(active, new(alert.Alert))
		state = max(state, alert.State)
	})
	status.State = state.String()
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
