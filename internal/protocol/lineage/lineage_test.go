package lineage

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

var transportOfTests = wire.HTTPTransport{Client: http.DefaultClient}

func tracker(t *testing.T, mark string, controllers ...string) *Tracker {
	m, err := Parse(mark)
	require.NoError(t, err)
	return NewTracker(Record{Mark: m}, statefile.File[Record](filepath.Join(t.TempDir(), "lineage")), transportOfTests, controllers, slog.New(slog.DiscardHandler))
}

func listen(t *testing.T, register func(wire.Server)) string {
	mux := http.NewServeMux()
	register(wire.HTTPServer{Mux: mux})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func TestNodesWorkTogetherOnlyOnOneHistory(t *testing.T) {
	method := wire.Method[wire.Empty, wire.Empty]{Name: "aggregator/test"}
	for name, c := range map[string]struct{ caller, callee, both string }{
		"the same":             {"/X/a:5", "/X/a:5", "/X/a:5"},
		"a caller ahead":       {"/X/a:6", "/X/a:5", "/X/a:6"},
		"a callee ahead":       {"/X/a:5", "/X/a:6", "/X/a:6"},
		"after a restart":      {"/X/b:7/a:6", "/X/a:5", "/X/b:7/a:6"},
		"just upgraded":        {"/X", "/X/b:7/a:6", "/X/b:7/a:6"},
		"another cluster":      {"/X/a:5", "/Y/a:5", ""},
		"one with no life yet": {"/X/a:5", "/Y", ""},
		"a restored caller":    {"/X/b:9/a:4", "/X/a:5", ""},
		"a restored callee":    {"/X/a:5", "/X/b:9/a:4", ""},
		"restored twice":       {"/X/c:9/a:4", "/X/b:4/a:4", ""},
	} {
		t.Run(name, func(t *testing.T) {
			caller, callee, served := tracker(t, c.caller), tracker(t, c.callee), make(chan bool, 1)
			url := listen(t, func(s wire.Server) {
				method.Handle(callee.Server(s), func(context.Context, wire.Empty) (wire.Empty, error) {
					served <- true
					return wire.Empty{}, nil
				})
			})
			_, err := method.Call(t.Context(), caller.Transport(transportOfTests), wire.Peer{URL: url}, wire.Empty{})
			if c.both == "" {
				require.True(t, wire.Is(err, wire.Unavailable), err)
				require.Empty(t, served)
				require.Equal(t, c.callee, callee.current().String(), "only a controller decides")
				return
			}
			require.NoError(t, err)
			require.Equal(t, c.both, caller.current().String())
			require.Equal(t, c.both, callee.current().String())
		})
	}
}

func TestACopyOfTheClusterDoesNotMoveItsNodesOn(t *testing.T) {
	method := wire.Method[wire.Empty, wire.Empty]{Name: "agent/test"}
	const mine, moved = "/X/a-here:5", "/X/b-there:5/a-here:5"
	for name, c := range map[string]struct{ caller, controller, after string }{
		"a drill":              {moved, mine, mine},
		"a move":               {moved, moved, moved},
		"no controller":        {moved, "", mine},
		"a restart, unasked":   {"/X/b-here:5/a-here:5", mine, "/X/b-here:5/a-here:5"},
		"a drill, and changes": {moved, "/X/a-here:6", "/X/a-here:6"},
	} {
		t.Run(name, func(t *testing.T) {
			agent := tracker(t, mine, listen(t, func(s wire.Server) {
				controlapi.Store.Handle(s, func(ctx context.Context, _ wire.Empty) (string, error) {
					if wire.Shown(ctx).Callee = c.controller; c.controller == "" {
						return "", wire.Errorf(wire.Unavailable, "down")
					}
					return "X", nil
				})
			}))
			url := listen(t, func(s wire.Server) {
				method.Handle(agent.Server(s), func(context.Context, wire.Empty) (wire.Empty, error) { return wire.Empty{}, nil })
			})
			for range 2 {
				_, err := method.Call(t.Context(), tracker(t, c.caller).Transport(transportOfTests), wire.Peer{URL: url}, wire.Empty{})
				require.Equal(t, c.after == c.caller, err == nil, err)
				require.Equal(t, c.after, agent.current().String())
			}
		})
	}
}

func TestACopyOfTheClusterMovesNoNodeOnWhoseControllersAreDown(t *testing.T) {
	copied, err := Parse("/X/b-there:5/a-here:5")
	require.NoError(t, err)
	require.Error(t, tracker(t, "/X/a-here:5", listen(t, func(wire.Server) {})).vet(t.Context(), copied))
}

func TestALostMarkerOfClaimsNeedsTheController(t *testing.T) {
	now := plan.Position(time.Now().UnixMilli())
	has := func(kept bool) func(context.Context, plan.Position) (bool, error) {
		return func(context.Context, plan.Position) (bool, error) { return kept, nil }
	}
	controller := func(mark string, refusal error) string {
		return listen(t, func(s wire.Server) {
			controlapi.Marker.Handle(s, func(ctx context.Context, _ wire.Empty) (plan.Position, error) {
				wire.Shown(ctx).Callee = mark
				return now + 1, refusal
			})
		})
	}
	agent := func(controllers ...string) *Tracker {
		k := tracker(t, "/X/a:5", controllers...)
		require.NoError(t, k.Claimed(now))
		return k
	}
	require.NoError(t, agent().Vouch(t.Context(), has(true)))
	require.ErrorContains(t, agent().Vouch(t.Context(), has(false)), "no controller has confirmed")

	confirmed := agent(controller("/X/b:5/a:5", nil))
	require.NoError(t, confirmed.Vouch(t.Context(), has(false)))
	require.Equal(t, now+1, confirmed.current().Witness)

	refused := agent(controller("/X/b:9/a:4", wire.Errorf(wire.Diverged, "lost")))
	require.Error(t, refused.Vouch(t.Context(), has(false)))
	require.Equal(t, "/X/b:9/a:4", refused.Run(t.Context()).String())
}

func TestADamagedRecordVouchesForNothing(t *testing.T) {
	dir, forsaken := t.TempDir(), false
	file, former := statefile.File[Record](filepath.Join(dir, "lineage")), statefile.File[string](filepath.Join(dir, "raw-store"))
	forsake := func() error { forsaken = true; return nil }
	require.NoError(t, former.Save("X"))
	record, err := Load(file, former, forsake)
	require.NoError(t, err)
	require.Equal(t, "X", record.Cluster)
	require.False(t, forsaken, "an upgrade keeps summaries")

	require.NoError(t, os.WriteFile(string(file), []byte("TRST"), 0o600))
	_, err = Load(file, former, forsake)
	require.NoError(t, err)
	require.True(t, forsaken)
}
