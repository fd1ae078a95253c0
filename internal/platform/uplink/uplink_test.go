package uplink_test

import (
	"context"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/uplink"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

var (
	aggregator, engine = wire.Identity{Role: wire.Aggregator, ID: "a"}, wire.Identity{Role: wire.Engine, ID: "a"}
	web1, web2         = wire.Identity{Role: wire.Agent, ID: "web-1"}, wire.Identity{Role: wire.Agent, ID: "web-2"}
	// whoAreYou returns an agent's name, and its caller.
	whoAreYou = wire.Method[wire.Empty, string]{Name: "agent/who"}
)

type site struct {
	*certs.Authority
	t   *testing.T
	dir string
}

func newSite(t *testing.T) site {
	s := site{t: t, dir: t.TempDir()}
	authority, _, err := certs.OpenAuthority(s.dir)
	require.NoError(t, err)
	s.Authority = authority.Granting(certs.GrantAny)
	for _, who := range []wire.Identity{aggregator, engine, web1, web2} {
		_, err := s.Issue(s.folder(who), []wire.Identity{who}, time.Hour, time.Now())
		require.NoError(t, err)
	}
	return s
}

func (s site) folder(who wire.Identity) string { return filepath.Join(s.dir, who.String()) }

// revoke tells only one holder.
func (s site) revoke(whom wire.Identity, told *certs.Credential) {
	require.NoError(s.t, s.Revoke([]wire.Identity{whom}))
	_, err := s.Share(s.folder(told.Holder()), nil)
	require.NoError(s.t, err)
	told.Reread()
}

func (s site) start(who wire.Identity) *node.Node {
	config := node.Config{ID: who.ID, Data: s.t.TempDir(), Listen: "127.0.0.1:0", PeerListen: "127.0.0.1:0", Certs: s.folder(who), LogLevel: slog.LevelError}
	started, ended := make(chan *node.Node), make(chan error, 1)
	go func() {
		ended <- node.Run(s.t.Context(), who.Role, config, func(ctx context.Context, n *node.Node) error {
			if n.Agents == nil { // Another role takes links too, so that only the agent's own check keeps it out.
				n.Agents = uplink.Accept(wire.HTTPServer{Mux: n.Public}, n.Credential, nil)
			}
			started <- n
			<-ctx.Done()
			return nil
		})
	}()
	select {
	case n := <-started:
		s.t.Cleanup(func() { require.NoError(s.t, <-ended) })
		return n
	case err := <-ended:
		s.t.Fatal(err)
		return nil
	}
}

// dial links to a node with the key of one agent, as some peer.
func (s site) dial(key wire.Identity, as wire.Peer, to *node.Node) (_ *uplink.Dialer, failures <-chan string, stop func()) {
	credential, err := certs.Load(s.folder(key), key)
	require.NoError(s.t, err)
	calls, logged := wire.HTTPServer{Mux: http.NewServeMux()}, make(lines, 16)
	whoAreYou.Handle(calls, func(ctx context.Context, _ wire.Empty) (string, error) {
		caller, _ := wire.Caller(ctx)
		return as.URL + " to " + caller.String(), nil
	})
	d := &uplink.Dialer{Self: as, Credential: credential, Handler: calls.Mux, Log: slog.New(slog.NewTextHandler(logged, nil))}
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	running.Go(func() { d.Keep(ctx, wire.Peer{ID: to.ID, URL: to.URL}) })
	stop = func() { cancel(); running.Wait() }
	s.t.Cleanup(stop)
	return d, logged, stop
}

type lines chan string

func (l lines) Write(text []byte) (int, error) {
	select {
	case l <- string(text):
	default:
	}
	return len(text), nil
}

func awaitLinks(t *testing.T, n *node.Node, count int) {
	require.Eventually(t, func() bool { return n.Agents.Count() == count }, time.Minute, time.Millisecond)
}

func TestEachCloneAnswersOnItsOwnLink(t *testing.T) {
	s := newSite(t)
	n := s.start(aggregator)
	first, clone := wire.Peer{ID: web1.ID, URL: "first"}, wire.Peer{ID: web1.ID, URL: "clone"}
	_, _, stop := s.dial(web1, first, n)
	s.dial(web1, clone, n)
	awaitLinks(t, n, 2)
	for _, peer := range []wire.Peer{first, clone} {
		name, err := whoAreYou.Call(t.Context(), n.Agents, peer, wire.Empty{})
		require.NoError(t, err)
		require.Equal(t, peer.URL+" to aggregator a", name)
	}
	stop()
	awaitLinks(t, n, 1)
	_, err := whoAreYou.Call(t.Context(), n.Agents, first, wire.Empty{})
	require.True(t, wire.Gone(err), err)
}

func TestACallWaitsForAnAgentsFirstLink(t *testing.T) {
	s := newSite(t)
	n, peer := s.start(aggregator), wire.Peer{ID: web1.ID, URL: "x"}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err := whoAreYou.Call(ctx, n.Agents, peer, wire.Empty{})
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestALinkSpeaksOnlyForItsCertificate(t *testing.T) {
	s := newSite(t)
	n, peer := s.start(aggregator), wire.Peer{ID: web1.ID, URL: "x"}
	_, failures, _ := s.dial(web2, peer, n)
	require.Contains(t, <-failures, "cannot act as agent web-1")
	require.Zero(t, n.Agents.Count())

	impostor := s.start(engine)
	_, failures, _ = s.dial(web1, peer, impostor)
	require.Contains(t, <-failures, "not aggregator.terrace.invalid")
	require.Zero(t, impostor.Agents.Count())
}

func TestALinkEndsWithEitherCertificate(t *testing.T) {
	for _, revoked := range []wire.Identity{web1, aggregator} {
		s := newSite(t)
		n, peer := s.start(aggregator), wire.Peer{ID: web1.ID, URL: "x"}
		d, failures, _ := s.dial(web1, peer, n)
		awaitLinks(t, n, 1)
		_, err := whoAreYou.Call(t.Context(), n.Agents, peer, wire.Empty{})
		require.NoError(t, err)
		s.revoke(revoked, map[wire.Identity]*certs.Credential{web1: n.Credential, aggregator: d.Credential}[revoked])
		_, err = whoAreYou.Call(t.Context(), n.Agents, peer, wire.Empty{})
		require.Error(t, err)
		require.Contains(t, <-failures, revoked.String()+" was revoked")
	}
}
