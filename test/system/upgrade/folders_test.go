//go:build linux

package upgrade

import (
	"bufio"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

const firstPlan = "queries: [{name: first, expr: 'max(jobs_total)'}]"

func TestTerraceUpOpensAFolderWholeThoughTheUpgradeIsKilled(t *testing.T) {
	forEachRelease(t, releasesToConvert, func(t *testing.T, release peers.Program) {
		s := newSite(t, trial.Released(t, release))
		s.start()
		s.install(firstPlan)
		s.writeHosts(4*time.Hour, 10*time.Minute)
		s.writeHosts(30*time.Hour, 4*time.Hour)
		s.writePair(time.Hour, 10*time.Minute)
		s.write(s.running.RawQuery+"/api/v1/write?direct=true", s.counter(time.Hour, 0, "direct_total", "host", "direct"))
		s.install(lastPlan)
		s.terrace("wait")
		before := s.show()
		require.Contains(t, before.metadata.Data, "jobs_total")
		s.requireRefused("is running", "upgrade", s.data())
		s.stop()

		oldFiles := []string{s.data("raw", "tsdb"), s.data("raw", "*.json"), s.data("*", "etcd")}
		files := fingerprint(t, oldFiles...)
		s.usePresentSource()
		s.killUpgrades()
		s.start()
		require.Equal(t, before, s.show())
		s.requireLastPlan()
		response, err := http.Post(s.running.RawQuery+"/terrace/v1/write", "", nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, "an agent that was not upgraded must retry")

		s.writeHosts(10*time.Minute, 0)
		s.writePair(10*time.Minute, 0)
		s.terrace("wait")
		require.Empty(t, s.requireAcknowledged())
		// This window has samples from both sides of the upgrade.
		s.requireFromSummaries(jobsRate, 8*time.Minute, float64(len(hosts)))
		if release != peers.FirstRelease { // The first release knew no pairs, and showed both replicas.
			s.requireFromSummaries(pairedRate, 8*time.Minute, 1)
		}

		s.install(firstPlan)
		s.stop()
		s.start()
		require.Empty(t, s.requireAcknowledged())
		s.terrace("wait")
		require.Equal(t, "summary", s.ask("max(jobs_total)", s.now, "").Terrace.Source, "the old plan does not come back")
		require.Equal(t, files, fingerprint(t, oldFiles...))
	})
}

// killUpgrades kills terrace up ever later in its upgrade, until one has ended. No raw node starts in between.
func (s *site) killUpgrades() {
	s.killUpgrade("Reading the logs", 0)
	kills := 0
	for delay := time.Duration(0); ; delay += delay/4 + 2*time.Millisecond {
		s.requireRefused("terrace upgrade", "raw", "--data", s.data("raw"), "--listen", "127.0.0.1:0")
		s.killUpgrade("with external labels", delay) // It says so just before its first write.
		unfinished, _ := filepath.Glob(s.data("raw", "store", "upgrading", "*"))
		_, err := os.Stat(s.data("raw", "upgraded"))
		if err == nil && len(unfinished) == 0 {
			break
		}
		kills += min(1, len(unfinished))
	}
	s.Logf("%d kills left a part of a store", kills)
	require.Positive(s, kills)
}

// killUpgrade kills terrace up some time after it has printed a text.
func (s *site) killUpgrade(text string, delay time.Duration) {
	up := exec.CommandContext(s.Context(), s.config.Binary, "up", "--data", s.data(), "--agents", "2", "--aggregators", "1", "--engines", "1")
	up.SysProcAttr = rig.DieWithParent()
	output, err := up.StderrPipe()
	require.NoError(s, err)
	require.NoError(s, up.Start())
	printed := ""
	for lines := bufio.NewScanner(output); !strings.Contains(printed, text) && lines.Scan(); {
		printed += lines.Text() + "\n"
	}
	time.Sleep(delay)
	require.NoError(s, up.Process.Kill())
	require.ErrorContains(s, up.Wait(), "killed", printed)
	require.Contains(s, printed, text)
}

func TestTerraceStartOpensTheFolderOfAKilledCluster(t *testing.T) {
	forEachRelease(t, releasesToConvert, func(t *testing.T, release peers.Program) {
		var scrapes atomic.Int64
		target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "text/plain; version=0.0.4")
			fmt.Fprintln(w, "scrape_number", scrapes.Add(1))
		}))
		defer target.Close()
		scraping := cluster.File(t, "scrape.yaml", fmt.Sprintf("scrape_configs: [{job_name: j, scrape_interval: 1s, static_configs: [{targets: [%q]}]}]", target.Listener.Addr()))
		s := newSite(t, trial.Released(t, release))
		s.config.Args = []string{"--machine", "one"}
		s.config.Fleet = cluster.File(t, "fleet.yaml", fmt.Sprintf(`
source_labels: [node]
roles: {agent: {flags: {scrape_config: %q}}}
machines: [{name: one, address: %s, run: {raw: 1, controller: 3, aggregator: 1, engine: 1, agent: 1}}]`, scraping, cluster.LoopbackAddress()))
		s.start()
		s.install(firstPlan)
		s.writeHosts(30*time.Hour, 0)
		s.writePair(time.Hour, 0)
		before := s.show()
		s.stop()
		restoreDatabases := saveFiles(t, s.data("*", "etcd", "member", "snap", "db"))
		s.start()
		s.install(lastPlan)

		// Scrapes wait while the store is paused.
		_, err := s.running.Signal(s.running.IDs("raw")[0], syscall.SIGSTOP)
		require.NoError(t, err)
		waiting := scrapes.Load() + 1
		require.Eventually(t, func() bool { return scrapes.Load() > waiting+4 }, time.Minute, 50*time.Millisecond)
		s.kill()
		// The last plan is now only in etcd's logs, as after a kill just after its install.
		restoreDatabases()

		s.usePresentSource()
		s.start()
		require.Equal(t, before, s.show())
		require.Empty(t, s.requireAcknowledged())
		s.requireLastPlan()
		if release != peers.FirstRelease { // The first release kept no scrape on its disk.
			s.requireScrapes(waiting, waiting+3)
		}
	})
}

