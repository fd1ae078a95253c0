//go:build linux

package store

import (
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
	rig.Server
	b                 *testing.B
	address, writeURL string
}

func startPeer(b *testing.B, name string) *peer {
	built := func(program peers.Program) string {
		path, err := peers.Binary(program)
		require.NoError(b, err)
		return path
	}
	address, data := freeAddress(b), b.TempDir()
	p := &peer{b: b, address: address, writeURL: "http://" + address + "/api/v1/write"}
	p.ReadyURL, p.LogFile = "http://"+address+"/-/ready", filepath.Join(b.TempDir(), "log")
	switch name {
	case "raw":
		p.Binary, p.Args = terrace(b), []string{"raw", "--data", data, "--listen", address}
		p.writeURL += rig.DirectWrite
	case "prometheus":
		p.Binary, p.Args = built(peers.Prometheus), []string{"--config.file", "/dev/null", "--web.enable-remote-write-receiver", "--storage.tsdb.path", data, "--web.listen-address", address}
	case "victoria":
		p.Binary, p.Args = built(peers.VictoriaMetrics), []string{"-storageDataPath", data, "-httpListenAddr", address}
	}
	p.start()
	b.Cleanup(p.kill)
	return p
}

func (p *peer) start() {
	require.NoError(p.b, p.Start())
	require.NoError(p.b, p.AwaitReady(readyWithin))
}

func (p *peer) kill() { require.NoError(p.b, p.Stop(syscall.SIGKILL)) }
