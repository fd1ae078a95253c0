package cortextest

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheShippedFileOpensNoAddressByAccident(t *testing.T) {
	binary := build(t)
	for env, loads := range map[string]bool{
		"":                            true,
		"ADDRESS=127.0.0.2":           false,
		"ADDRESS=::1":                 false,
		"ADDRESS=127.0.0.2 TLS=false": true,
		"ADDRESS=127.0.0.2 TLS=true":  true,
	} {
		// With -modules, Cortex reads the file and then exits without listening.
		process := exec.CommandContext(t.Context(), binary, "-config.file", repository("deploy", "cortex", "cortex.yaml"), "-config.expand-env", "-modules")
		process.Dir, process.Env = t.TempDir(), strings.Fields("NAME=a DATA=data HTTP_PORT=1 GRPC_PORT=2 GOSSIP_PORT=3 "+env)
		if output, err := process.CombinedOutput(); loads {
			require.NoError(t, err, "%s: %s", env, output)
		} else {
			require.Error(t, err, env)
			require.Contains(t, string(output), "set_TLS")
		}
	}
}
