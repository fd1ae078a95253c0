package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/launch"
)

func TestAMachineWithAnUnguardedPortStartsNoNode(t *testing.T) {
	check := func(roles string) error {
		file := filepath.Join(t.TempDir(), "fleet.yaml")
		text := "roles: " + roles + "\nmachines: [{name: a, address: 192.0.2.1, run: {raw: 1, controller: 1, aggregator: 1, engine: 1, agent: 1}}]"
		require.NoError(t, os.WriteFile(file, []byte(text), 0o600))
		fleet, err := launch.ReadFleet(file)
		require.NoError(t, err)
		processes, err := fleet.Processes(fleet.Machines[0], t.TempDir(), "certs")
		require.NoError(t, err)
		return checkArguments(processes)
	}
	require.NoError(t, check("{aggregator: {expose: true}, controller: {expose: true}}"))
	for _, role := range []string{"agent", "engine", "raw"} {
		require.ErrorContains(t, check("{"+role+": {expose: true}}"), "TERRACE_OPEN_PORT=true")
		require.NoError(t, check("{"+role+": {expose: true, env: {TERRACE_OPEN_PORT: 'true'}}}"))
	}
	t.Setenv("TERRACE_OPEN_PORT", "true")
	require.NoError(t, check("{engine: {expose: true}}"))
}