// requireScrapes waits until some scrapes are in the one series of their target.
func (s *site) requireScrapes(first, last int64) {
	s.await("the scrapes are stored", func() error {
		result := s.ask("scrape_number[1h]", time.Now(), "raw").Data.Result
		require.Len(s, result, 1)
		for number := first; number <= last; number++ {
			if !slices.ContainsFunc(result[0].Values, func(point []any) bool { return point[1] == fmt.Sprint(number) }) {
				return fmt.Errorf("%d is not among %v", number, result[0].Values)
			}
		}
		return nil
	})
}

// saveFiles returns a function that puts back what matches a pattern.
func saveFiles(t *testing.T, pattern string) (restore func()) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	saved := t.TempDir()
	copyAll := func(from, to string) {
		require.NoError(t, os.RemoveAll(to))
		_, err := rig.Command(t.Context(), "cp", "-a", from, to)
		require.NoError(t, err)
	}
	for i, path := range paths {
		copyAll(path, filepath.Join(saved, fmt.Sprint(i)))
	}
	return func() {
		for i, path := range paths {
			copyAll(filepath.Join(saved, fmt.Sprint(i)), path)
		}
	}
}

func TestThePlanComesFromAMajorityOfTheControllers(t *testing.T) {
	long(t)
	s := newSite(t, trial.Released(t, peers.ThirdRelease))
	s.start()
	s.install(firstPlan)
	s.writeHosts(30*time.Hour, 0)
	s.stop()
	restoreFirst := saveFiles(t, s.data("controller-0"))
	s.start()
	s.install(lastPlan)
	s.stop()
	restoreFirst()

	s.requireRefused("no controller's catalog", "upgrade", s.data("raw"))
	copied := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(copied, os.DirFS(s.data("controller-0"))))
	s.requireRefused("only 1 of 3 controllers", "upgrade", s.data("raw"), s.data("controller-0"), copied)
	output, err := s.run("upgrade", s.data("raw"), s.data("controller-0"), s.data("controller-1"), s.data("controller-2"))
	require.NoError(t, err, output)
	s.usePresentSource()
	s.config.Args = []string{"--demo"} // Its queries must not replace a plan that is still to be staged.
	s.start()
	s.requireLastPlan()
}

