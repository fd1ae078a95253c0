package trust

import (
	"bytes"
	"context"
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
	"github.com/pellucid-freight/terrace/internal/protocol/enrolment"
)

var web = wire.Identity{Role: wire.Agent, ID: "web"}

// world is an authority. Each holder has a folder of its own, as on its own machine.
type world struct {
	*certs.Authority
	t   *testing.T
	dir string
}

func newWorld(t *testing.T) world {
	dir := t.TempDir()
	authority, _, err := certs.OpenAuthority(dir)
	require.NoError(t, err)
	return world{authority, t, dir}
}

// issue makes a new folder.
func (w world) issue(who wire.Identity, sources ...string) *certs.Credential {
	dir := w.t.TempDir()
	_, err := w.Granting(func(string) certs.Grant { return certs.Grant{Scope: sources} }).Issue(dir, []wire.Identity{who}, time.Hour, time.Now())
	require.NoError(w.t, err)
	credential, err := certs.Load(dir, who)
	require.NoError(w.t, err)
	return credential
}

// copyList does what copying a holder's folder again does.
func (w world) copyList(to *certs.Credential) {
	_, err := w.Share(filepath.Dir(to.File), []wire.Identity{to.Holder()})
	require.NoError(w.t, err)
	to.Reread()
}

// raw starts a node that serves only this package's call, and enrolments.
func (w world) raw(id, data string) *node.Node {
	folder := filepath.Dir(w.issue(wire.Identity{Role: wire.Raw, ID: id}).File)
	config := node.Config{ID: id, Data: data, Listen: "127.0.0.1:0", PeerListen: "127.0.0.1:0", Certs: folder, LogLevel: slog.LevelError}
	started, ended := make(chan *node.Node), make(chan error, 1)
	go func() {
		ended <- node.Run(w.t.Context(), wire.Raw, config, func(ctx context.Context, n *node.Node) error {
			Serve(n.Peers, n.Credential)
			enrolment.Serve(n.Peers, n.Credential, enrolment.Others{}, n.Log)
			started <- n
			<-ctx.Done()
			return nil
		})
	}()
	select {
	case n := <-started:
		w.t.Cleanup(func() { require.NoError(w.t, <-ended) })
		return n
	case err := <-ended:
		w.t.Fatal(err)
		return nil
	}
}

// call makes one exchange, which shows the caller's certificate.
func (w world) call(as *certs.Credential, raw *node.Node) error {
	f := &Follower{Credential: as, Client: node.PeerClient(as)}
	defer f.Client.CloseIdleConnections()
	return f.catchUp(w.t.Context(), wire.Peer{URL: raw.URL}, new(certs.GrantCursor))
}

func TestANarrowerCertificateEndsTheWiderAtItsFirstUse(t *testing.T) {
	w := newWorld(t)
	first, second := w.raw("first", t.TempDir()), w.raw("second", t.TempDir())
	own, wide, narrow := w.issue(web, "host=web"), w.issue(web, wire.AnySource), w.issue(web, "host=web*")
	neighbour := w.issue(wire.Identity{Role: wire.Agent, ID: "db"}, wire.AnySource)
	require.NoError(t, w.call(wide, first), "the narrower one is still on its way")
	require.NoError(t, w.call(narrow, first))
	require.ErrorContains(t, w.call(wide, first), "its sources were changed")
	require.Equal(t, "web", first.Credential.Refused()[0].Agent)
	require.NoError(t, w.call(own, first), "it has lost no source")
	require.NoError(t, w.call(neighbour, first))

	t.Log("Another raw node hears of it, and a wider grant revives nothing.")
	require.NoError(t, w.call(w.issue(web, wire.AnySource), first))
	require.NoError(t, w.call(w.issue(web, "host=*"), first))
	var following sync.WaitGroup
	follower := &Follower{Credential: second.Credential, Client: node.PeerClient(second.Credential), Log: second.Log, RawURLs: func() []string { return []string{first.URL} }}
	following.Go(func() { follower.Run(t.Context()) })
	t.Cleanup(following.Wait)
	var saved []byte
	require.Eventually(t, func() bool {
		saved, _ = os.ReadFile(filepath.Join(second.Dir, "grants.json"))
		return bytes.Contains(saved, []byte("host=web*"))
	}, time.Minute, 20*time.Millisecond)
	require.ErrorIs(t, w.call(wide, second), wire.ErrShutOut)

	t.Log("Nor does a restart.")
	data := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(data, "grants.json"), saved, 0o600))
	restarted := w.raw("second", data)
	require.ErrorIs(t, w.call(wide, restarted), wire.ErrShutOut)
	require.NoError(t, w.call(narrow, restarted))
}

