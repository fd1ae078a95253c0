package cluster

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestAFormerKeyAndARevokedOneEndOnMachinesThatWereGivenNothing(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	dir, source, core := t.TempDir(), t.TempDir(), LoopbackAddress()
	fleet := File(t, "fleet.yaml", fmt.Sprintf(`
machines:
  - {name: core, address: %s, run: {raw: 1, controller: 1, aggregator: 1}}
  - {name: front, address: %s, run: {engine: 1}}
  - {name: web, address: %s, run: {agent: 1}}`, core, LoopbackAddress(), LoopbackAddress()))
	admin := func(command string, args ...string) {
		out, err := rig.Command(t.Context(), Binary(t, "terrace"), append([]string{command, "--dir", source}, args...)...)
		require.NoError(t, err, "%s", out)
	}
	copyTo := func(machine, file string) {
		text := readFile(t, filepath.Join(source, machine, file))
		require.NoError(t, os.WriteFile(filepath.Join(dir, "certs", machine, file), []byte(text), 0o600))
	}
	admin("certs", "--fleet", fleet, "--sources", "any", "agent:stolen")
	former := t.TempDir()
	require.NoError(t, os.CopyFS(former, os.DirFS(source)))
	require.NoError(t, os.CopyFS(filepath.Join(dir, "certs"), os.DirFS(source)))
	startMachine(t, fleet, "core", dir)
	front, web := startMachine(t, fleet, "front", dir), startMachine(t, fleet, "web", dir)
	callAs := func(folder, id string) error {
		key, err := certs.Load(filepath.Join(former, folder), wire.Identity{Role: wire.Agent, ID: id})
		require.NoError(t, err)
		client := node.PeerClient(key)
		defer client.CloseIdleConnections()
		_, err = storeapi.Describe.Call(t.Context(), wire.HTTPTransport{Client: client}, wire.Peer{URL: "https://" + core + ":8510"}, wire.Empty{})
		return err
	}
	awaitShutOut := func(folder, id string) {
		require.NoError(t, Await(id+" to be shut out", func() error {
			web.Write(0, Steady(time.Now(), time.Now().Add(time.Second), "__name__", "jobs", "host", "web"))
			if err := callAs(folder, id); !errors.Is(err, wire.ErrShutOut) {
				return errors.Join(errors.New("it is not"), err)
			}
			return nil
		}))
	}

	admin("certs", "--fleet", fleet, "--machine", "web", "--sources", "host={machine}")
	require.NoError(t, callAs("web", "agent-web-0"))
	copyTo("web", "agent-web-0.agent.pem")
	awaitShutOut("web", "agent-web-0")
	status, text := web.Send(0, Steady(time.Now(), time.Now().Add(time.Second), "__name__", "jobs", "host", "db"))
	require.Equal(t, http.StatusBadRequest, status, text)

	admin("revoke", "agent:stolen")
	copyTo("front", "revoked.json")
	awaitShutOut("stolen", "stolen")
	awaitInStatus(t, front, "no longer accepted")
}
