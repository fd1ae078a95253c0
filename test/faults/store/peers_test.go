//go:build linux

package store

import (
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/peers"
)

var peerNames = []string{"raw", "prometheus", "victoria"}

// peer is another store, with its default settings. It takes Remote Write with no TLS, on few connections.
type peer struct {
	*rig.Child
	b                         *testing.B
	command                   []string
	address, writeURL, output string
}

func startPeer(b *testing.B, name string) *peer {
	built := func(program peers.Program) string {
		path, err := peers.Binary(program)
		require.NoError(b, err)
		return path
	}
	address, data := freeAddress(b), b.TempDir()
	p := &peer{b: b, address: address, writeURL: "http://" + address + "/api/v1/write", output: filepath.Join(b.TempDir(), "log")}
	switch name {
	case "raw":
		p.command = []string{terrace(b), "raw", "--data", data, "--listen", address}
		p.writeURL += rig.DirectWrite
	case "prometheus":
		p.command = []string{built(peers.Prometheus), "--config.file", "/dev/null", "--web.enable-remote-write-receiver", "--storage.tsdb.path", data, "--web.listen-address", address}
	case "victoria":
		p.command = []string{built(peers.VictoriaMetrics), "-storageDataPath", data, "-httpListenAddr", address}
	}
	p.start()
	b.Cleanup(p.kill)
	return p
}

func (p *peer) start() {
	var err error
	p.Child, err = rig.Spawn(exec.Command(p.command[0], p.command[1:]...), p.output)
	require.NoError(p.b, err)
	awaitReady(p.b, p.Child, p.address)
}

func (p *peer) kill() { require.NoError(p.b, p.Stop(syscall.SIGKILL)) }
