//go:build linux

package outages

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

const (
	centre = "centre"
	// The centre has the raw nodes, the controllers and the engines. Each region has aggregators and agents.
	rawNodes, controllers, engines, regionAggregators = 3, 3, 6, 2
	// bucketDelay is added to each request to MinIO, which is quicker than a real bucket.
	bucketDelay   = 10 * time.Millisecond
	firstPeerPort = 10_000
	leastCores    = 4
)

// world is a cluster and its senders. Only the test's goroutine may change it, and its methods end the test on any error.
type world struct {
	*rig.Site
	size
	t            *testing.T
	dir          string
	wan          *rig.WAN
	bucket       *buckettest.Front
	alertmanager string
	senders      *senders
	// allCores are those of the set-up and of the check. coresOf has those of each role, once some have been divided.
	allCores rig.Cores
	coresOf  map[string]rig.Cores
	// machines has each node's, by the address that it gives clients. That of a node at the centre is nil.
	machines map[string]*rig.Machine
	running  atomic.Pointer[[]rig.Process]
}

func newWorld(t *testing.T, size size) *world {
	if !rig.Isolated() {
		t.Skip("it needs namespaces of its own, which it makes with TERRACE_TEST_LONG=1")
	}
	w := &world{size: size, t: t, dir: t.ArtifactDir(), machines: map[string]*rig.Machine{}}
	program := *binary
	if program == "" {
		program = cluster.Binary(t, "terrace")
	}
	w.takeCores()
	var err error
	w.wan, err = rig.NewWAN(rig.RoundTrips...)
	w.must(err)
	t.Cleanup(func() { w.must(w.wan.Close()) })
	w.Site, err = rig.NewSite(program, w.dir)
	w.must(err)
	t.Cleanup(func() { w.must(w.Close(false)) })

	// These two inherit the clients' cores.
	w.moveClients(w.clientsCores())
	server := buckettest.StartMinIO(t)
	w.alertmanager = cluster.Alertmanager(t)
	w.moveClients(w.allCores)
	w.bucket = server.NewFront(t, server.NewLocation(t))
	w.bucket.Delay(bucketDelay)

	w.addNodes()
	w.issueCertificates()
	w.boot(w.Nodes.Of("raw"))
	w.boot(w.Nodes.Without(w.Nodes.Of("raw")...))
	return w
}

func (w *world) must(err error) {
	w.t.Helper()
	require.NoError(w.t, err)
}

func (w *world) logf(format string, args ...any) {
	fmt.Fprintln(w.t.Output(), time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}

func (w *world) addNodes() {
	var expected []string
	for _, region := range fleet.Regions {
		expected = append(expected, fmt.Sprint(region, "=", regionAggregators))
	}
	w.add(rawNodes, "raw", centre, nil, "--bucket", w.bucket.Location, "--logs=3", "--max-memory=2GiB", "--aggregators", strings.Join(expected, ","))
	w.StoreFlags = []string{"--raw-url", strings.Join(w.Nodes.PeerURLs(), ",")}
	w.add(controllers, "controller", centre, nil)
	w.add(engines, "engine", centre, nil, "--memory=2GiB", "--disk=30GiB", "--alertmanager", w.alertmanager)
	for i, region := range fleet.Regions {
		w.add(regionAggregators, "aggregator", region, w.wan.Regions[i])
		w.add(w.agents/len(fleet.Regions), "agent", region, w.wan.Regions[i])
	}
}

// add makes some nodes. They listen for clients on their machine's loopback, and for each other on its link.
func (w *world) add(count int, role, region string, machine *rig.Machine, flags ...string) {
	host := rig.CentreAddress
	if machine != nil {
		host = machine.Address
	}
	for range count {
		n, err := w.Add(role, region)
		w.must(err)
		address := fmt.Sprint(host, ":", firstPeerPort+len(w.Nodes))
		n.PeerURL = "https://" + address
		n.Flags = append([]string{"--certs", w.certificates(n.ID), "--peer-listen", address}, flags...)
		w.machines[addressOf(n)] = machine
	}
}

func addressOf(n *rig.Node) string { return strings.TrimPrefix(n.URL, "http://") }

func (w *world) certificates(id string) string { return filepath.Join(w.dir, "certs", id) }

func (w *world) issueCertificates() {
	authority, _, err := certs.OpenAuthority(w.certificates(""))
	w.must(err)
	holders := []wire.Identity{certs.Admin}
	for _, n := range w.Nodes {
		holders = append(holders, wire.Identity{Role: wire.Role(n.Role), ID: n.ID})
	}
	for _, holder := range holders {
		_, err := authority.Granting(certs.GrantAny).Issue(w.certificates(holder.ID), []wire.Identity{holder}, 365*24*time.Hour, time.Time{})
		w.must(err)
	}
}

// start starts nodes, each on its machine and its role's cores.
func (w *world) start(nodes ...*rig.Node) {
	for _, n := range nodes {
		w.Cores = w.coresOf[n.Role]
		w.must(w.machines[addressOf(n)].Inside(func() error { return w.Start(n) }))
	}
	w.running.Store(new(w.Processes()))
}

func (w *world) boot(nodes rig.Nodes) {
	w.start(nodes...)
	for _, n := range nodes {
		w.must(cluster.Await(n.ID+" is ready", func() error {
			_, err := w.get(n.URL + "/-/ready")
			return err
		}))
	}
}

// dial connects to a node from its own machine, as a host's sender does. So no cut comes between the two.
func (w *world) dial(ctx context.Context, network, address string) (net.Conn, error) {
	return w.machines[address].Dial(ctx, network, address)
}

func (w *world) get(url string) ([]byte, error) {
	return cluster.GetBy(&http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DialContext: w.dial, DisableKeepAlives: true}}, url)
}

