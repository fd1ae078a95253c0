package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestAFleetStartsFromItsDescriptionAndTakesANewMachine(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	binary, dir := Binary(t, "terrace"), t.TempDir()
	terrace := func(args ...string) error {
		_, err := rig.Command(t.Context(), binary, args...)
		return err
	}
	start := func(fleet, machine string) *Cluster {
		require.NoError(t, terrace("certs", "--dir", dir+"/certs", "--fleet", fleet, "--sources", "any"))
		return startMachine(t, fleet, machine, dir)
	}
	text := fmt.Sprintf("machines:\n- {name: core, address: %s, run: {raw: 1, controller: 3, aggregator: 1, engine: 1}}\n", LoopbackAddress())
	core := start(File(t, "fleet.yaml", text), "core")
	_, err := core.Terrace("plan", "install", "--certs", dir+"/certs/admin", QueryFile(t, "sum(jobs)"))
	require.NoError(t, err)

	text += fmt.Sprintf("- {name: web, address: %s, region: eu, run: {agent: 2}}\n", LoopbackAddress())
	web := start(File(t, "fleet.yaml", text), "web")
	at := time.Now().Add(-5 * time.Minute).Truncate(time.Minute)
	for agent, host := range []string{"a", "b"} {
		web.Write(agent, Steady(at, at, "__name__", "jobs", "host", host))
	}
	core.Wait()
	require.InDelta(t, 2000, core.Value("sum(jobs)", at, "summary"), 0)

	wrong := File(t, "fleet.yaml", text+"roles: {agent: {flags: {verbosity: warn}}}")
	require.ErrorContains(t, terrace("start", "--fleet", wrong, "--machine", "web", "--data", t.TempDir()), "unknown flag --verbosity")
}
