package browser

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

var regions = []string{"ap", "eu", "us"}

// regional is a cluster with a core machine, and an agent and an aggregator in each region.
// Each agent has one host, web-REGION, which goes on sending.
type regional struct {
	*cluster.Cluster
	t        *testing.T
	dir      string
	machines map[string]*cluster.Cluster
}

func startRegions(t *testing.T) *regional {
	t.Helper()
	binary, dir := cluster.Binary(t, "terrace"), t.TempDir()
	text := fmt.Sprintf("machines:\n- {name: core, address: %s, run: {raw: 1, controller: 1, engine: 1}}\n", cluster.LoopbackAddress())
	for _, region := range regions {
		text += fmt.Sprintf("- {name: %s, address: %s, region: %[1]s, run: {agent: 1, aggregator: 1}}\n", region, cluster.LoopbackAddress())
	}
	fleet, names := cluster.File(t, "fleet.yaml", text), append([]string{"core"}, regions...)
	for _, name := range names {
		command := exec.Command(binary, "start", "--fleet", fleet, "--machine", name, "--data", filepath.Join(dir, name))
		supervisor, err := rig.Spawn(command, filepath.Join(dir, name+".log"))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, supervisor.Stop(syscall.SIGTERM)) })
	}
	r := &regional{t: t, dir: dir, machines: map[string]*cluster.Cluster{}}
	for _, name := range names {
		r.machines[name] = cluster.Attach(t, binary, filepath.Join(dir, name, "endpoints.json"))
	}
	r.Cluster = r.machines["core"]
	for _, region := range regions {
		r.keepSending(region)
	}
	queries := []string{rates}
	for minutes := range 11 {
		queries = append(queries, fmt.Sprintf("max(rate(requests_total[%dm]))", 1+minutes))
	}
	r.run("plan", "install", cluster.QueryFile(t, queries...))
	r.Wait()
	return r
}

// keepSending repeats what was not acknowledged, as a sender's queue does.
func (r *regional) keepSending(region string) {
	machine, start := r.machines[region], time.Now().Add(-20*time.Minute).Truncate(time.Minute)
	labels := []string{"__name__", "requests_total", "host", "web-" + region, "service", "checkout"}
	machine.Write(0, cluster.Steady(start, time.Now(), labels...))
	var sender sync.WaitGroup
	r.t.Cleanup(sender.Wait)
	sender.Go(func() {
		for await.Sleep(r.t.Context(), 3*time.Second) {
			machine.Offer(2*time.Second, 0, cluster.Steady(start, time.Now(), labels...))
		}
	})
}

func (r *regional) signal(signal syscall.Signal, role string, machines ...string) {
	for _, name := range machines {
		processes := r.machines[name].Processes
		i := slices.IndexFunc(processes, func(p rig.Process) bool { return p.Role == role })
		require.NoError(r.t, syscall.Kill(processes[i].PID, signal))
	}
}

// pause freezes the nodes of a role on some machines, until resume is called or the test ends.
func (r *regional) pause(role string, machines ...string) (resume func()) {
	resume = sync.OnceFunc(func() { r.signal(syscall.SIGCONT, role, machines...) })
	r.t.Cleanup(resume)
	r.signal(syscall.SIGSTOP, role, machines...)
	return resume
}

func (r *regional) run(args ...string) string {
	r.t.Helper()
	out, err := r.Terrace(args...)
	require.NoError(r.t, err)
	return string(out)
}

// awaitProblem waits until terrace status has that one, and no other.
func (r *regional) awaitProblem(code string) {
	r.t.Helper()
	require.NoError(r.t, cluster.Await("the only problem is "+code, func() error {
		var status admin.Status
		require.NoError(r.t, json.Unmarshal([]byte(r.run("status", "--json")), &status))
		if len(status.Problems) != 1 || status.Problems[0].Code != code {
			return fmt.Errorf("they are %v", status.Problems)
		}
		return nil
	}))
}

// openRegions shows the Fleet page of such a cluster, once it is well.
func openRegions(t *testing.T) (*tab, *regional) {
	t.Helper()
	t.Parallel()
	chromium(t)
	r := startRegions(t)
	b := open(t, engineOf(t, r.Cluster))
	b.visit("#/fleet")
	b.expect(".top", "0 late", "0 problems")
	b.expect(section("Regions"), regions...)
	return b, r
}
