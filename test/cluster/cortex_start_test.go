package cluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTerraceCortexChecksAReplicaAndThenBecomesIt(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(data, "b", "tsdb"), 0o750))
	start := func(address string) (string, error) {
		command := exec.CommandContext(t.Context(), Binary(t, "terrace"), "cortex", "echo", "-config.file=../../deploy/cortex/cortex.yaml", "-config.expand-env")
		command.Env = append(os.Environ(), "NAME=a", "DATA="+data, "HTTP_PORT=0", "PEERS=a:1,b:1,c:1", "CERT=", "ADDRESS="+address)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	output, err := start("")
	require.NoError(t, err, output)
	require.Equal(t, "-config.file=../../deploy/cortex/cortex.yaml -config.expand-env\n", output)
	output, err = start("0.0.0.0")
	requireExit1(t, err)
	require.Contains(t, output, "beyond loopback")
}