func TestALossIsMendedBeforeTheUpgradeOrWarnedOfAfterIt(t *testing.T) {
	long(t)
	s := newSite(t, trial.Released(t, peers.ThirdRelease))
	s.start()
	s.writeHosts(time.Hour, 30*time.Minute)
	s.stop()
	restoreStore := saveFiles(t, s.data("raw"))
	s.start()
	s.writeHosts(30*time.Minute, 0)
	// No agent can send this again. The catalog notes it, with the store's pulse, before it is acknowledged.
	s.write(s.running.RawQuery+"/api/v1/write?direct=true", s.counter(time.Hour, 0, "direct_total", "host", "direct"))
	s.stop()
	restoreStore()
	s.requireRefused("an old copy", "up", "--data", s.data())

	s.start()
	s.await("the loss is a lasting one", func() error {
		status, err := rig.Command(t.Context(), s.config.Binary, "status", "--json", "--url", s.running.Query[0])
		if err == nil && !strings.Contains(string(status), "raw_loss_lasting") {
			return fmt.Errorf("%s", status)
		}
		return err
	})
	require.NotEmpty(t, s.requireAcknowledged())
	s.stop()

	s.usePresentSource()
	s.start()
	// For its first minutes, a gap refuses what is not for drawing.
	var drawn answer
	s.get("/api/v1/query", map[string][]string{"query": {"count(jobs_total)"}, "time": {fmt.Sprint(s.now.Unix())}, "draw": {"true"}}, &drawn)
	require.NotEmpty(t, drawn.Warnings)
	output, err := s.run("store", "clear-gap", "--all", "--no-wait", "--url", s.running.RawQuery)
	require.NoError(t, err, output)
	require.Contains(t, output, "the earlier store may have lost writes")
	s.await("the warning ends", func() error {
		warnings := s.requireAcknowledged()
		if len(warnings) > 0 {
			return fmt.Errorf("%q", warnings)
		}
		return nil
	})
}

var everyBackup = flag.Bool("every-backup", false, "Also start on backups of the first two releases. Each waits two minutes for its gap.")

func TestTerraceUpStartsOnABackupFromBeforeItsUpgrade(t *testing.T) {
	releases := maps.Clone(releasesToConvert)
	maps.DeleteFunc(releases, func(_ string, release peers.Program) bool { return !*everyBackup && release != peers.ThirdRelease })
	forEachRelease(t, releases, startsOnAnEarlierBackup)
}

func startsOnAnEarlierBackup(t *testing.T, release peers.Program) {
	s, backup := newSite(t, trial.Released(t, release)), t.TempDir()
	s.start()
	s.install(firstPlan)
	s.writeHosts(time.Hour, 10*time.Minute)
	s.stop()
	require.NoError(t, os.CopyFS(backup, os.DirFS(s.data("raw"))))
	s.usePresentSource()
	s.start()
	s.writeHosts(10*time.Minute, 0)
	s.stop()

	require.NoError(t, os.RemoveAll(s.data("raw")))
	require.NoError(t, os.CopyFS(s.data("raw"), os.DirFS(backup)))
	s.start()
	s.terrace("wait")
	require.NotEmpty(t, s.requireAcknowledged(), "answers warn of what the agents may not have had")
}
