//go:build linux

package upgrade

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/peers"
)

func TestAStoreOfAnEarlierReleaseOpensWhole(t *testing.T) {
	forEachRelease(t, releasesWithLogs, storeOpensWhole)
}

func storeOpensWhole(t *testing.T, release peers.Program) {
	for name, c := range map[string]struct {
		inBucket bool
		end      func(*site)
	}{
		"a stopped folder": {end: (*site).stop},
		"a killed folder":  {end: (*site).kill},
		"a killed bucket":  {end: (*site).kill, inBucket: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, trial.Released(t, release))
			if c.inBucket {
				s.useABucket()
			}
			s.start()
			s.writeHosts(30*time.Hour, 10*time.Minute)
			s.writePair(time.Hour, 10*time.Minute)
			_, err := rig.Command(t.Context(), s.config.Binary, "import", "--url", s.running.RawQuery, pastPods(t, 10, s.now.Add(-35*time.Hour)))
			require.NoError(t, err)
			s.install(lastPlan)
			s.terrace("wait")
			before := s.show()
			c.end(s)

			s.usePresentSource()
			s.start()
			require.Equal(t, before, s.show())
			s.requireLastPlan()
			s.writeHosts(10*time.Minute, 0)
			s.writePair(10*time.Minute, 0)
			s.terrace("wait")
			require.Empty(t, s.requireAcknowledged())
			// This window has samples from both sides of the upgrade.
			s.requireFromSummaries(jobsRate, 8*time.Minute, float64(len(hosts)))
			s.requireFromSummaries(pairedRate, 8*time.Minute, 1)
		})
	}
}

func TestABackupOfAnEarlierReleaseIsRestored(t *testing.T) {
	forEachRelease(t, releasesWithLogs, backupIsRestored)
}

func backupIsRestored(t *testing.T, release peers.Program) {
	for name, newPlace := range map[string]func(*testing.T) string{
		"from a folder": func(t *testing.T) string { return filepath.Join(t.TempDir(), "backup") },
		"from a bucket": func(t *testing.T) string { return buckettest.StartMinIO(t).NewLocation(t) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startRawNode(t, release)
			backup := newPlace(t)
			n.command("import", "--url", n.url, pastPods(t, 100, time.Now().Add(-72*time.Hour)))
			n.write(n.readings(5))
			n.command("backup", n.store(), backup)
			n.write(n.readings(5))

			n.upgrade()
			n.command("restore", "--replace", backup, n.store())
			n.start()
			n.requireSamples("pod_up", 100)
			n.requireSamples("temperature", 5*sensors)
			n.write(n.readings(1))
		})
	}
}

func TestAgentsResendWhatTheyTookUnderAnEarlierRelease(t *testing.T) {
	forEachRelease(t, releasesWithLogs, agentsResend)
}

func agentsResend(t *testing.T, release peers.Program) {
	s := newSite(t, trial.Released(t, release))
	store, backup := s.data("raw", "store"), filepath.Join(t.TempDir(), "backup")
	s.start()
	_, err := rig.Command(t.Context(), s.config.Binary, "backup", store, backup)
	require.NoError(t, err)
	s.writeHosts(time.Hour, 30*time.Minute)
	s.stop() // Those samples are now in checkpoints, and the next stay in write-ahead logs.
	s.start()
	s.writeHosts(30*time.Minute, 0)
	s.kill()

	s.usePresentSource()
	output, err := s.run("restore", "--replace", backup, store)
	require.NoError(t, err, output)
	s.start()
	s.terrace("wait")
	s.requireAcknowledged()
}

func TestAStoreThatPastPodsHadClosedOpensAgain(t *testing.T) {
	long(t)
	const pods = 120_000
	n := startRawNode(t, peers.FourthRelease)
	n.write(n.readings(1))
	n.kill()
	n.command("import", "--store", n.store(), pastPods(t, pods, time.Now().Add(-20*24*time.Hour)))
	n.start()
	require.Eventually(t, func() bool { return n.hasLogged("do not fit") }, time.Minute, 100*time.Millisecond)

	n.upgrade()
	n.start()
	n.write(n.readings(1))
	n.requireSamples("temperature", 2*sensors)
	for _, digit := range "0123456789" {
		n.requireSamples(`pod_up{instance=~".*`+string(digit)+`"}`, pods/10)
	}
}

func TestAStoreWhoseTailCouldNotBeCutTakesWritesAgain(t *testing.T) {
	long(t)
	n := startRawNode(t, peers.FourthRelease)
	n.write(n.readings(1))
	readings, flooded := 1, 0
	const batch = 500
	require.Eventually(t, func() bool {
		if n.send(seriesWithIDs(flooded, batch, n.began)) == nil {
			flooded += batch
		}
		return n.hasLogged("cutting log")
	}, 2*time.Minute, 10*time.Millisecond, "no cut has failed")

	n.upgrade()
	n.start()
	n.write(seriesWithIDs(flooded, batch, n.began)) // Its last write may be in doubt.
	// These are more samples than a tail holds.
	for range 200 {
		n.write(n.readings(50))
		readings += 50
	}
	for _, digit := range "0123456789" {
		n.requireSamples(`temperature{sensor=~".*`+string(digit)+`"}`, readings*sensors/10)
		n.requireSamples(`requests_total{host="web`+string(digit)+`"}`, (flooded+batch)/10)
	}
}
