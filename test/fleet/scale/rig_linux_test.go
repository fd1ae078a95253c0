package scale

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/launch"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/nodelogs"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// roundTrips has the distance of each region from the controllers.
var roundTrips = []time.Duration{20 * time.Millisecond, 30 * time.Millisecond, 50 * time.Millisecond, 70 * time.Millisecond}

// site is three controllers and a raw store, which are real processes, and the certificates of a whole fleet.
type site struct {
	*testing.T
	binary, dir, address string
	controllers          []string
	agents, aggregators  []seat
	engines              []seat
}

// seat is a node of the fleet description that the test plays.
type seat struct {
	wire.Identity
	Certs, Region string
	RoundTrip     time.Duration
	Rank          int
}

func newSite(t *testing.T, agents int) *site {
	s := &site{T: t, binary: cluster.Binary(t, "terrace"), dir: t.TempDir(), address: cluster.LoopbackAddress()}
	text := fmt.Sprintf(`machines:
- {name: core, address: %s, run: {raw: 1, controller: 3}, roles: {controller: {env: {GOMAXPROCS: "4"}}}}
- {name: "query{1..12}", run: {engine: 1}}
`, s.address)
	for region := range roundTrips {
		text += fmt.Sprintf("- {name: \"mid%d-{1..%d}\", region: r%[1]d, run: {aggregator: 2}}\n", region, agents/2000)
		text += fmt.Sprintf("- {name: \"web%d-{1..%d}\", region: r%[1]d, run: {agent: 500}}\n", region, agents/2000)
	}
	path := cluster.File(t, "fleet.yaml", text)
	began := time.Now()
	_, err := rig.Command(t.Context(), s.binary, "certs", "--dir", s.dir+"/certs", "--fleet", path, "--sources", "any")
	require.NoError(t, err)
	t.Logf("terrace certs: %v", since(began))

	fleet, err := launch.ReadFleet(path)
	require.NoError(t, err)
	seats := func(role wire.Role) (seats []seat) {
		for rank, p := range launch.Describe(fleet.WithRole(role)) {
			seat := seat{Identity: wire.Identity{Role: role, ID: p.ID}, Certs: filepath.Join(s.dir, "certs", p.Machine), Region: p.Region, Rank: rank}
			if p.Region != "" {
				seat.RoundTrip = roundTrips[p.Region[1]-'0']
			}
			seats = append(seats, seat)
		}
		return seats
	}
	s.agents, s.aggregators, s.engines = seats(wire.Agent), seats(wire.Aggregator), seats(wire.Engine)
	for i := range 3 {
		s.controllers = append(s.controllers, fmt.Sprintf("https://%s:%d", s.address, 8810+i))
	}

	start := exec.Command(s.binary, "start", "--new-store", "--fleet", path, "--machine", "core", "--data", s.dir+"/core", "--certs", s.dir+"/certs/core")
	start.Stderr, start.SysProcAttr = t.Output(), rig.DieWithParent()
	require.NoError(t, start.Start())
	t.Cleanup(func() {
		assert.NoError(t, start.Process.Signal(syscall.SIGTERM))
		assert.NoError(t, start.Wait())
		nodelogs.Report(t, s.dir+"/core/logs/*.log")
	})
	cluster.Attach(t, s.binary, s.dir+"/core/endpoints.json")
	return s
}

func since(began time.Time) time.Duration { return time.Since(began).Round(time.Millisecond) }

func (s *site) credential(of seat) *certs.Credential {
	credential, err := certs.Load(of.Certs, of.Identity)
	assert.NoError(s, err)
	return credential
}

func (s *site) client(of seat, received *tally) *controlapi.Client {
	return of.client(s.credential(of), s.controllers, received)
}

// client is the one that a real node in that seat has, behind its region's delay.
func (s seat) client(credential *certs.Credential, controllers []string, received *tally) *controlapi.Client {
	first := s.Rank % len(controllers)
	return &controlapi.Client{
		Transport: distant{wire.HTTPTransport{Client: node.PeerClient(credential)}, s.RoundTrip, received},
		URLs:      slices.Concat(controllers[first:], controllers[:first]),
	}
}

func (s *site) rawURL() string { return "https://" + s.address + ":8510" }

func (s *site) raw(of seat) *storeapi.Client {
	store, err := storeapi.NewClient(storeapi.Config{Addresses: []string{s.rawURL()}, HTTP: node.PeerClient(s.credential(of))})
	require.NoError(s, err)
	return store
}

// distant adds a round trip to each call, and counts the bytes of the replies.
type distant struct {
	wire.Transport
	roundTrip time.Duration
	received  *tally
}

func (d distant) RoundTrip(ctx context.Context, to wire.Peer, method string, request []byte) ([]byte, error) {
	await.Sleep(ctx, d.roundTrip/2)
	reply, err := d.Transport.RoundTrip(ctx, to, method, request)
	d.received.add(0, len(reply), nil)
	await.Sleep(ctx, d.roundTrip/2)
	return reply, err
}

// tally collects calls of one kind.
type tally struct {
	mu            sync.Mutex
	times         []time.Duration
	bytes, failed int
}

func (t *tally) add(took time.Duration, bytes int, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.times, t.bytes = append(t.times, took), t.bytes+bytes
	if err != nil {
		t.failed++
	}
}

// take returns what was collected, with the times sorted, and starts again.
func (t *tally) take() (times []time.Duration, bytes, failed int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	times, bytes, failed = t.times, t.bytes, t.failed
	t.times, t.bytes, t.failed = nil, 0, 0
	slices.Sort(times)
	return times, bytes, failed
}

func (t *tally) String() string {
	times, _, failed := t.take()
	if len(times) == 0 {
		return "none"
	}
	at := func(percent int) time.Duration { return times[(len(times)-1)*percent/100].Round(time.Millisecond) }
	return fmt.Sprintf("%d, p50 %v, p99 %v, max %v, %d failed", len(times), at(50), at(99), at(100), failed)
}

func (s *site) processes() []rig.Process {
	endpoints, err := rig.ReadEndpoints(s.dir + "/core/endpoints.json")
	require.NoError(s, err)
	return slices.DeleteFunc(endpoints.Processes, func(p rig.Process) bool { return p.Role != string(wire.Controller) })
}

// usage describes what the controllers used while f ran.
func (s *site) usage(f func()) string {
	ctx, stop := context.WithCancel(s.Context())
	defer stop()
	var (
		sampling sync.WaitGroup
		roles    map[string]rig.Usage
		files    int
	)
	sampling.Go(func() {
		var err error
		roles, err = rig.Measure(ctx, s.dir+"/core/endpoints.json")
		assert.NoError(s, err)
	})
	sampling.Go(func() {
		for await.Sleep(ctx, 250*time.Millisecond) {
			for _, p := range s.processes() {
				if process, err := procfs.NewProc(p.PID); err == nil {
					open, _ := process.FileDescriptorsLen() // it may just have been killed
					files = max(files, open)
				}
			}
		}
	})
	f()
	stop()
	sampling.Wait()
	u := roles[string(wire.Controller)]
	store := roles[string(wire.Raw)]
	return fmt.Sprintf("%.2f cores in all; at most %.2f cores, %s and %d files each\nstore: %.2f cores, %s",
		u.Cores, u.MostCores, humanize.IBytes(u.MostPrivate), files, store.Cores, humanize.IBytes(store.MostPrivate))
}
