//go:build linux

package upgrade

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/nodelogs"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// ring is three replicas of Cortex, as release 8b12857 configured and started them.
type ring struct {
	dir      string
	urls     []string
	replicas []*rig.Child
}

func startRing(t *testing.T, cores rig.Cores) *ring {
	cortex, err := peers.Binary(peers.Cortex)
	require.NoError(t, err)
	launcher := trial.Released(t, peers.ThirdRelease)
	settings, err := rig.Command(t.Context(), "git", "show", "8b12857:deploy/cortex/cortex.yaml")
	require.NoError(t, err)
	free := func() string {
		number, err := port.Free()
		require.NoError(t, err)
		return fmt.Sprint(number)
	}
	r := &ring{dir: t.TempDir()}
	gossip := []string{free(), free(), free()}
	for i := range gossip {
		web, log := free(), filepath.Join(t.TempDir(), "log")
		command := exec.Command(launcher, "cortex", cortex, "-config.file", cluster.File(t, "cortex.yaml", string(settings)), "-config.expand-env")
		command.Dir = r.dir
		command.Env = append(os.Environ(), fmt.Sprint("NAME=replica-", i), "DATA="+r.dir, "PEERS=127.0.0.1:"+strings.Join(gossip, ",127.0.0.1:"),
			"HTTP_PORT="+web, "GRPC_PORT="+free(), "GOSSIP_PORT="+gossip[i])
		child, err := cores.Spawn(command, log)
		require.NoError(t, err)
		t.Cleanup(func() {
			_ = child.Stop(syscall.SIGKILL) // It may have been stopped.
			nodelogs.Report(t, log)
		})
		r.urls, r.replicas = append(r.urls, "http://127.0.0.1:"+web), append(r.replicas, child)
	}
	return r
}

func (r *ring) awaitReady(t *testing.T) {
	for _, address := range r.urls {
		require.NoError(t, cluster.Await("Cortex is ready", func() error {
			page, err := cluster.Get(address + "/ingester/ring")
			if err != nil || strings.Count(string(page), "ACTIVE") < len(r.urls) {
				return fmt.Errorf("the ring is not whole: %w", err)
			}
			_, err = cluster.Get(address + "/ready")
			return err
		}))
	}
}

// moveToBucket has each replica upload its head as blocks, and deletes its own copies, as its retention would.
func (r *ring) moveToBucket(t *testing.T) (deleteCopies func()) {
	for _, address := range r.urls {
		response, err := http.Post(address+"/ingester/flush?wait=true", "", nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	uploaded, err := filepath.Glob(r.dir + "/blocks/fake/*/meta.json")
	require.NoError(t, err)
	require.NotEmpty(t, uploaded)
	return func() {
		for _, meta := range uploaded {
			copies, _ := filepath.Glob(filepath.Join(r.dir, "*", "tsdb", "fake", filepath.Base(filepath.Dir(meta))))
			for _, dir := range copies {
				require.NoError(t, os.RemoveAll(dir))
			}
		}
	}
}

func addresses(path string, rings ...*ring) string {
	var lists []string
	for _, r := range rings {
		lists = append(lists, strings.Join(r.urls, path+",")+path)
	}
	return strings.Join(lists, ";")
}

func TestTheMoveFromTwoRingsOfCortex(t *testing.T) {
	forEachRelease(t, releasesToConvert, func(t *testing.T, release peers.Program) {
		s := newSite(t, trial.Released(t, release))
		rings := []*ring{startRing(t, s.config.Cores), startRing(t, s.config.Cores)}
		for _, r := range rings {
			r.awaitReady(t)
		}
		s.config.Args = []string{"--raw-url", addresses("/prometheus", rings...), "--raw-write-url", addresses("/api/v1/push", rings...)}
		s.start()
		s.install(lastPlan)
		s.writeHosts(30*time.Hour, 2*time.Hour)
		deleteCopies := []func(){rings[0].moveToBucket(t), rings[1].moveToBucket(t)}
		s.writeHosts(2*time.Hour, time.Hour)
		s.writePair(time.Hour, 10*time.Minute)
		// One replica of each ring misses the newest samples.
		for i, r := range rings {
			require.NoError(t, r.replicas[i].Stop(syscall.SIGKILL))
		}
		s.writeHosts(time.Hour, 10*time.Minute)
		before := s.show()
		s.stop()
		for i, r := range rings {
			for _, replica := range r.replicas {
				_ = replica.Stop([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[i]) // One has been killed.
			}
			deleteCopies[i]()
		}

		files := fingerprint(t, rings[0].dir, rings[1].dir)
		s.requireRefused("To move:", "up", "--data", s.data())
		store := filepath.Join(t.TempDir(), "store")
		_, err := exec.LookPath("minio")
		if err == nil {
			store = buckettest.StartMinIO(t).NewLocation(t)
		}
		move := []string{"upgrade", "--store", store, "--logs", "4", s.data(), rings[0].dir}
		s.requireRefused("Cortex's ring 1", move...)
		ingesters, err := filepath.Glob(rings[1].dir + "/replica-*")
		require.NoError(t, err)
		s.requireRefused("in no bucket that was given", append(move, ingesters...)...)
		output, err := s.run(append(move, rings[1].dir)...)
		require.NoError(t, err, output)
		require.Equal(t, files, fingerprint(t, rings[0].dir, rings[1].dir))

		s.usePresentSource()
		s.config.Args = []string{"--bucket", store}
		s.start()
		require.Equal(t, before.samples, s.show().samples)
		s.requireLastPlan()
		s.writeHosts(10*time.Minute, 0)
		require.Empty(t, s.requireAcknowledged())
		s.stop()
	})
}

func TestAFleetDescriptionThatNamesCortexGetsTheSteps(t *testing.T) {
	long(t)
	fleet := cluster.File(t, "fleet.yaml", `
raw_store: {url: "http://127.0.0.1:9009/prometheus", write_url: "http://127.0.0.1:9009/api/v1/push"}
machines: [{name: one, address: 127.0.0.1, run: {controller: 1, aggregator: 1, engine: 1, agent: 1}}]`)
	s := newSite(t, "")
	s.requireRefused("terrace upgrade --store", "start", "--fleet", fleet, "--machine", "one", "--data", s.data())
}
