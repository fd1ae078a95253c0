package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

func TestAWaitShowsTheProgressOfWhatItWaitsFor(t *testing.T) {
	status := admin.Status{
		Generations: []admin.Generation{
			{Generation: plan.Generation{Number: 1, State: plan.Active}, Summaries: 2, ReadySummaries: 2, Progress: 1},
			{Generation: plan.Generation{Number: 2, State: plan.Staged, Track: plan.Auto}, Summaries: 1},
			{
				Generation: plan.Generation{Number: 3, State: plan.Staged, Track: plan.Small}, Summaries: 4, ReadySummaries: 1, Progress: 0.4,
				Readiness: []admin.Readiness{{Tier: plan.Agent, Ready: 5, Total: 9}},
			},
		},
		Problems: []admin.Problem{{Message: "1 of 2 aggregators are down"}},
	}
	engine := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		assert.NoError(t, json.NewEncoder(w).Encode(status))
	}))
	defer engine.Close()
	require.Equal(t, "generation 3 has 1/4 summaries (40% of history), 5/9 agents; 1 of 2 aggregators are down",
		describeRollouts(t.Context(), admin.Client{URL: engine.URL, HTTP: engine.Client()}))
}
