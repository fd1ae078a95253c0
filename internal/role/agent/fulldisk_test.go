package agent_test

import (
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/role/agent/disk"
	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

type tightDisk struct {
	disk.Disk
	tight *atomic.Bool
}

func (d tightDisk) NearlyFull() bool { return d.tight.Load() }

// A start on a full disk keeps the log's samples in memory, at 16 bytes or more each.
func TestTheWriteAheadLogNeverHasMoreThanAStartCanKeepInMemory(t *testing.T) {
	const ceiling, seriesCount, scrapes = 32 << 20, 1000, 30
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a", func(m *machine) { m.folder, m.ceiling = t.TempDir(), ceiling })
		for from := ago(3 * time.Hour); from < ago(30*time.Minute); from += scrapes * scrape.Milliseconds() {
			var all []series.Series
			for i := range seriesCount {
				all = append(all, run("one", from+1, from+scrapes*scrape.Milliseconds(), "i", strconv.Itoa(i)))
			}
			m.write(all...)
			synctest.Wait()
			var logged int
			err := disk.NewWAL(disk.Folder{Path: m.folder}, "log-", 0).Replay(0, func(kept []series.Series, _ []header.Receipt) error {
				logged += len(kept) * scrapes
				return nil
			}, func() {})
			require.NoError(t, err)
			require.Less(t, 16*logged, ceiling/4)
		}
	})
}

func TestFetchedHistoryLeavesRoomForWrites(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.write(run("one", ago(2*time.Hour), now()))
		var tight atomic.Bool
		tight.Store(true)
		m.wrapDisk = func(d disk.Disk) disk.Disk { return tightDisk{d, &tight} }
		m.reboot(memdisk.New())
		m.steady("one", 2*time.Minute)
		require.False(t, m.gives("one", ago(time.Hour)))
		m.steady("one", 2*time.Minute)
		require.Zero(t, m.metric("samples_refilled_total"))

		tight.Store(false)
		m.steady("one", 5*time.Minute)
		m.requireGives("one", ago(time.Hour))
	})
}
