package certs

import (
	"context"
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

const year = 365 * 24 * time.Hour

// reissue renews certificates in a folder from the authority beside another, and has some credentials look at once.
func reissue(t *testing.T, from, dir string, life time.Duration, credentials ...*Credential) {
	authority, _, err := OpenAuthority(filepath.Dir(from))
	require.NoError(t, err)
	for _, c := range credentials {
		_, err = authority.Granting(GrantAny).Issue(dir, []wire.Identity{c.holder}, life, time.Now().Add(100*year))
		require.NoError(t, err)
		lookAgain(c)
	}
}

func lookAgain(c *Credential) {
	c.rereading.Lock()
	c.read = time.Time{}
	c.rereading.Unlock()
	c.current()
}

// serveAsNode serves HTTP/2, whose one connection outlives any number of calls.
func serveAsNode(t *testing.T, c *Credential) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "served") }))
	server.TLS, server.EnableHTTP2, server.Config.ErrorLog = c.Server(), true, log.New(io.Discard, "", 0)
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { return ctx }
	c.RetireConnections(server.Config)
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.URL
}

func sharingClient(c *Credential) *http.Client {
	return &http.Client{Transport: c.Secure(&http.Transport{DialContext: new(net.Dialer).DialContext, ForceAttemptHTTP2: true})}
}

func holders(endings []Ending) (all []wire.Identity) {
	for _, e := range endings {
		all = append(all, e.Holder)
	}
	return all
}

func TestARenewalIsTakenUpAndSeenByCallers(t *testing.T) {
	dir := cluster(t, time.Hour)
	callee, caller := load(t, dir, agentA), load(t, dir, aggregator)
	url, client := serveAsNode(t, callee), sharingClient(caller)
	call := func() {
		reply, _, err := get(t, client, url, agentA)
		require.NoError(t, err)
		require.Equal(t, "served", reply)
	}
	call()
	require.ElementsMatch(t, []wire.Identity{agentA, aggregator}, holders(caller.Endings()))

	reissue(t, dir, dir, year, callee)
	require.WithinDuration(t, time.Now().Add(year), callee.Expires(), time.Minute)
	for range 3 {
		call()
	}
	require.Equal(t, []wire.Identity{aggregator}, holders(caller.Endings()), "neither the connection nor its session shows the old certificate")
	reissue(t, dir, dir, year, caller)
	call()
	require.Empty(t, caller.Endings())
}

func TestUnusableFilesLeaveTheCredentialAsItWas(t *testing.T) {
	dir := cluster(t, time.Hour)
	c := load(t, dir, agentA)
	before := c.current()
	another, err := os.ReadFile(fileOf(dir, agentB))
	require.NoError(t, err)
	for _, contents := range []string{"", before.own[:len(before.own)/2], string(another)} {
		require.NoError(t, os.WriteFile(c.File, []byte(contents), 0o600))
		lookAgain(c)
		require.Same(t, before, c.current())
	}
	reissue(t, dir, dir, -time.Minute, c)
	require.Same(t, before, c.current(), "the new one has ended")
	reissue(t, dir, dir, year, c)
	require.NotSame(t, before, c.current())
}

func TestAMoveToANewAuthorityShutsOutAConnectedKey(t *testing.T) {
	dir, next := cluster(t, year), cluster(t, year)
	stolenDir := t.TempDir()
	require.NoError(t, os.CopyFS(stolenDir, os.DirFS(dir)))
	callee, caller := load(t, dir, agentA), load(t, dir, aggregator)
	url, honest, thief := serveAsNode(t, callee), sharingClient(caller), sharingClient(load(t, stolenDir, agentB))
	served := func(client *http.Client) bool {
		reply, _, err := get(t, client, url, agentA)
		return err == nil && reply == "served"
	}
	require.True(t, served(honest))

	alsoTrust(t, dir, next)
	reissue(t, next, dir, year, caller)
	lookAgain(callee)
	require.True(t, served(honest), "ca.pem has both authorities")
	require.True(t, served(thief))

	reissue(t, next, dir, year, callee)
	require.NoError(t, os.Rename(filepath.Join(next, caFile), callee.CAFile))
	lookAgain(callee)
	require.False(t, served(thief))
	require.True(t, served(honest))
}

func TestAConnectionDoesNotOutlastACertificate(t *testing.T) {
	for _, ending := range []wire.Identity{agentA, aggregator} {
		t.Run(string(ending.Role), func(t *testing.T) {
			t.Parallel()
			dir := cluster(t, year)
			both := map[wire.Identity]*Credential{agentA: load(t, dir, agentA), aggregator: load(t, dir, aggregator)}
			url, client := serveAsNode(t, both[agentA]), sharingClient(both[aggregator])
			served := func() bool {
				reply, _, err := get(t, client, url, agentA)
				return err == nil && reply == "served"
			}
			reissue(t, dir, dir, 4*time.Second, both[ending])
			require.True(t, served())

			time.Sleep(time.Until(both[ending].Expires()) + 10*time.Millisecond)
			require.False(t, served())

			reissue(t, dir, dir, year, both[ending])
			require.Eventually(t, served, time.Minute, 10*time.Millisecond, "a renewal mends it")
		})
	}
}

func TestAMoveToANewAuthorityIsNeverUndone(t *testing.T) {
	next := cluster(t, year) // It may be the older one.
	dir := cluster(t, year)
	old, _, err := OpenAuthority(filepath.Dir(dir))
	require.NoError(t, err)
	restart := func() {
		made, err := old.Granting(GrantAny).Issue(dir, []wire.Identity{agentA}, year, time.Now())
		require.NoError(t, err)
		require.Zero(t, made)
	}
	alsoTrust(t, dir, next)
	require.NoError(t, os.Rename(fileOf(next, agentA), fileOf(dir, agentA)))
	restart()

	moved := load(t, next, agentB).Authorities()
	require.NoError(t, os.WriteFile(filepath.Join(dir, caFile), []byte(moved), 0o600))
	restart()
	_, err = old.Granting(GrantAny).Issue(dir, []wire.Identity{agentA}, year, time.Now().Add(2*year))
	require.ErrorContains(t, err, "replace authority.pem")
	require.Equal(t, moved, load(t, dir, agentA).Authorities())
}

// alsoTrust is the first step of a move to the authority of another folder.
func alsoTrust(t *testing.T, dir, other string) {
	both := load(t, dir, agentB).Authorities() + load(t, other, agentB).Authorities()
	require.NoError(t, os.WriteFile(filepath.Join(dir, caFile), []byte(both), 0o600))
}
