package agent_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/store"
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
