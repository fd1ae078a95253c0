package main

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/launch"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

func TestARenewalHandsOutNoFolderOfAFormerAuthority(t *testing.T) {
	old := certsCommand{Dir: t.TempDir(), Valid: model.Duration(time.Hour), Nodes: []string{"agent:a"}, Sources: launch.Sources{"any"}}
	next := old
	next.Dir = t.TempDir()
	require.NoError(t, old.Run())
	require.NoError(t, next.Run())
	require.NoError(t, old.Run())
	require.NoError(t, os.Rename(filepath.Join(next.Dir, "authority.pem"), filepath.Join(old.Dir, "authority.pem")))
	require.ErrorContains(t, old.Run(), "another authority")
}

// scopeIn returns the sources that an agent's certificate lists.
func scopeIn(t *testing.T, dir, folder, id string) wire.Scope {
	path := filepath.Join(dir, folder, id+".agent.pem")
	pair, err := tls.LoadX509KeyPair(path, path)
	require.NoError(t, err)
	return certs.ScopeOf(pair.Leaf)
}

func TestANewAgentGetsNoCertificateWithoutItsSources(t *testing.T) {
	dir := t.TempDir()
	run := func(c certsCommand) error {
		c.Dir, c.Valid = dir, model.Duration(time.Hour)
		return c.Run()
	}
	require.ErrorContains(t, run(certsCommand{Nodes: []string{"agent:web"}}), "give --sources")
	require.NoFileExists(t, filepath.Join(dir, "web", "web.agent.pem"))
	require.NoError(t, run(certsCommand{Nodes: []string{"engine:e"}}))

	own := wire.Scope{"host=web", "instance=web:*", "host=ü /?#%", "(no source label)"}
	require.NoError(t, run(certsCommand{Nodes: []string{"agent:web"}, Sources: launch.Sources{"host={id}", "instance={machine}:*", own[2], "unlabelled"}}))
	require.NoError(t, run(certsCommand{Nodes: []string{"agent:central"}, Sources: launch.Sources{"any"}}))
	for _, renewal := range []certsCommand{{Renew: true}, {Renew: true, Nodes: []string{"agent:web"}}, {Sources: launch.Sources{"host=other"}}} {
		require.NoError(t, run(renewal))
		require.Equal(t, own, scopeIn(t, dir, "web", "web"))
		require.Equal(t, wire.Scope{wire.AnySource}, scopeIn(t, dir, "central", "central"))
	}
	require.NoError(t, run(certsCommand{Nodes: []string{"agent:central"}, Sources: launch.Sources{"host=db-*"}}))
	require.Equal(t, wire.Scope{"host=db-*"}, scopeIn(t, dir, "central", "central"))

	require.NoError(t, os.Truncate(filepath.Join(dir, "web", "web.agent.pem"), 300))
	require.ErrorContains(t, run(certsCommand{}), "give --sources", "a damaged certificate must not come back unconfined")
}

func TestAFleetsDescriptionGivesItsAgentsTheirSources(t *testing.T) {
	dir, fleet := t.TempDir(), filepath.Join(t.TempDir(), "fleet.yaml")
	run := func(roles string) error {
		require.NoError(t, os.WriteFile(fleet, []byte(roles+`
machines:
  - {name: core, run: {raw: 1, controller: 1, aggregator: 1, engine: 1, agent: 1}, roles: {agent: {sources: any}}}
  - {name: "web{1..2}", run: {agent: 1}}`), 0o600))
		return certsCommand{Dir: dir, Fleet: fleet, Valid: model.Duration(time.Hour)}.Run()
	}
	require.ErrorContains(t, run(""), "roles.agent.sources")
	for _, label := range []string{"host", "instance"} {
		require.NoError(t, run(`roles: {agent: {sources: ["`+label+`={machine}"]}}`))
		require.Equal(t, wire.Scope{label + "=web2"}, scopeIn(t, dir, "web2", "agent-web2-0"))
		require.Equal(t, wire.Scope{wire.AnySource}, scopeIn(t, dir, "core", "agent-core-0"))
	}

	override := certsCommand{Dir: dir, Fleet: fleet, Valid: model.Duration(time.Hour), Machine: []string{"web2"}, Sources: launch.Sources{"host=q"}}
	require.ErrorContains(t, override.Run(), "edit roles.agent.sources")
	require.Equal(t, wire.Scope{"instance=web2"}, scopeIn(t, dir, "web2", "agent-web2-0"))
}

