package rights

import (
	"context"
	"log/slog"
	"net/http"
	"reflect"
	"slices"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/agent"
	"github.com/pellucid-freight/terrace/internal/role/aggregator"
	"github.com/pellucid-freight/terrace/internal/role/controller"
	"github.com/pellucid-freight/terrace/internal/role/engine"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// server is a node that runs in this process, so that the test can see what it has registered.
type server struct {
	*node.Node
	public string
}

// withDefaults returns a role's settings as the command line gives them.
func withDefaults[Config any](t *testing.T, flags ...string) (config Config) {
	parser, err := kong.New(&config, kong.Vars{"hold_recorded": "0s"})
	require.NoError(t, err)
	_, err = parser.Parse(flags)
	require.NoError(t, err)
	return config
}

// startCluster runs one node of each role, whose id is the role's name.
func startCluster(t *testing.T, certs string) map[wire.Role]server {
	servers := map[wire.Role]server{}
	for _, role := range wire.NodeRoles {
		servers[role] = startNode(t, role, certs, roleOf(t, role, servers[wire.Raw], servers[wire.Controller]))
	}
	return servers
}

func roleOf(t *testing.T, role wire.Role, raw, leader server) func(context.Context, *node.Node) error {
	rawConfig, controllerConfig, agentConfig := withDefaults[store.Config](t, "--new-store"), withDefaults[controller.Config](t), withDefaults[agent.Config](t)
	aggregatorConfig, engineConfig := withDefaults[aggregator.Config](t), withDefaults[engine.Config](t)
	return func(ctx context.Context, n *node.Node) error {
		if role == wire.Raw {
			return store.Run(ctx, n, rawConfig)
		}
		client, err := storeapi.NewClient(storeapi.Config{Addresses: []string{raw.URL}, HTTP: node.StoreClient(n.Credential)})
		switch {
		case err != nil:
			return err
		case role == wire.Controller:
			return controller.Run(ctx, n, client, controllerConfig)
		case role == wire.Agent:
			return agent.Run(ctx, n, client, agentConfig)
		}
		controllers := &controlapi.Client{Transport: n.Transport, URLs: []string{leader.URL}}
		if role == wire.Aggregator {
			return aggregator.Run(ctx, n, controllers, client, aggregatorConfig)
		}
		return engine.Run(ctx, n, controllers, client, engineConfig)
	}
}

func startNode(t *testing.T, role wire.Role, certs string, run func(context.Context, *node.Node) error) server {
	free, err := port.Free()
	require.NoError(t, err)
	config := node.Config{ID: string(role), Data: t.TempDir(), Listen: port.Address(free), PeerListen: "127.0.0.1:0", Certs: certs, LogLevel: slog.LevelError}
	ctx, stop := context.WithCancel(context.Background())
	started, ended := make(chan *node.Node, 1), make(chan error, 1)
	go func() {
		ended <- node.Run(ctx, role, config, func(ctx context.Context, n *node.Node) error {
			started <- n
			return run(ctx, n)
		})
	}()
	s := server{public: "http://" + config.Listen}
	select {
	case s.Node = <-started:
	case err := <-ended:
		require.NoError(t, err)
	}
	t.Cleanup(func() {
		stop()
		require.NoError(t, <-ended)
	})
	require.NoError(t, cluster.Await("the "+string(role), func() error { return cluster.Ready(s.public) }))
	return s
}

// patternsOf returns all that is registered on a mux. The library has no method for that, so this walks its tree.
// Should the tree change shape, the test finds rights.txt full of lines that nobody serves.
func patternsOf(mux *http.ServeMux) (patterns []string) {
	var walk func(reflect.Value)
	walk = func(v reflect.Value) {
		switch kind := v.Kind(); {
		case kind == reflect.Pointer && !v.IsNil():
			walk(v.Elem())
		case kind == reflect.Struct && v.Type().Name() == "pattern":
			patterns = append(patterns, v.FieldByName("str").String())
		case kind == reflect.Struct:
			for i := range v.NumField() {
				walk(v.Field(i))
			}
		case kind == reflect.Slice, kind == reflect.Map:
			for _, element := range v.Seq2() {
				walk(element)
			}
		}
	}
	walk(reflect.ValueOf(mux).Elem().FieldByName("tree"))
	slices.Sort(patterns)
	return slices.Compact(patterns)
}
