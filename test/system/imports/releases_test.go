//go:build linux

package imports

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/metadata"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/support/peers"
)

// embeddedFolder has a release write blocks, a head, late samples in blocks and in their log, markers and metadata.
func embeddedFolder(t *testing.T, release string, end syscall.Signal) (string, history) {
	data, address, sent, now := t.TempDir(), freeAddress(t), history{}, time.Now()
	run := func() *rig.Child {
		return start(t, "http://"+address+"/-/ready", release, "raw", "--data", data, "--listen", address)
	}
	position := now.UnixMilli()
	forward := func(from, until time.Duration) {
		for _, scrape := range scrapes(now.Add(-from), now.Add(-until)) {
			position++
			sent.send(t, fmt.Sprintf("http://%s/terrace/v1/write?writer=a&position=%d&from=%[3]d&to=%[3]d", address, position, scrape[0].Samples[0].T), scrape)
		}
	}
	server := run()
	sent.send(t, "http://"+address+"/api/v1/write?direct=true", scrapes(now.Add(-30*time.Hour), now.Add(-time.Hour))...)
	await(t, "the head is cut", matches(data+"/tsdb/wal/checkpoint.*[0-9]"))
	forward(40*time.Hour+time.Minute, 20*time.Hour)
	require.NoError(t, server.Stop(syscall.SIGTERM))

	server = run()
	forward(time.Hour, 0)
	forward(45*time.Hour+2*time.Minute, 0)
	output, err := runUpgrade(t, "--store", t.TempDir()+"/store", data)
	require.Error(t, err)
	require.Contains(t, output, "a server is running")
	require.NoError(t, server.Stop(end))
	return data, sent
}

func runUpgrade(t *testing.T, args ...string) (string, error) {
	output, err := exec.CommandContext(t.Context(), terrace(t), append([]string{"upgrade", "--salvage"}, args...)...).CombinedOutput()
	return string(output), err
}

func (s store) requireUpgraded(t *testing.T, sent history) {
	s.requireExactly(t, sent)
	described, err := s.client(t).Metadata(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, map[string][]metadata.Metadata{"load": {loadMetadata}}, described)
}

func TestAReleasesFolderIsUpgradedWhole(t *testing.T) {
	longtest.Skip(t)
	for name, release := range map[string]peers.Program{"786a945": peers.FirstRelease, "3e0808c": peers.SecondRelease, "8b12857": peers.ThirdRelease} {
		for _, end := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
			t.Run(fmt.Sprint(name, " ", end), func(t *testing.T) {
				t.Parallel()
				old, sent := embeddedFolder(t, peer(t, release), end)
				before, data := fingerprint(t, old), t.TempDir()
				// This store had no controller.
				output, err := runUpgrade(t, "--store", data+"/store", old)
				require.NoError(t, err, output)
				t.Log(output)
				require.NotContains(t, output, "Left out")
				left, err := os.ReadDir(data)
				require.NoError(t, err)
				require.Len(t, left, 1)
				output, err = runUpgrade(t, "--store", data+"/store", old)
				require.NoError(t, err, output)
				require.Contains(t, output, "Added 0 samples")
				startStore(t, data).requireUpgraded(t, sent)
				require.NoError(t, os.Remove(old+"/upgraded"))

				other := startStore(t, t.TempDir(), "--logs", "4")
				other.mustImport(t, old)
				other.requireUpgraded(t, sent)
				require.Equal(t, before, fingerprint(t, old))
			})
		}
	}
}
