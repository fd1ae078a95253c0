package main

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/serve/ruler"
)

// install makes a request, and says what it means for its owner's alerts.
func install(ctx context.Context, client admin.Client, request admin.PlanRequest) (admin.Planned, error) {
	planned, err := client.Install(ctx, request)
	if err != nil || !planned.Fits {
		return planned, err
	}
	if len(request.Groups) > 0 || request.StopRules {
		progress("The engines now evaluate %s of rules for this owner.", english.Plural(len(request.Groups), "group", ""))
	}
	if len(request.Groups) > 0 && lacksAlertmanager(ctx, client) {
		progress("note: this engine has no Alertmanager, so its alerts page nobody. Start the engines with --alertmanager.")
	}
	noteSlowedAlerts(ctx, client, request.Groups)
	return planned, nil
}

// noteSlowedAlerts says nothing if the engine does not give its settings, as one of an earlier release does not.
func noteSlowedAlerts(ctx context.Context, client admin.Client, groups []plan.RuleGroup) {
	if len(groups) == 0 {
		return
	}
	settings, err := client.Alerting(ctx)
	if err != nil {
		return
	}
	patience := time.Duration(settings.Patience) * time.Millisecond
	slowed := ruler.SlowedAlerts(groups, patience, settings.SourceLabels)
	if len(slowed) > 0 {
		progress("note: these alerts read many hosts, or fire when samples stop, so they page later than in Prometheus while a sample is overdue: %s. "+
			"Each waits for its patience at most, which is %s unless it sets another. Give one the annotation `%s: 0s` to have it page at once.",
			strings.Join(slowed, ", "), model.Duration(patience), rulegroup.PatienceAnnotation)
	}
}

// lacksAlertmanager is false if the engine does not say.
func lacksAlertmanager(ctx context.Context, client admin.Client) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimRight(client.URL, "/")+"/api/v1/alertmanagers", nil)
	if err != nil {
		return false
	}
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var reply struct {
		Data struct{ ActiveAlertmanagers []any }
	}
	err = json.NewDecoder(response.Body).Decode(&reply)
	return err == nil && response.StatusCode == http.StatusOK && len(reply.Data.ActiveAlertmanagers) == 0
}
