package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

func TestWaitShowsTheProgressOfARollout(t *testing.T) {
	status := admin.Status{Active: 1, Staged: 2, Generations: []admin.Generation{
		{Generation: plan.Generation{Number: 1}, Summaries: 1, ReadySummaries: 1},
		{Generation: plan.Generation{Number: 2}, Summaries: 4, ReadySummaries: 1, Progress: 0.999, Readiness: []admin.Readiness{{Tier: plan.Agent, Ready: 2, Total: 3, Late: 1}}},
	}}
	engine := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(status)
	}))
	defer engine.Close()
	require.Equal(t, "generation 2 has 1/4 summaries (99% of history), 2/3 agents (1 late)", whatIsLacking(t.Context(), admin.Client{URL: engine.URL}))
}
