package budgets

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

const mebibyte = 1 << 20

// rawCeiling keeps the raw store of a large test from taking most of the machine. It changes no role that has a budget.
const rawCeiling = "--max-memory=raw=7GiB"

// overhead is the memory that a process has besides its budget under a heavy plan. journal/measurements/figures-of-the-parts.md states these.
var overhead = map[string]uint64{"agent": 64 * mebibyte, "aggregator": 64 * mebibyte, "engine": 320 * mebibyte}

// overheadSeries is how many series an agent takes in within its overhead.
const overheadSeries = 250_000

func TestMain(m *testing.M) { cluster.Main(m) }

func long(t *testing.T) {
	t.Helper()
	longtest.Skip(t)
	t.Parallel()
}

// watched is a cluster whose nodes must stay within their budgets until the test ends.
type watched struct {
	*cluster.Cluster
	t *testing.T
	// agentSeries, if it is more than overheadSeries, raises the overhead of an agent in proportion.
	agentSeries int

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
	ownCeilings := slices.ContainsFunc(config.Args, func(arg string) bool { return strings.HasPrefix(arg, "--max-memory") && arg != rawCeiling })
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
			allowed := overhead[role]
			if role == "agent" {
				allowed *= uint64(max(c.agentSeries/overheadSeries, 1))
			}
			if !ownCeilings {
				assert.LessOrEqual(t, c.private[role], c.budget[role]+allowed, role)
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

// phase runs a part of a test, and logs its time and what the busiest node of each role took.
func (c *watched) phase(name string, run func()) {
	c.t.Helper()
	began, before := time.Now(), c.processorSeconds()
	run()
	took, cores := time.Since(began), map[string]float64{}
	for i, after := range c.processorSeconds() {
		role := c.Processes[i].Role
		cores[role] = max(cores[role], (after-before[i])/took.Seconds())
	}
	c.t.Logf("%s took %v", name, took.Round(time.Second))
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, role := range slices.Sorted(maps.Keys(cores)) {
		c.t.Logf("  %-10s %.2f cores, peak so far %s", role, cores[role], humanize.IBytes(c.private[role]))
	}
}

// processorSeconds returns those that each of Processes has used.
func (c *watched) processorSeconds() (seconds []float64) {
	for _, p := range c.Processes {
		process, err := procfs.NewProc(p.PID)
		require.NoError(c.t, err)
		stat, err := process.Stat()
		require.NoError(c.t, err)
		seconds = append(seconds, stat.CPUTime())
	}
	return seconds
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

// installed returns the report on the newest generation.
func (c *watched) installed() (report planner.Report) {
	c.t.Helper()
	text, err := cluster.Get(c.Query[0] + admin.Prefix + "plan")
	require.NoError(c.t, err)
	var plans admin.Plans
	require.NoError(c.t, json.Unmarshal(text, &plans))
	require.NoError(c.t, json.Unmarshal(cmp.Or(plans.Staged, plans.Active).Report, &report))
	return report
}

// write sends n series to an agent, in batches of the size that Prometheus sends.
func (c *watched) write(agent, n int, series func(i int) prompb.TimeSeries) {
	c.t.Helper()
	var batch []prompb.TimeSeries
	for i := range n {
		batch = append(batch, series(i))
		if len(batch) == 2000 || i == n-1 {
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
