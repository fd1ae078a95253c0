package enrolment

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

var (
	rawNode = wire.Identity{Role: wire.Raw, ID: "raw"}
	// forWeb are the terms of most tokens here.
	forWeb = certs.Terms{IDs: []string{"web-*"}, Sources: wire.Scope{"host={id}", "instance={id}:*"}, Life: time.Hour}
	quiet  = slog.New(slog.DiscardHandler)
)

// world is an authority, and a node that serves only enrolments.
type world struct {
	*certs.Authority
	t   *testing.T
	dir string
	raw *node.Node
}

func newWorld(t *testing.T) *world {
	w := &world{t: t, dir: t.TempDir()}
	var err error
	w.Authority, _, err = certs.OpenAuthority(w.dir)
	require.NoError(t, err)
	_, err = w.Issue(w.rawFile(""), []wire.Identity{rawNode}, time.Hour, time.Now())
	require.NoError(t, err)
	w.raw = w.startRaw()
	return w
}

// startRaw starts a node that knows of some others.
func (w *world) startRaw(others ...string) (raw *node.Node) {
	t := w.t
	config := node.Config{ID: rawNode.ID, Data: t.TempDir(), Listen: "127.0.0.1:0", PeerListen: "127.0.0.1:0", Certs: w.rawFile(""), LogLevel: slog.LevelError}
	started, ended := make(chan *node.Node), make(chan error, 1)
	go func() {
		ended <- node.Run(t.Context(), wire.Raw, config, func(ctx context.Context, n *node.Node) error {
			Serve(n.Peers, n.Credential, Others{Transport: n.Transport, URLs: func() []string { return others }}, quiet)
			started <- n
			<-ctx.Done()
			return nil
		})
	}()
	select {
	case raw = <-started:
	case err := <-ended:
		t.Fatal(err)
	}
	t.Cleanup(func() { require.NoError(t, <-ended) })
	return raw
}

func (w *world) rawFile(name string) string { return filepath.Join(w.dir, "raw", name) }

func (w *world) token(name string, terms certs.Terms) string {
	require.NoError(w.t, w.IssueToken(name, terms, time.Hour))
	return certs.TokenFile(w.dir, name)
}

func (w *world) agent(id, token string) *Agent {
	return &Agent{Config: Config{JoinToken: token}, ID: id, Dir: filepath.Join(w.t.TempDir(), Folder), RawURLs: []string{w.raw.URL}, Log: quiet}
}

func (w *world) enrolled(id, token string) (*Agent, *certs.Credential) {
	a := w.agent(id, token)
	require.NoError(w.t, a.Join(w.t.Context()))
	credential, err := certs.Load(a.Dir, a.identity())
	require.NoError(w.t, err)
	return a, credential
}

// requireRefused checks that an agent cannot join, is told why, and is left with no files.
func (w *world) requireRefused(a *Agent, why string) {
	w.t.Helper()
	ctx, cancel := context.WithTimeout(w.t.Context(), time.Minute)
	defer cancel()
	require.ErrorContains(w.t, a.Join(ctx), why)
	require.NoDirExists(w.t, a.Dir)
}

// revoke does what terrace revoke and a copy to the raw node do.
func (w *world) revoke(role wire.Role, id string) {
	require.NoError(w.t, w.Revoke([]wire.Identity{{Role: role, ID: id}}))
	_, err := w.Share(w.rawFile(""), []wire.Identity{rawNode})
	require.NoError(w.t, err)
	w.raw.Credential.Reread()
}

// renewNow renews a certificate whatever its age.
func (w *world) renewNow(a *Agent, credential *certs.Credential) error {
	key, err := certs.NewKey()
	require.NoError(w.t, err)
	enrolment, err := askAny(w.t.Context(), credential, a.RawURLs, Renew, RenewRequest{Request: key.Request})
	if err != nil {
		return err
	}
	require.NoError(w.t, enrolment.Save(a.Dir, a.identity(), key))
	credential.Reread()
	return nil
}

// keep runs an agent's renewals until the test ends.
func keep(t *testing.T, a *Agent, credential *certs.Credential) {
	var running sync.WaitGroup
	running.Go(func() { a.Keep(t.Context(), credential) })
	t.Cleanup(running.Wait)
}

func leafIn(t *testing.T, file string) *x509.Certificate {
	pair, err := tls.LoadX509KeyPair(file, file)
	require.NoError(t, err)
	return pair.Leaf
}

func textOf(t *testing.T, file string) string {
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	return string(text)
}

func write(t *testing.T, file, text string) string {
	require.NoError(t, os.WriteFile(file, []byte(text), 0o600))
	return file
}
