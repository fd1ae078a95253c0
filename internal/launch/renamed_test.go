package launch

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARenamedMachineDoesNotStartAnEmptyStore(t *testing.T) {
	const text = "machines:\n  - {name: core1, address: 127.0.0.1, run: {raw: 1, controller: 1, aggregator: 1, engine: 1, agent: 1}}\n"
	fleet, err := parseFleet(strings.NewReader(text), "/")
	require.NoError(t, err)
	dir := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(dir, "raw-core-0"), 0o700))
	_, err = fleet.Processes(fleet.Machines[0], dir, "")
	require.ErrorContains(t, err, "has the raw store raw-core-0")
	require.NoError(t, os.Rename(filepath.Join(dir, "raw-core-0"), filepath.Join(dir, "raw-core1-0")))
	_, err = fleet.Processes(fleet.Machines[0], dir, "")
	require.NoError(t, err)
}