func TestANodeHearsOfEveryGrantOfALargeFleet(t *testing.T) {
	w := newWorld(t)
	raw, aggregator := w.raw("raw", t.TempDir()), w.issue(wire.Identity{Role: wire.Aggregator, ID: "a"})
	var grants []certs.UsedGrant
	for i := range 10_000 {
		grants = append(grants, certs.UsedGrant{Agent: time.Duration(i).String(), Granted: 1, Sources: wire.Scope{"host=a"}})
	}
	raw.Credential.AddGrants(grants)
	require.NoError(t, w.call(aggregator, raw))
	var heard []certs.UsedGrant
	for page, cursor := aggregator.GrantsAfter(certs.GrantCursor{}); len(page) > 0; page, cursor = aggregator.GrantsAfter(cursor) {
		heard = append(heard, page...)
	}
	require.Len(t, heard, len(grants))
}

func TestARevocationInOneFolderReachesEveryNode(t *testing.T) {
	w := newWorld(t)
	raw, stolen := w.raw("raw", t.TempDir()), w.issue(web, wire.AnySource)
	informed, other := w.issue(wire.Identity{Role: wire.Engine, ID: "a"}), w.issue(wire.Identity{Role: wire.Engine, ID: "b"})
	data := t.TempDir()
	other.Remember(data)
	require.NoError(t, w.Revoke([]wire.Identity{web}))
	w.copyList(informed)
	require.NoError(t, w.call(stolen, raw))
	require.NoError(t, w.call(informed, raw))
	require.ErrorContains(t, w.call(stolen, raw), "was revoked")
	starting := &Follower{Credential: other, Client: node.PeerClient(other), Log: raw.Log, RawURLs: func() []string { return []string{raw.URL} }}
	require.Eventually(t, func() bool {
		starting.AskFirst(t.Context())
		return other.Revocations() == 1
	}, time.Minute, time.Millisecond)

	restarted, err := certs.Load(filepath.Dir(other.File), other.Holder())
	require.NoError(t, err)
	restarted.Remember(data)
	require.Equal(t, 1, restarted.Revocations())
}

func TestOnlyATrustedAuthorityRevokes(t *testing.T) {
	w, former := newWorld(t), newWorld(t)
	engine, stranger := w.issue(wire.Identity{Role: wire.Engine, ID: "a"}), former.issue(wire.Identity{Role: wire.Engine, ID: "b"})
	require.NoError(t, former.Revoke([]wire.Identity{web}))
	former.copyList(stranger)
	list := stranger.SignedRevocations().Text
	require.ErrorContains(t, engine.AddRevocations(list), "no authority that this node trusts")
	require.ErrorContains(t, stranger.AddRevocations(bytes.Replace(list, []byte("agent:web"), []byte("raw:raw"), 1)), "no authority that this node trusts")

	trust := func(authorities string) {
		require.NoError(t, os.WriteFile(engine.CAFile, []byte(authorities), 0o600))
		engine.Reread()
	}
	own := engine.Authorities()
	trust(own + stranger.Authorities())
	require.NoError(t, engine.AddRevocations(list))
	require.Equal(t, 1, engine.Revocations())
	trust(own)
	require.Zero(t, engine.Revocations())
}

func TestTheSignerThatReplacesARevokedOneIsPassedOnWithTheList(t *testing.T) {
	w := newWorld(t)
	informed, other := w.raw("informed", t.TempDir()), w.raw("other", t.TempDir())
	require.NoError(t, w.Revoke([]wire.Identity{certs.Signer}))
	w.copyList(informed.Credential)
	require.NoError(t, w.IssueToken("web", certs.Terms{IDs: []string{web.ID}, Sources: wire.Scope{"host=web"}, Life: time.Hour}, time.Hour))
	host := &enrolment.Agent{Config: enrolment.Config{JoinToken: certs.TokenFile(w.dir, "web")}, ID: web.ID, Dir: t.TempDir(), RawURLs: []string{informed.URL}, Log: informed.Log}
	require.NoError(t, host.Join(t.Context()))
	enrolled, err := certs.Load(host.Dir, web)
	require.NoError(t, err)

	require.Error(t, w.call(enrolled, other))
	require.NoError(t, w.call(other.Credential, informed))
	require.NoError(t, w.call(enrolled, other))
}

func TestARawNodeSavesItsGrantsWhenItStops(t *testing.T) {
	w := newWorld(t)
	raw := w.raw("raw", t.TempDir())
	require.NoError(t, w.call(w.issue(web, "host=web"), raw))
	stopped, stop := context.WithCancel(t.Context())
	stop()
	(&Follower{Credential: raw.Credential, Log: raw.Log}).Run(stopped)
	require.FileExists(t, filepath.Join(raw.Dir, "grants.json"))
}