func TestATeamsCertificateNamesItsOwnerInAFolderOfItsOwn(t *testing.T) {
	c := certsCommand{Dir: t.TempDir(), Valid: model.Duration(time.Hour), Nodes: []string{"engine:web", "team:web", "team:shop/Zürich ops"}}
	require.NoError(t, c.Run())
	require.NoFileExists(t, filepath.Join(c.Dir, "web", "team.pem"))
	before, err := certs.LoadUser(filepath.Join(c.Dir, "team@shop%2FZürich ops"))
	require.NoError(t, err)

	require.NoError(t, certsCommand{Dir: c.Dir, Valid: model.Duration(24 * time.Hour)}.Run())
	renewed, err := certs.LoadUser(filepath.Dir(before.File))
	require.NoError(t, err)
	require.Equal(t, wire.Identity{Role: wire.Team, ID: "shop/Zürich ops"}, renewed.Holder())
	require.Greater(t, time.Until(renewed.Expires()), 2*time.Hour)

	for _, bad := range []string{"team:", "team:auto", "team:../x"} {
		c.Nodes = []string{bad}
		require.Error(t, c.Run(), bad)
	}
}

func TestACommandForAFleetLeavesAnAgentThatWasMadeByHandItsSources(t *testing.T) {
	const machines = "machines: [{name: core, run: {raw: 1, controller: 1, aggregator: 1, engine: 1, agent: 1}}]\n"
	dir, fleet := t.TempDir(), filepath.Join(t.TempDir(), "fleet.yaml")
	run := func(description string, c certsCommand) {
		require.NoError(t, os.WriteFile(fleet, []byte(description), 0o600))
		c.Dir, c.Fleet, c.Valid = dir, fleet, model.Duration(time.Hour)
		require.NoError(t, c.Run())
		require.Equal(t, wire.Scope{wire.AnySource}, scopeIn(t, dir, "core", "core"))
	}
	described := machines + "roles: {agent: {sources: ['host={machine}']}}"
	run(described, certsCommand{Nodes: []string{"agent:core"}, Sources: launch.Sources{"any"}})
	run(described, certsCommand{})
	run(described, certsCommand{Renew: true})
	require.Equal(t, wire.Scope{"host=core"}, scopeIn(t, dir, "core", "agent-core-0"))
	run(machines, certsCommand{Machine: []string{"core"}, Sources: launch.Sources{"host=db"}})
	require.Equal(t, wire.Scope{"host=db"}, scopeIn(t, dir, "core", "agent-core-0"))
}

func TestAnAgentThatScrapesKeepsTheSourceOfItsIDWhenItIsConfined(t *testing.T) {
	dir, fleet := t.TempDir(), filepath.Join(t.TempDir(), "fleet.yaml")
	run := func(sources string) wire.Scope {
		require.NoError(t, os.WriteFile(fleet, []byte(`
roles: {agent: {sources: ['`+sources+`'], flags: {scrape-config: scrape.yml}}}
machines: [{name: web, run: {raw: 1, controller: 1, aggregator: 1, engine: 1, agent: 1}}]`), 0o600))
		require.NoError(t, certsCommand{Dir: dir, Fleet: fleet, Valid: model.Duration(time.Hour)}.Run())
		return scopeIn(t, dir, "web", "agent-web-0")
	}
	require.Equal(t, wire.Scope{"host=web"}, run("host={machine}"))
	require.Equal(t, wire.Scope{wire.AnySource}, run("any"))
	for range 2 {
		require.Equal(t, wire.Scope{"host=web", "host=agent-web-0"}, run("host={machine}"))
	}
}
