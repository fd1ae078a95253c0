package raw

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

// thinDisk is an ext4 file system on a volume that can run out of room beneath it, as a thin one does.
// Writes to new blocks then fail, though the file system has free space.
type thinDisk struct {
	t         *testing.T
	pool, dir string
}

// newThinDisk skips the test unless it may mount loop devices.
func newThinDisk(t *testing.T) thinDisk {
	d := thinDisk{t, t.TempDir(), t.TempDir()}
	t.Cleanup(func() { _, _ = d.try(`umount -l "$DIR"; umount -l "$POOL"`) })
	// The file system's own blocks are all allocated, so only writes of data can fail.
	if out, err := d.try(`mount -t tmpfs -o size=80M none "$POOL" && fallocate -l 64M "$POOL/image" &&
		mkfs.ext4 -q -b 4096 -m0 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 "$POOL/image" &&
		fallocate -l 64M "$POOL/image" && mount -o loop "$POOL/image" "$DIR"`); err != nil {
		t.Skipf("cannot mount a loop device: %s", out)
	}
	return d
}

func (d thinDisk) try(script string) ([]byte, error) {
	command := exec.Command("sh", "-c", script)
	command.Env = append(os.Environ(), "POOL="+d.pool, "DIR="+d.dir)
	return command.CombinedOutput()
}

func (d thinDisk) run(script string) {
	out, err := d.try(script)
	require.NoError(d.t, err, "%s", out)
}

func (d thinDisk) fail() { d.run(`sync -f "$DIR" && fstrim "$DIR" && ! cat /dev/zero >"$POOL/filler"`) }
func (d thinDisk) mend() { d.run(`rm "$POOL/filler"`) }

// remount empties the page cache.
func (d thinDisk) remount() { d.run(`umount "$DIR" && mount -o loop "$POOL/image" "$DIR"`) }

func TestAWriteRetriedAfterAFailedSyncIsOnDisk(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"reopened", "killed"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			disk, now, w := newThinDisk(t), time.Now().UnixMilli(), newWriter(0)
			dir := filepath.Join(disk.dir, "raw")
			require.NoError(t, os.Mkdir(dir, 0o755))
			c := startChild(t, dir)
			scrape := func(name string, at int64) {
				for i := range 2000 {
					w.pending = append(w.pending, storetest.Series(fmt.Sprint(name, w.random.Uint64(), i), w.host, rawclient.Sample{T: at, F: 1}))
				}
			}
			scrape("before", now)
			require.NoError(t, w.write(t, c, now))

			disk.fail()
			scrape("during", now+1)
			require.ErrorContains(t, w.write(t, c, now), "503")
			if how == "killed" {
				c.kill()
			}
			if disk.mend(); how == "killed" {
				c = spawnChild(t, dir)
			}
			dial(t, c.url)
			require.NoError(t, w.write(t, c, now))

			c.kill()
			disk.remount()
			w.check(t, startChild(t, dir), now)
		})
	}
}

func TestAStartOnADiskThatAnotherProgramHasFilledServesReads(t *testing.T) {
	t.Parallel()
	disk, now, w := thinDisk{t, t.TempDir(), t.TempDir()}, time.Now().UnixMilli(), newWriter(0)
	t.Cleanup(func() { _, _ = disk.try(`umount -l "$POOL"`) })
	if out, err := disk.try(`mount -t tmpfs -o size=200M none "$POOL"`); err != nil {
		t.Skipf("cannot mount a file system: %s", out)
	}
	dir := filepath.Join(disk.pool, "raw")
	require.NoError(t, os.Mkdir(dir, 0o755))
	c := startChild(t, dir)
	for range 20 {
		require.NoError(t, w.write(t, c, now))
	}
	before := storetest.Read(t, c, w.host)
	require.NotEmpty(t, before)
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.FileExists(t, filepath.Join(dir, ballastName)) }, time.Minute, time.Millisecond)
	disk.run(`! cat /dev/zero >"$POOL/filler"`)
	c.kill()

	c = spawnChild(t, dir)
	require.Eventually(t, func() bool {
		q, err := c.Querier(now, now)
		require.NoError(t, err)
		defer q.Close()
		set := q.Select(t.Context(), false, nil, hostH)
		set.Next()
		return set.Err() == nil
	}, time.Minute, 20*time.Millisecond)
	storetest.RequireSame(t, before, storetest.Read(t, c, w.host))
	require.ErrorContains(t, w.write(t, c, now), "disk is full")

	disk.mend()
	dial(t, c.url)
	require.NoError(t, w.write(t, c, now))
	w.check(t, c, now)
}

// A user's quota is a small file system whose count of free bytes is that of a large one.
func TestAStartAtAQuotaServesReads(t *testing.T) {
	t.Parallel()
	disk, now := thinDisk{t, t.TempDir(), t.TempDir()}, time.Now()
	t.Cleanup(func() { _, _ = disk.try(`umount -l "$POOL"`) })
	if out, err := disk.try(`mount -t tmpfs -o size=300M none "$POOL"`); err != nil {
		t.Skipf("cannot mount a file system: %s", out)
	}
	dir := filepath.Join(disk.pool, "raw")
	require.NoError(t, os.Mkdir(dir, 0o755))
	quota := func(s *store) { s.large, s.space = 0, func() (uint64, uint64, error) { return 1 << 40, 1 << 41, nil } }
	s := open(t, dir, quota)
	require.Empty(t, s.writeOne(t, "a", now, 1))
	require.Empty(t, s.writeOne(t, "a", now.Add(-5*time.Hour), 1))
	s.stop()
	disk.run(`! cat /dev/zero >"$POOL/filler"`)
	for range 2 {
		s = open(t, dir, quota)
		require.Len(t, storetest.Read(t, s, "h")["a"], 2)
		require.ErrorContains(t, markAt(t, s, "w", now), "as at a quota")
		s.stop()
	}
	s = open(t, dir, quota)
	disk.mend()
	require.Eventually(t, func() bool { return markAt(t, s, "w", now) == nil }, time.Minute, 20*time.Millisecond)
}
