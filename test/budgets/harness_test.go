package budgets

import (
	"context"
	"encoding/json"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/cluster"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

const mebibyte = 1 << 20

// overhead is the memory that a process has besides its budget under a heavy plan. docs/planning.md states these.
var overhead = map[string]uint64{"agent": 64 * mebibyte, "aggregator": 64 * mebibyte, "engine": 320 * mebibyte}

func TestMain(m *testing.M) { cluster.Main(m) }

func long(t *testing.T) {
	t.Helper()
	if os.Getenv("TERRACE_TEST_LONG") != "1" {
		t.Skip("set TERRACE_TEST_LONG=1 to run this test of hundreds of thousands of series")
	}
	t.Parallel()
}

// watched is a cluster whose nodes must stay within their budgets until the test ends.
type watched struct {
	*cluster.Cluster
	t *testing.T

	mu sync.Mutex
	// private and metered have each role's peak: of anonymous resident memory, and of what its nodes report.
	private, metered, budget map[string]uint64
	// ceiling is what each role states of itself.
	ceiling map[string]uint64
	// peaks has one for each of Processes.
	peaks []peak
}

// start returns a cluster whose nodes must never pass their ceilings. Unless the config sets those, they must also keep to their overheads.
func start(t *testing.T, config rig.Config) *watched {
	t.Helper()
	c := &watched{Cluster: cluster.Start(t, config), t: t, private: map[string]uint64{}, metered: map[string]uint64{}, budget: map[string]uint64{}}
	c.ceiling = map[string]uint64{}
	for _, p := range c.Processes {
		c.ceiling[p.Role] = ceilingOf(t, p)
		c.peaks = append(c.peaks, peak{pid: p.PID})
	}
	ownCeilings := slices.ContainsFunc(config.Args, func(arg string) bool { return strings.HasPrefix(arg, "--max-memory") })
	ctx, stop := context.WithCancel(context.Background())
	var watchers sync.WaitGroup
	every := func(pause time.Duration, sample func(context.Context)) {
		watchers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(pause) {
				sample(ctx)
			}
		})
	}
	every(20*time.Millisecond, c.sampleKernel)
	every(time.Second, c.sampleMeters)
	t.Cleanup(func() {
		stop()
		watchers.Wait()
		c.sampleKernel(context.Background())
		c.sampleMeters(context.Background())
		now, err := rig.ReadEndpoints(c.Config.EndpointsFile())
		require.NoError(t, err)
		assert.Equal(t, c.Processes, now.Processes, "no node was restarted")
		for _, role := range slices.Sorted(maps.Keys(overhead)) {
			t.Logf("%-10s budget %s, meter %s, private memory %s", role, humanize.IBytes(c.budget[role]), humanize.IBytes(c.metered[role]), humanize.IBytes(c.private[role]))
			assert.LessOrEqual(t, c.metered[role], c.budget[role], role)
			if !ownCeilings {
				assert.LessOrEqual(t, c.private[role], c.budget[role]+overhead[role], role)
			}
		}
		for _, role := range slices.Sorted(maps.Keys(c.ceiling)) {
			t.Logf("%-10s ceiling %s, private memory %s", role, humanize.IBytes(c.ceiling[role]), humanize.IBytes(c.private[role]))
			assert.LessOrEqual(t, c.private[role], c.ceiling[role], role)
		}
	})
	return c
}

func ceilingOf(t *testing.T, p rig.Process) uint64 {
	text, err := cluster.Get(p.URL + "/metrics")
	require.NoError(t, err)
	stated := regexp.MustCompile(`(?m)^terrace_memory_ceiling_bytes (.+)$`).FindSubmatch(text)
	require.NotNil(t, stated, "%s states no ceiling", p.ID)
	ceiling, err := strconv.ParseFloat(string(stated[1]), 64)
	require.NoError(t, err)
	return uint64(ceiling)
}

func (c *watched) sampleKernel(context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, p := range c.Processes {
		_ = c.peaks[i].read() // A node that died fails the test at its end.
		c.private[p.Role] = max(c.private[p.Role], c.peaks[i].bytes)
	}
}

func (c *watched) sampleMeters(ctx context.Context) {
	out, err := rig.Command(ctx, c.Config.Binary, "status", "--json", "--url", c.Query[0])
	var status admin.Status
	if err != nil || json.Unmarshal(out, &status) != nil {
		return // With no status at all, the budgets stay zero and the test fails.
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, tier := range status.Tiers {
		role := string(tier.Tier)
		c.metered[role], c.budget[role] = max(c.metered[role], uint64(tier.Memory)), max(c.budget[role], uint64(tier.Budget))
	}
}

func (c *watched) status() (status admin.Status) {
	c.t.Helper()
	out, err := c.Terrace("status", "--json")
	require.NoError(c.t, err)
	require.NoError(c.t, json.Unmarshal(out, &status))
	return status
}

// await returns the first status that done accepts.
func (c *watched) await(done func(admin.Status) bool) admin.Status {
	c.t.Helper()
	for ctx := c.Context(); ; time.Sleep(200 * time.Millisecond) {
		status := c.status()
		if done(status) {
			return status
		}
		require.NoError(c.t, ctx.Err(), "%+v", status)
	}
}

func (c *watched) check(file string) (report planner.Report) {
	c.t.Helper()
	out, _ := c.Terrace("plan", "check", "--json", file) // A refusal exits 1, and is a report too.
	require.NoError(c.t, json.Unmarshal(out, &report), "%s", out)
	return report
}

func (c *watched) install(file string) {
	c.t.Helper()
	_, err := c.Terrace("plan", "install", file)
	require.NoError(c.t, err)
}

// write sends n series to an agent, in batches of the size that Prometheus sends.
func (c *watched) write(agent, n int, series func(i int) prompb.TimeSeries) {
	c.t.Helper()
	var batch []prompb.TimeSeries
	for i := range n {
		if batch = append(batch, series(i)); len(batch) == 2000 || i == n-1 {
			c.Write(agent, batch...)
			batch = batch[:0]
		}
	}
}

func (c *watched) ask(expr string, at time.Time, source string) *check.Response {
	c.t.Helper()
	r := load.Instant(expr, at)
	r.Source = source
	return c.Ask(r)
}

func gauge(at time.Time, value float64, labels ...string) prompb.TimeSeries {
	return cluster.Series(at, at, func(time.Duration) float64 { return value }, labels...)
}

// justNow returns a grid time that is sealed.
func justNow() time.Time { return time.Now().Add(-10 * time.Second).Truncate(15 * time.Second) }
