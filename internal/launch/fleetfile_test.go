package launch

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const oneRawNode = "\nmachines: [{name: one, run: {raw: 1}, roles: {raw: {flags: {max-memory: 1GiB}}}}]"

func argumentsOfRawNode(t *testing.T, text string) []string {
	fleet, err := parseFleet(strings.NewReader(text+oneRawNode), "/etc")
	require.NoError(t, err)
	nodes, err := fleet.Processes(fleet.Machines[0], t.TempDir(), "/certs")
	require.NoError(t, err)
	return nodes[0].Args
}

func TestAMachinesFlagWinsHoweverItIsSpelt(t *testing.T) {
	arguments := argumentsOfRawNode(t, "roles: {raw: {flags: {max_memory: 2GiB}}}")
	require.Contains(t, arguments, "--max-memory=1GiB")
	require.NotContains(t, arguments, "--max-memory=2GiB")
}

func TestAFolderMayHaveSeveralLogs(t *testing.T) {
	require.Contains(t, argumentsOfRawNode(t, "store: {logs: 4}"), "--logs=4")
}

func TestAFleetsAmbiguousValuesAreRefusedByLine(t *testing.T) {
	for _, text := range []string{
		"roles: {raw: {flags: {max_memory: 2GiB, max-memory: 3GiB}}}", "roles: {raw: {port: 9090.5}}", "roles: {raw: {peer_port: 9090.5}}",
		"labels: {host: 40.000}", "store: {bucket: /store, logs: 1.5}",
	} {
		_, err := parseFleet(strings.NewReader(text+oneRawNode), "/etc")
		assert.ErrorContains(t, err, "line 1", text)
	}
}
