package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// newEngine serves the routes in front of a scripted controller, and counts the installs that reach it.
func newEngine(t *testing.T) (*httptest.Server, *atomic.Int64) {
	var installs atomic.Int64
	peers := wire.HTTPServer{Mux: http.NewServeMux()}
	controlapi.Ping.Handle(peers, func(context.Context, wire.Empty) (wire.Empty, error) { return wire.Empty{}, nil })
	InstallMethod.Handle(peers, func(_ context.Context, r PlanRequest) (Planned, error) {
		installs.Add(1)
		assert.NotEmpty(t, r.Token)
		return Planned{Fits: r.Queries[0].Error != nil, Text: r.Queries[0].Expr, Report: []byte(`{"fits":true}`)}, nil
	})
	AbortMethod.Handle(peers, func(context.Context, AbortRequest) (Aborted, error) {
		return Aborted{}, wire.Errorf(wire.Invalid, "nothing is staged")
	})
	FleetMethod.Handle(peers, func(_ context.Context, r FleetRequest) (Fleet, error) {
		return Fleet{Regions: []Region{{Region: r.Region, Tally: Tally{Late: r.Offset}}}, Total: r.Limit}, nil
	})
	controller := httptest.NewServer(peers.Mux)
	t.Cleanup(controller.Close)
	mux := http.NewServeMux()
	Register(mux, &controlapi.Client{Transport: wire.HTTPTransport{Client: controller.Client()}, URLs: []string{controller.URL}})
	engine := httptest.NewServer(mux)
	t.Cleanup(engine.Close)
	return engine, &installs
}

func TestCallsReachTheController(t *testing.T) {
	engine, _ := newEngine(t)
	client := Client{URL: engine.URL + "/"}
	planned, err := client.Install(t.Context(), PlanRequest{Queries: []plan.Query{{Expr: `up{a="<b>"}`, Error: new(0.0)}}})
	require.NoError(t, err)
	require.Equal(t, Planned{Fits: true, Text: `up{a="<b>"}`, Report: []byte(`{"fits":true}`)}, planned)

	fleet, err := client.Fleet(t.Context(), FleetRequest{Region: "a&b", Offset: 2, Limit: 3})
	require.NoError(t, err)
	require.Equal(t, Fleet{Regions: []Region{{Region: "a&b", Tally: Tally{Late: 2}}}, Total: 3}, fleet)

	_, err = client.Abort(t.Context(), AbortRequest{})
	require.Equal(t, wire.Errorf(wire.Invalid, "nothing is staged"), err)
	_, err = client.Status(t.Context())
	require.True(t, wire.Is(err, wire.Unavailable))
	_, err = Client{URL: engine.URL + "/elsewhere"}.Status(t.Context())
	require.ErrorContains(t, err, "give the address of an engine")
}

func TestBadInstallsStopAtTheEngine(t *testing.T) {
	engine, installs := newEngine(t)
	const good = `{"queries": [{"name": "a", "expr": "up"}]}`
	for name, test := range map[string]struct {
		body, header, value string
		status              int
	}{
		"a form":          {good, "Content-Type", "text/plain", http.StatusUnsupportedMediaType},
		"another origin":  {good, "Origin", "https://elsewhere.example", http.StatusForbidden},
		"another site":    {good, "Sec-Fetch-Site", "cross-site", http.StatusForbidden},
		"a misspelt key":  {body: `{"querys": []}`, status: http.StatusBadRequest},
		"no body":         {status: http.StatusBadRequest},
		"no queries":      {body: `{}`, status: http.StatusBadRequest},
		"too much to say": {body: `{"token": "` + strings.Repeat("x", maxBody), status: http.StatusRequestEntityTooLarge},
	} {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, Prefix+"plan/install", strings.NewReader(test.body))
		r.Header.Set("Content-Type", "application/json; charset=utf-8")
		r.Header.Set(test.header, test.value)
		w := httptest.NewRecorder()
		engine.Config.Handler.ServeHTTP(w, r)
		assert.Equal(t, test.status, w.Code, name)
		assert.Contains(t, w.Body.String(), `"message"`, name)
	}
	require.Zero(t, installs.Load())
}

// problemsWith returns those of a status from one controller, whose ping is scripted.
func problemsWith(t *testing.T, ping func(ctx context.Context, statusServed bool) error) []Problem {
	var served atomic.Bool
	peers, pinged := wire.HTTPServer{Mux: http.NewServeMux()}, make(chan struct{}, 2)
	controlapi.Ping.Handle(peers, func(ctx context.Context, _ wire.Empty) (wire.Empty, error) {
		defer func() { pinged <- struct{}{} }()
		return wire.Empty{}, ping(ctx, served.Load())
	})
	StatusMethod.Handle(peers, func(context.Context, wire.Empty) (Status, error) {
		<-pinged
		served.Store(true)
		return Status{}, nil
	})
	controller := httptest.NewServer(peers.Mux)
	defer controller.Close()
	status, err := statusOf(t.Context(), &controlapi.Client{Transport: wire.HTTPTransport{Client: controller.Client()}, URLs: []string{controller.URL}})
	require.NoError(t, err)
	return status.Problems
}

func TestAControllerThatHasJustServedIsNotSaidToBeDown(t *testing.T) {
	require.Empty(t, problemsWith(t, func(_ context.Context, statusServed bool) error {
		if statusServed {
			return nil
		}
		return wire.Errorf(wire.Unavailable, "it is paused")
	}))

	problems := problemsWith(t, func(context.Context, bool) error { return wire.Errorf(wire.NotReady, "its catalog is old") })
	require.Len(t, problems, 1)
	require.Contains(t, problems[0].Message, "is up, but")
	require.NotContains(t, problems[0].Remedy, "Start it")
}
