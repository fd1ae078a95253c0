//go:build linux

package store

import (
	"flag"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/nodelogs"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

var givenBinary = flag.String("terrace", "", "the binary to run, in place of a new build")

func TestMain(m *testing.M) {
	flag.Parse()
	if *senderJob != "" {
		runSender(*senderJob)
		return
	}
	cluster.Main(m)
}

func terrace(t testing.TB) string {
	if *givenBinary != "" {
		return *givenBinary
	}
	return cluster.Binary(t, "terrace")
}

// site is the raw nodes of one store, with mutual TLS.
type site struct {
	t     testing.TB
	dir   string
	nodes []*process
	admin *storeapi.Client
}

// process is a raw node, which keeps its disk and addresses across restarts.
type process struct {
	id, public, peer string
	*rig.Server
}

// newSite starts so many nodes, with further flags, and makes certificates for so many agents.
func newSite(t testing.TB, nodes, agents int, flags ...string) *site {
	s := &site{t: t, dir: t.TempDir()}
	holders := []wire.Identity{certs.Admin}
	for i := range nodes {
		p := &process{id: fmt.Sprint("raw-", i), public: freeAddress(t), peer: freeAddress(t)}
		own := []string{"--id", p.id, "--certs", s.certs(), "--peer-listen", p.peer}
		p.Server = rig.NewRawNode(terrace(t), filepath.Join(s.dir, p.id), p.public, append(own, flags...)...)
		s.nodes = append(s.nodes, p)
		holders = append(holders, wire.Identity{Role: wire.Raw, ID: p.id})
	}
	for i := range agents {
		identity, _ := agentNumbered(i)
		holders = append(holders, identity)
	}
	authority, _, err := certs.OpenAuthority(filepath.Join(s.dir, "authority"))
	require.NoError(t, err)
	_, err = authority.Granting(certs.GrantAny).Issue(s.certs(), holders, 24*time.Hour, time.Now())
	require.NoError(t, err)

	t.Cleanup(s.stop)
	s.start(s.nodes...)
	s.admin = s.client(certs.Admin)
	return s
}

func freeAddress(t testing.TB) string {
	free, err := port.Free()
	require.NoError(t, err)
	return port.Address(free)
}

func (s *site) certs() string { return filepath.Join(s.dir, "certs") }

// readyWithin is how long a server may take to start.
const readyWithin = 2 * time.Minute

// start returns once the nodes are ready.
func (s *site) start(nodes ...*process) {
	for _, p := range nodes {
		require.NoError(s.t, p.Start())
	}
	for _, p := range nodes {
		require.NoError(s.t, p.AwaitReady(readyWithin))
	}
}

func (s *site) signal(signal syscall.Signal, nodes ...*process) {
	for _, p := range nodes {
		require.NoError(s.t, p.Signal(signal))
	}
}

func (s *site) end(signal syscall.Signal, nodes ...*process) {
	for _, p := range nodes {
		require.NoError(s.t, p.Stop(signal))
	}
}

func (s *site) stop() {
	for _, p := range s.nodes {
		if p.Child != nil {
			assert.NoError(s.t, p.Stop(syscall.SIGTERM))
		}
	}
	nodelogs.Report(s.t, filepath.Join(s.dir, "*.log"))
}

// access is what a process needs to call a site.
type access struct {
	Certs     string
	Addresses []string
}

func (s *site) access() access {
	a := access{Certs: s.certs()}
	for _, p := range s.nodes {
		a.Addresses = append(a.Addresses, "https://"+p.peer)
	}
	return a
}

// client returns one with connections of its own.
func (a access) client(who wire.Identity) (*storeapi.Client, error) {
	credential, err := certs.Load(a.Certs, who)
	if err != nil {
		return nil, err
	}
	return storeapi.NewClient(storeapi.Config{Addresses: a.Addresses, HTTP: node.PeerClient(credential)})
}

func (s *site) client(who wire.Identity) *storeapi.Client {
	client, err := s.access().client(who)
	require.NoError(s.t, err)
	return client
}

func agentNumbered(number int) (wire.Identity, header.Writer) {
	id := fmt.Sprint("agent-", number)
	return wire.Identity{Role: wire.Agent, ID: id}, header.Writer{ID: id, Address: "https://" + id}
}

func (s *site) agent(number int) (*storeapi.Client, header.Writer) {
	identity, writer := agentNumbered(number)
	return s.client(identity), writer
}

// command runs terrace store as the admin.
func (s *site) command(args ...string) (string, error) {
	args = append(append([]string{"store"}, args...), "--url", "https://"+s.nodes[0].peer, "--certs", s.certs())
	out, err := rig.Command(s.t.Context(), terrace(s.t), args...)
	return string(out), err
}

// awaitShares waits until no node has two logs more than another.
func (s *site) awaitShares() {
	require.Eventually(s.t, func() bool {
		logs, err := s.admin.Status(s.t.Context())
		if err != nil {
			return false
		}
		shares := map[string]int{}
		for _, p := range s.nodes {
			shares[p.id] = 0
		}
		for _, log := range logs[:len(logs)-1] {
			shares[log.Owner.ID]++
		}
		counts := slices.Collect(maps.Values(shares))
		return slices.Max(counts)-slices.Min(counts) < 2
	}, 3*time.Minute, 200*time.Millisecond, "the nodes have not shared the logs out")
}

func (s *site) logs() []storeapi.LogStatus {
	logs, err := s.admin.Status(s.t.Context())
	require.NoError(s.t, err)
	return logs
}
