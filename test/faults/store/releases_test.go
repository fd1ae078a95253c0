package store

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// sharedFolder is a store in a folder, which programs of several releases use in turn.
type sharedFolder struct {
	t            *testing.T
	dir, address string
}

func newSharedFolder(t *testing.T) sharedFolder {
	longtest.Skip(t)
	t.Parallel()
	return sharedFolder{t: t, dir: t.TempDir(), address: freeAddress(t)}
}

func (f sharedFolder) path(parts ...string) string {
	return filepath.Join(f.dir, filepath.Join(parts...))
}

func (f sharedFolder) release(program peers.Program) string {
	binary, err := peers.Binary(program)
	require.NoError(f.t, err)
	return binary
}

func (f sharedFolder) run(binary string, args ...string) string {
	out, err := rig.Command(f.t.Context(), binary, args...)
	require.NoError(f.t, err)
	return string(out)
}

func (f sharedFolder) spawn(binary string) *rig.Server {
	child := rig.NewRawNode(binary, f.path("raw"), f.address)
	require.NoError(f.t, child.Start())
	f.t.Cleanup(func() { _ = child.Stop(syscall.SIGKILL) })
	return child
}

// limits starts a raw node, runs terrace store limits with some arguments, and stops the node.
func (f sharedFolder) limits(binary string, args ...string) string {
	child := f.spawn(binary)
	require.NoError(f.t, child.AwaitReady(readyWithin))
	out := f.run(binary, append([]string{"store", "limits", "--url", "http://" + f.address}, args...)...)
	require.NoError(f.t, child.Stop(syscall.SIGTERM))
	return out
}

func TestARestoreKeepsAQuotaThatTheFourthReleaseSetAfterARestoreOfItsOwn(t *testing.T) {
	f := newSharedFolder(t)
	old, store := f.release(peers.FourthRelease), f.path("raw", "store")
	for _, backup := range []string{"monday", "tuesday"} {
		f.limits(old, cluster.File(t, "limits.yaml", "series_per_team: 1111"))
		f.run(old, "backup", store, f.path(backup))
	}
	f.run(old, "restore", "--replace", f.path("monday"), store)
	f.limits(old, cluster.File(t, "limits.yaml", "series_per_team: 2222"))

	require.Contains(t, f.limits(terrace(t)), "2222")
	for _, backup := range []string{"monday", "tuesday"} {
		f.run(terrace(t), "restore", "--replace", f.path(backup), store)
		require.Contains(t, f.limits(terrace(t)), "2222", backup)
	}
}

func TestARawNodeThatMissedTheUpgradeClaimsNoLog(t *testing.T) {
	for name, release := range map[string]peers.Program{"0.4.0": peers.FourthRelease, "0.4.1": peers.FifthRelease} {
		t.Run(name, func(t *testing.T) {
			f := newSharedFolder(t)
			claims := func() []string {
				found, err := filepath.Glob(f.path("raw", "store", "stores", "*", "logs", "*", "claim", "*"))
				require.NoError(t, err)
				require.NotEmpty(t, found)
				return found
			}
			f.limits(f.release(release))
			f.limits(terrace(t), cluster.File(t, "limits.yaml", "series_per_team: 1111"))
			before := claims()

			f.spawn(f.release(release))
			require.Eventually(t, func() bool { return f.hasLogged("is unknown") || f.hasLogged("reads only") }, time.Minute, 100*time.Millisecond)
			require.Equal(t, before, claims())
		})
	}
}

func (f sharedFolder) hasLogged(text string) bool {
	log, err := os.ReadFile(f.path("raw.log"))
	return err == nil && strings.Contains(string(log), text)
}

func TestAnEarlierReleaseRestoresThisOnesBackupOfItsStore(t *testing.T) {
	for name, release := range map[string]peers.Program{"0.4.0": peers.FourthRelease, "0.4.1": peers.FifthRelease, "0.5.0": peers.SixthRelease} {
		t.Run(name, func(t *testing.T) {
			f := newSharedFolder(t)
			old, store := f.release(release), f.path("raw", "store")
			f.limits(old, cluster.File(t, "limits.yaml", "series_per_team: 1111"))
			f.run(terrace(t), "backup", store, f.path("backup"))
			require.NoError(t, os.RemoveAll(f.path("raw")))

			f.run(old, "restore", f.path("backup"), store)
			require.Contains(t, f.limits(old), "1111")
		})
	}
}
