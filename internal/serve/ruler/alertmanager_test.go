package ruler

import (
	"bytes"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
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

func (e *engine) TakenUntil(alert labels.Labels, starts time.Time) time.Time {
	return e.ledger.takenUntil(alert.Hash(), starts)
}

// RoundTrip serves Alertmanager's API.
func (e *engine) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, alerts := httptest.NewRecorder(), []*notifier.Alert{}
	if request.URL.Path == "/api/v2/silences" {
		return e.serveSilences(request)
	}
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

func (e *engine) serveSilences(request *http.Request) (_ *http.Response, err error) {
	e.w.mu.Lock()
	defer e.w.mu.Unlock()
	reply := httptest.NewRecorder()
	switch {
	case e.w.refusesSilences || e.mute.Load():
		reply.WriteHeader(http.StatusForbidden)
	case request.Method == http.MethodPost:
		s := silence{UpdatedAt: time.Now()}
		err = json.NewDecoder(request.Body).Decode(&s)
		e.w.silences[s.CreatedBy] = s
	default:
		err = json.NewEncoder(reply).Encode(slices.Collect(maps.Values(e.w.silences)))
	}
	return reply.Result(), err
}

// restartAlertmanager has it forget all that it was told.
func (w *world) restartAlertmanager() {
	w.mu.Lock()
	defer w.mu.Unlock()
	clear(w.pages)
	clear(w.silences)
	w.alertmanagerStarted = time.Now()
}
