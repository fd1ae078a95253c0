package certs

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

var (
	agentA     = wire.Identity{Role: wire.Agent, ID: "a"}
	agentB     = wire.Identity{Role: wire.Agent, ID: "b"}
	aggregator = wire.Identity{Role: wire.Aggregator, ID: "a"}
)

// cluster returns a folder with the certificates of a new authority.
func cluster(t testing.TB, life time.Duration) string {
	dir := t.TempDir()
	authority, made, err := OpenAuthority(dir)
	require.NoError(t, err)
	require.True(t, made)
	_, err = authority.Granting(GrantAny).Issue(filepath.Join(dir, "m"), []wire.Identity{agentA, agentB, aggregator, Admin}, life, time.Now())
	require.NoError(t, err)
	return filepath.Join(dir, "m")
}

func load(t testing.TB, dir string, who wire.Identity) *Credential {
	c, err := Load(dir, who)
	require.NoError(t, err)
	return c
}

// serve answers with the name of its caller.
func serve(t testing.TB, config *tls.Config) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, PeerOf(r.TLS).String())
	}))
	server.TLS, server.Config.ErrorLog = config, log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.URL
}

func client(c *Credential) *http.Client {
	return &http.Client{Transport: c.Secure(&http.Transport{DialContext: new(net.Dialer).DialContext})}
}

func get(t testing.TB, client *http.Client, url string, callee wire.Identity) (caller string, resumed bool, _ error) {
	request, err := http.NewRequestWithContext(wire.WithCallee(t.Context(), callee), http.MethodGet, url, nil)
	require.NoError(t, err)
	response, err := client.Do(request)
	if err != nil {
		return "", false, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), response.TLS.DidResume, err
}

func TestACalleeMustBeWhoWasMeant(t *testing.T) {
	dir := cluster(t, time.Hour)
	url, caller := serve(t, load(t, dir, agentA).Server()), client(load(t, dir, aggregator))
	for _, state := range []string{"new", "kept", "resumed"} {
		for _, other := range []wire.Identity{agentB, aggregator, {Role: wire.Controller}} {
			if state == "kept" {
				_, _, err := get(t, caller, url, agentA)
				require.NoError(t, err)
			} else {
				caller.CloseIdleConnections()
			}
			_, _, err := get(t, caller, url, other)
			require.Error(t, err, "%s on a %s connection", other, state)
		}
	}
	for i := range 2 {
		caller.CloseIdleConnections()
		seen, resumed, err := get(t, caller, url, agentA)
		require.NoError(t, err)
		require.Equal(t, aggregator.String(), seen)
		require.True(t, resumed || i == 0)
	}
	_, _, err := get(t, caller, "http"+url[len("https"):], agentA)
	require.ErrorContains(t, err, "only https")
}

func TestOtherClustersAndTheAdminCannotStandInForNodes(t *testing.T) {
	ours, theirs := cluster(t, time.Hour), cluster(t, time.Hour)
	_, _, err := get(t, client(load(t, ours, aggregator)), serve(t, load(t, theirs, agentA).Server()), agentA)
	require.ErrorContains(t, err, "unknown authority")

	intruder := load(t, theirs, aggregator)
	intruder.current().roots = load(t, ours, agentA).current().roots
	_, _, err = get(t, client(intruder), serve(t, load(t, ours, agentA).Server()), agentA)
	require.Error(t, err)

	_, _, err = get(t, client(load(t, ours, aggregator)), serve(t, load(t, ours, Admin).Server()), wire.Identity{})
	require.Error(t, err)
}

func TestLoadNamesWhatIsWrong(t *testing.T) {
	_, err := Load(cluster(t, -time.Hour), agentA)
	require.ErrorContains(t, err, "expired")
	dir := cluster(t, time.Hour)
	require.NoError(t, os.Rename(fileOf(dir, agentB), fileOf(dir, agentA)))
	_, err = Load(dir, agentA)
	require.ErrorContains(t, err, "belongs to agent b")
	_, err = Load(dir, agentB)
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestIssuingAgainAddsAndRenews(t *testing.T) {
	dir := cluster(t, time.Hour)
	authority, made, err := OpenAuthority(filepath.Dir(dir))
	require.NoError(t, err)
	require.False(t, made)
	holders := []wire.Identity{agentA, {Role: wire.Engine, ID: "new"}}
	n, err := authority.Granting(GrantAny).Issue(dir, holders, time.Hour, time.Now())
	require.NoError(t, err)
	require.Equal(t, 1, n)
	n, err = authority.Granting(GrantAny).Issue(dir, holders, 9*time.Hour, time.Now().Add(2*time.Hour))
	require.NoError(t, err)
	require.Equal(t, 2, n)
	info, err := os.Stat(load(t, dir, agentA).File)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())

	for _, id := range []string{"", "../a", "a~2", "@catalog"} {
		_, err = authority.Granting(GrantAny).Issue(dir, []wire.Identity{{Role: wire.Agent, ID: id}}, time.Hour, time.Now())
		require.ErrorContains(t, err, "no valid name")
	}
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(dir), authorityFile)))
	_, _, err = OpenAuthority(filepath.Dir(dir))
	require.ErrorContains(t, err, "put it back", "a second authority would split the cluster")
}

func BenchmarkCall(b *testing.B) {
	dir := cluster(b, time.Hour)
	url, credential := serve(b, load(b, dir, agentA).Server()), load(b, dir, aggregator)
	for _, connection := range []string{"kept", "resumed", "new"} {
		b.Run(connection, func(b *testing.B) {
			caller := client(credential)
			for b.Loop() {
				if connection != "kept" {
					caller.CloseIdleConnections()
				}
				if connection == "new" {
					credential.current().sessions = tls.NewLRUClientSessionCache(1)
				}
				_, _, err := get(b, caller, url, agentA)
				require.NoError(b, err)
			}
		})
	}
}

func TestACertificateOfAnEarlierReleaseIsUnconfinedUntilItIsGivenSources(t *testing.T) {
	dir := t.TempDir()
	authority, _, err := OpenAuthority(dir)
	require.NoError(t, err)
	data, err := sign(&x509.Certificate{Subject: pkix.Name{CommonName: agentA.ID, OrganizationalUnit: []string{"agent"}}}, time.Hour, &authority.pair)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(fileOf(dir, agentA), data, 0o600))
	// reported renews the certificate, and returns what a node that it calls then reports.
	reported := func(by *Authority) []Unconfined {
		_, err := by.Issue(dir, []wire.Identity{agentA}, time.Hour, time.Now().Add(year))
		require.NoError(t, err)
		agent, err := Load(dir, agentA)
		require.NoError(t, err)
		callee := &Credential{}
		callee.noteCaller(agent.current().chain)
		return callee.Unconfined()
	}
	granting := func(source string, replaces bool) *Authority {
		return authority.Granting(func(string) Grant { return Grant{Scope: wire.Scope{source}, Replaces: replaces} })
	}
	require.Equal(t, []Unconfined{{Agent: agentA.ID}}, reported(authority))
	require.Empty(t, reported(granting("host=a", false)))
	require.Empty(t, reported(authority.Granting(GrantAny)))
	require.Equal(t, []Unconfined{{Agent: agentA.ID, Chosen: true}}, reported(granting("host=*", true)))
}