// terrace runs a command against the first engine, which no scenario stops.
func (w *world) terrace(args ...string) error {
	_, err := rig.Command(w.t.Context(), w.Binary, append(args, "--url", w.Nodes.Of("engine")[0].URL)...)
	return err
}

// install installs the dashboard and the rules. The first install also waits for them to be served.
func (w *world) install(flags ...string) {
	queries, rules := cluster.File(w.t, "queries.yaml", string(fleet.Queries())), cluster.File(w.t, "rules.yaml", ruleFile(w.senders.model, w.agents))
	w.must(cluster.Await("the plan is admitted", func() error {
		return w.terrace(append([]string{"plan", "install", "--certs", w.certificates(certs.Admin.ID), "--evaluate", queries, rules}, flags...)...)
	}))
	if len(flags) == 0 {
		w.awaitBuilt()
	}
}

func (w *world) awaitBuilt() {
	w.must(w.terrace("wait", "--timeout", "1h"))
	w.logf("the plan is built")
}

// allowedCores are those that the process had at its start.
var allowedCores = sync.OnceValues(func() (cores rig.Cores, _ error) {
	var set unix.CPUSet
	err := unix.SchedGetaffinity(0, &set)
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
})

func (w *world) takeCores() {
	allowed, err := allowedCores()
	w.must(err)
	if w.allCores = cluster.OwnCores(w.t); len(w.allCores) == 0 {
		w.allCores = allowed
	}
	if len(w.allCores) < w.cores {
		w.t.Skipf("it needs %d cores", w.cores)
	}
	if w.cores == leastCores {
		w.allCores = w.allCores[:leastCores]
	}
}

func (w *world) clientsCores() rig.Cores { return w.allCores[w.cores/4*3 : w.cores] }

// divideCores ends the set-up, in which all shared the cores. The raw nodes and the aggregators get a quarter between them, which makes
// them about a third busy at rest. Real agents have a host each, so they get half. The engines share the rest with the clients.
func (w *world) divideCores() {
	servers, hosts, rest := w.allCores[:w.cores/4], w.allCores[w.cores/4:w.cores/4*3], w.clientsCores()
	w.coresOf = map[string]rig.Cores{"raw": servers, "aggregator": servers, "controller": servers, "agent": hosts, "engine": rest}
	for _, p := range w.Processes() {
		w.must(rig.Pin(w.coresOf[p.Role].Set(), p.PID))
	}
	w.moveClients(rest)
	w.wan.Delay()
}

func (w *world) moveClients(to rig.Cores) { w.must(rig.Pin(to.Set(), os.Getpid())) }
