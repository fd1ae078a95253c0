package ruler

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"

	"github.com/prometheus/prometheus/notifier"
	"github.com/stretchr/testify/assert"
)

// Send goes through the engine's ledger to the world's Alertmanager. It takes no time, so no other engine's comes between.
func (e *engine) Send(alerts ...*notifier.Alert) {
	e.w.sending.Lock()
	defer e.w.sending.Unlock()
	body, err := json.Marshal(alerts)
	assert.NoError(e.w.t, err)
	request := httptest.NewRequestWithContext(e.w.t.Context(), http.MethodPost, "http://alertmanager/api/v2/alerts", bytes.NewReader(body))
	response, err := e.ledger.post(e.w.t.Context(), &http.Client{Transport: e}, request, &e.isolation)
	if assert.NoError(e.w.t, err) {
		_ = response.Body.Close()
	}
}

// RoundTrip serves Alertmanager's API.
func (e *engine) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, alerts := httptest.NewRecorder(), []*notifier.Alert{}
	if request.Method == http.MethodPost {
		err := json.NewDecoder(request.Body).Decode(&alerts)
		e.take(alerts...)
		return reply.Result(), err
	}
	e.w.mu.Lock()
	defer e.w.mu.Unlock()
	for _, pages := range e.w.pages {
		if last := pages[len(pages)-1]; !last.Resolved() {
			alerts = append(alerts, last)
		}
	}
	bodies := map[string]any{"/api/v2/alerts": alerts, "/api/v2/status": map[string]any{"uptime": e.w.alertmanagerStarted}}
	err := json.NewEncoder(reply).Encode(bodies[request.URL.Path])
	return reply.Result(), err
}
