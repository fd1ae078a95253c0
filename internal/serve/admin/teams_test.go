package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

func TestATeamActsOnlyAsItsOwnOwner(t *testing.T) {
	type seen struct {
		owner, token string
		byTeam       bool
	}
	reached := make(chan seen, 1)
	peers := wire.HTTPServer{Mux: http.NewServeMux()}
	controlapi.Ping.Handle(peers, func(context.Context, wire.Empty) (wire.Empty, error) { return wire.Empty{}, nil })
	for _, method := range []wire.Method[PlanRequest, Planned]{CheckMethod, InstallMethod} {
		method.Handle(peers, func(_ context.Context, r PlanRequest) (Planned, error) {
			reached <- seen{r.Owner, r.Token, r.ByTeam}
			return Planned{}, nil
		})
	}
	RollbackMethod.Handle(peers, func(_ context.Context, r RollbackRequest) (Planned, error) {
		reached <- seen{r.Owner, r.Token, r.ByTeam}
		return Planned{}, nil
	})
	AbortMethod.Handle(peers, func(_ context.Context, r AbortRequest) (Aborted, error) {
		reached <- seen{r.Owner, r.Token, r.ByTeam}
		return Aborted{}, nil
	})
	controller := httptest.NewServer(peers.Mux)
	defer controller.Close()
	mux := http.NewServeMux()
	Register(mux, &controlapi.Client{Transport: wire.HTTPTransport{Client: controller.Client()}, URLs: []string{controller.URL}})
	post := func(caller wire.Identity, route, fields string) int {
		r := httptest.NewRequestWithContext(wire.WithCaller(t.Context(), caller), http.MethodPost, Prefix+route, strings.NewReader("{"+fields+"}"))
		r.Header.Set("Content-Type", jsonType)
		w := httptest.NewRecorder()
		mux.ServeHTTP(w, r)
		return w.Code
	}

	red, admin := wire.Identity{Role: wire.Team, ID: "red"}, wire.Identity{Role: wire.Admin, ID: "admin"}
	for route, fields := range map[string]string{"plan/check": `"queries": [], `, "plan/install": `"queries": [], `, "plan/rollback": "", "plan/abort": ""} {
		fields += `"token": "1"`
		for _, own := range []string{"", `, "owner": "red"`} {
			require.Equal(t, http.StatusOK, post(red, route, fields+own), route)
			require.Equal(t, seen{"red", "red\n1", true}, <-reached, route)
		}
		for _, other := range []string{"blue", "default", "Red", "red "} {
			require.Equal(t, http.StatusForbidden, post(red, route, fields+`, "owner": "`+other+`"`), route)
		}
		require.Equal(t, http.StatusBadRequest, post(red, route, fields+`, "by_team": false`), route)
		require.Empty(t, reached, route)
		require.Equal(t, http.StatusOK, post(admin, route, fields+`, "owner": "blue"`), route)
		require.Equal(t, seen{"blue", "1", false}, <-reached, route)
	}
	require.Equal(t, http.StatusForbidden, post(red, "plan/shares", `"owner": "red", "share": 1`))
	require.Equal(t, http.StatusForbidden, post(red, "nodes/drain", `"node": "engine-0"`))
}
