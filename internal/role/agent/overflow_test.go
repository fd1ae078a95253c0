package agent_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/agent/disk"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// smallMachine has memory for about 150 sources, or a few thousand series.
func (w *world) smallMachine(diskBudget int64) *machine {
	return w.machine("small", func(m *machine) { m.folder, m.ceiling, m.diskBudget = w.t.TempDir(), 1<<20, diskBudget })
}

func manySources() (all []series.Series) {
	for i := range 400 {
		all = append(all, point("flood", fmt.Sprint("h", i), now(), 1))
	}
	return all
}

func manySeries() (all []series.Series) {
	for i := range 8000 {
		all = append(all, point("flood", "one", now(), 1, "n", fmt.Sprint(i)))
	}
	return all
}

// storedOfFlood counts the store's samples of the metric "flood".
func (w *world) storedOfFlood() (samples int) {
	q, err := w.store.Admin().Querier(0, now())
	require.NoError(w.t, err)
	defer q.Close()
	set := q.Select(w.t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", "flood"))
	for set.Next() {
		for it := set.At().Iterator(nil); it.Next() != chunkenc.ValNone; {
			samples++
		}
	}
	require.NoError(w.t, set.Err())
	return samples
}

func (m *machine) overflowFiles() []string {
	files, err := filepath.Glob(filepath.Join(m.folder, "overflow-*"))
	require.NoError(m.t, err)
	return files
}

// killOnFolder stops an agent, and leaves it a folder without its last checkpoint.
func (m *machine) killOnFolder() {
	copied := m.t.TempDir()
	require.NoError(m.t, os.CopyFS(copied, os.DirFS(m.folder)))
	m.stop()
	m.folder = copied
	m.t.Cleanup(m.stop) // It must come before the copy is removed.
}

func TestAFullAgentResendsWhatItHadNoMemoryFor(t *testing.T) {
	longtest.Skip(t)
	events := map[string]func(*machine){
		"at once":         func(*machine) {},
		"two days later":  func(*machine) { pass(49 * time.Hour) },
		"after a restart": func(m *machine) { m.stop(); m.boot() },
		"after a crash":   func(m *machine) { m.killOnFolder(); m.boot() },
	}
	for kind, flood := range map[string]func() []series.Series{"sources": manySources, "series": manySeries} {
		for name, event := range events {
			t.Run(kind+" "+name, func(t *testing.T) {
				simulateWith(t, store.Config{Logs: 2}, func(t *testing.T, w *world) {
					m := w.smallMachine(0)
					restore := w.store.Backup()
					for range 2 {
						m.write(flood()...)
						pass(3 * time.Minute)
					}
					require.NotZero(t, m.metric("samples_uncopied_total"))
					event(m)
					for range 2 {
						restore()
						require.NoError(t, w.awaitMending())
						require.Equal(t, 2*len(flood()), w.storedOfFlood())
					}
				})
			})
		}
	}
}

func TestTheOverflowIsDeletedOnceItIsTooOldToResend(t *testing.T) {
	longtest.Skip(t)
	simulate(t, func(t *testing.T, w *world) {
		m := w.smallMachine(0)
		m.write(manySources()...)
		require.NotEmpty(t, m.overflowFiles())
		pass(52 * time.Hour)
		require.Empty(t, m.overflowFiles())
	})
}

func TestAnAgentThatCannotResendItsOverflowSaysSo(t *testing.T) {
	for name, budget := range map[string]int64{"over its budget": 1, "damaged": 0} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, w *world) {
				m := w.smallMachine(budget)
				restore := w.store.Backup()
				m.write(manySources()...)
				pass(6 * time.Minute)
				require.Equal(t, budget == 0, len(m.overflowFiles()) > 0)
				for _, file := range m.overflowFiles() {
					require.NoError(t, os.Truncate(file, 100))
				}
				restore()
				require.ErrorIs(t, w.awaitMending(), context.DeadlineExceeded)
				logs, err := w.store.Admin().Status(t.Context())
				require.NoError(t, err)
				require.Contains(t, storeapi.DescribeMending(storeapi.MendingOf(logs, w.store.Gaps()...)), "small kept no copy")
				require.NoError(t, w.awaitMending("small"))

				w.store.ClearGaps()
				pass(idleCall)
				w.store.Backup()()
				require.NoError(t, w.awaitMending(), "the next loss takes none of those samples")
			})
		})
	}
}

// overflowFaults fails the appends or the syncs of the overflow's files.
type overflowFaults struct {
	disk.Disk
	appends, syncs *atomic.Bool
}

func (d overflowFaults) Append(name string, data []byte) error {
	if d.appends.Load() && strings.HasPrefix(name, "overflow-") {
		return syscall.ENOSPC
	}
	return d.Disk.Append(name, data)
}

func (d overflowFaults) Sync(name string) error {
	if d.syncs.Load() && strings.HasPrefix(name, "overflow-") {
		return errors.Join(syscall.EIO, d.Remove(name))
	}
	return d.Disk.Sync(name)
}

func TestTheOverflowOutlastsAFailingDisk(t *testing.T) {
	for _, fault := range []string{"an append", "a sync", "an append at a start"} {
		t.Run(fault, func(t *testing.T) {
			simulate(t, func(t *testing.T, w *world) {
				var appends, syncs atomic.Bool
				m := w.smallMachine(0)
				m.stop()
				m.wrapDisk = func(d disk.Disk) disk.Disk { return overflowFaults{d, &appends, &syncs} }
				m.boot()
				restore := w.store.Backup()
				appends.Store(fault == "an append")
				syncs.Store(fault == "a sync")
				m.write(manySources()...)
				if fault == "an append at a start" {
					m.killOnFolder()
					appends.Store(true)
					m.boot()
				}
				pass(6 * time.Minute)
				restore()
				pass(idleCall)
				appends.Store(false)
				syncs.Store(false)
				require.NoError(t, w.awaitMending())
				require.Len(t, manySources(), w.storedOfFlood())
			})
		})
	}
}

// countedReads counts the reads of the overflow's files.
type countedReads struct {
	disk.Disk
	reads *atomic.Int64
}

func (d countedReads) Read(name string) ([]byte, error) {
	if strings.HasPrefix(name, "overflow-") {
		d.reads.Add(1)
	}
	return d.Disk.Read(name)
}

func TestOneReadingOfTheOverflowServesAllLogs(t *testing.T) {
	simulateWith(t, store.Config{Logs: 4}, func(t *testing.T, w *world) {
		var reads atomic.Int64
		m := w.smallMachine(0)
		restore := w.store.Backup()
		m.write(manySources()...)
		m.stop()
		m.wrapDisk = func(d disk.Disk) disk.Disk { return countedReads{d, &reads} }
		m.boot()
		restore()
		require.NoError(t, w.awaitMending())
		require.Len(t, manySources(), w.storedOfFlood())
		require.EqualValues(t, 1, reads.Load())
	})
}
