//go:build linux

package store

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/location"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// soFar returns a load that has the answers that were given until now, and sends nothing.
func (l *load) soFar() *load {
	earlier := &load{site: l.site, began: l.began}
	for host := range hosts {
		for rival, w := range l.writers[host] {
			earlier.writers[host][rival] = &writer{kept: w.answers()}
		}
	}
	return earlier
}

// killMidway runs a backup or a restore, and kills it once it has copied something under a prefix.
func killMidway(t *testing.T, command, from, to, prefix string) {
	place, err := location.Visit(t.Context(), to)
	require.NoError(t, err)
	child, err := rig.Spawn(exec.Command(terrace(t), command, from, to), filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	for copied := []bucket.Object(nil); len(copied) == 0; {
		require.True(t, child.Running())
		copied, err = bucket.ListAll(t.Context(), place, prefix)
		require.NoError(t, err)
	}
	require.NoError(t, child.Stop(syscall.SIGKILL))
}

func mustRun(t *testing.T, program string, args ...string) {
	output, err := rig.Command(t.Context(), program, args...)
	require.NoError(t, err)
	t.Logf("%s", output)
}

// backUpUnderLoad returns the answers that the backup must keep. A first try is killed.
func backUpUnderLoad(t *testing.T, s *site, store, backup string) *load {
	l := startLoad(s)
	for range 30 {
		l.awaitProgress("the start")
	}
	killMidway(t, "backup", store, backup, "copies/")
	_, err := rig.Command(t.Context(), terrace(t), "restore", backup, t.TempDir())
	require.ErrorContains(t, err, "no finished backup")

	l.awaitProgress("a killed backup")
	saved := l.soFar()
	mustRun(t, terrace(t), "backup", store, backup)
	l.awaitProgress("a backup")
	l.finish()
	return saved
}

// checkRestored checks that a site serves all that was saved, and has a gap in each log.
func checkRestored(t *testing.T, s *site, saved *load) {
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		for host := range hosts {
			require.NoError(c, saved.check(t.Context(), s.admin, host))
		}
	}, time.Minute, 100*time.Millisecond)
	logs, err := s.admin.Status(t.Context())
	require.NoError(t, err)
	for _, log := range logs {
		assert.Len(t, log.Gaps, 1)
	}
}

func TestAFolderIsBackedUpUnderLoadAndRestored(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	store, backup, restored := t.TempDir(), t.TempDir(), t.TempDir()
	saved := backUpUnderLoad(t, newSite(t, 1, hosts*rivals, "--bucket", store), store, backup)

	killMidway(t, "restore", backup, restored, "stores/")
	assert.NoFileExists(t, filepath.Join(restored, "store"))
	mustRun(t, terrace(t), "restore", backup, restored)
	checkRestored(t, newSite(t, 1, 0, "--bucket", restored), saved)

	_, err := rig.Command(t.Context(), terrace(t), "restore", "--replace", backup, store)
	assert.ErrorContains(t, err, "another process", "its node still runs")
}

func TestABucketIsBackedUpUnderLoadAndRestoredUnderItsNodes(t *testing.T) {
	t.Parallel()
	minio := buckettest.StartMinIO(t)
	store, backup := minio.NewLocation(t), minio.NewLocation(t)
	s := newSite(t, 2, hosts*rivals, "--bucket", store, "--logs", "4")
	saved := backUpUnderLoad(t, s, store, backup)

	mustRun(t, terrace(t), "restore", "--replace", backup, store)
	checkRestored(t, s, saved)
}

// A copy of a mounted image has what the file system has sent to its disk, and nothing from the page cache.
func TestAFolderKeepsEverySampleThroughPowerCuts(t *testing.T) {
	t.Parallel()
	image, disk := filepath.Join(t.TempDir(), "image"), t.TempDir()
	_, err := rig.Command(t.Context(), "sh", "-c", `truncate -s 256M "$0" && mkfs.ext4 -q "$0" && mount -o loop "$0" "$1"`, image, disk)
	if err != nil {
		t.Skip("cannot mount a loop device:", err)
	}
	t.Cleanup(func() { assert.NoError(t, syscall.Unmount(disk, syscall.MNT_DETACH)) })

	s := newSite(t, 1, hosts*rivals, "--bucket", disk)
	l := startLoad(s)
	for range 4 * *rounds {
		l.awaitProgress("a start")
		s.end(syscall.SIGKILL, s.nodes...)
		mustRun(t, "cp", image, image+".cut")
		require.NoError(t, syscall.Unmount(disk, syscall.MNT_DETACH))
		require.NoError(t, os.Rename(image+".cut", image))
		mustRun(t, "mount", "-o", "loop", image, disk)
		s.start(s.nodes...)
	}
	l.awaitProgress("a power cut")
	l.finish()
}
