package cluster

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/port"
)

func TestANewClusterRefusesAStoreThatIgnoresItsTenant(t *testing.T) {
	t.Parallel()
	address := func() string {
		free, err := port.Free()
		require.NoError(t, err)
		return port.Address(free)
	}
	raw, controller := address(), address()
	Spawn(t, "raw", "--data", t.TempDir(), "--listen", raw)
	Spawn(t, "controller", "--id", "c", "--data", t.TempDir(), "--listen", controller, "--cluster", "c=http://"+address(),
		"--raw-url", "http://"+raw, "--raw-tenant", "ours")
	require.NoError(t, Await("the refusal", func() error {
		if err := Ready("http://" + controller); err == nil || !strings.Contains(err.Error(), "ignores --raw-tenant") {
			return errors.Join(errors.New("none yet"), err)
		}
		return nil
	}))
}
