package main

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/pellucid-freight/terrace/internal/serve/admin"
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
	return planned, nil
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
