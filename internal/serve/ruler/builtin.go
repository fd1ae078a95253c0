package ruler

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/rules"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const storeDownAlert, dataMissingAlert, rulesFailingAlert = "TerraceRawStoreDown", "TerraceDataMissing", "TerraceRulesFailing"

// builtIn is the group that says why other alerts are blind. The engine supplies its results, so it needs no store,
// and its expressions are never evaluated.
func builtIn() *definition {
	alert := func(name string, wait time.Duration, severity string) rulefmt.Rule {
		return rulefmt.Rule{Alert: name, Expr: "vector(1)", For: model.Duration(wait), Labels: map[string]string{"severity": severity}}
	}
	group := rulefmt.RuleGroup{Name: "terrace", Rules: []rulefmt.Rule{
		alert(storeDownAlert, 45*time.Second, "critical"),
		alert(dataMissingAlert, 45*time.Second, "critical"),
		alert(rulesFailingAlert, 5*time.Minute, "warning"),
	}}
	return &definition{RuleGroup: group, installed: plan.RuleGroup{File: builtInKey}, key: builtInKey, interval: 5 * time.Second}
}

const builtInKey = "built-in"

// finding is an alert of the built-in group.
type finding struct{ alert, region, summary string }

// findings names only the cause: while the store is down, every host is behind and every rule fails.
func findings(v view, o *outages) (found []finding) {
	if v.storeErr != nil {
		return []finding{{alert: storeDownAlert, summary: fmt.Sprintf("No rule is evaluated, and firing alerts are held: %v", v.storeErr)}}
	}
	if o.waiting {
		return nil
	}
	for _, s := range o.open {
		summary := fmt.Sprintf("%d of %d hosts have stopped sending, or are far behind. Their alerts are held as they were. See terrace status.", s.Missing(), s.Of)
		found = append(found, finding{dataMissingAlert, s.Region, summary})
	}
	if v.failing > 0 {
		found = append(found, finding{alert: rulesFailingAlert, summary: fmt.Sprintf("Rules that fail: %d. See /api/v1/rules. One is %s", v.failing, v.failure)})
	}
	return found
}

// report evaluates the built-in group. While rules wait for the store, nothing is known of other troubles, so their alerts stay.
func (g *group) report(ctx context.Context, at time.Time, found []finding, waiting bool) {
	for _, r := range g.rules {
		var alerts []*rules.Alert
		if waiting && r.Name() != storeDownAlert {
			alerts = r.alerting.firing()
		}
		for _, f := range found {
			if f.alert == r.Name() {
				own := labels.NewBuilder(r.alerting.labels).Set(labels.AlertName, f.alert).Set("region", f.region).Labels()
				alerts = append(alerts, &rules.Alert{Labels: own, Annotations: labels.FromStrings("summary", f.summary), Value: 1})
			}
		}
		_, err := r.alerting.track(ctx, at, alerts)
		r.alerting.sendResolved(ctx)
		r.alerting.sendNew(ctx)
		r.SetEvaluationTimestamp(at)
		g.ruler.setOutcome(r, err)
	}
}

// failures returns the fields of a health. The caller holds the lock.
func (r *Ruler) failures() (count int, example string) {
	for _, g := range r.running {
		for _, rule := range g.rules {
			err := rule.LastError()
			if err == nil {
				continue
			}
			count++
			if example == "" {
				example = fmt.Sprintf("%.200q of %.200q: %.1000v", rule.Name(), g.owner, err)
			}
		}
	}
	return count, example
}
