package agent_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

func TestARealFolderThatIsLeftByAKillMendsTheStore(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m, killed := w.machine("a", func(m *machine) { m.folder = t.TempDir() }), t.TempDir()
		goBack := w.store.Snapshot()
		m.write(run("one", ago(3*time.Hour), now()))
		m.steady("one", 6*time.Minute)
		want := w.stored("one")
		require.NoError(t, os.CopyFS(killed, os.DirFS(m.folder)))
		m.stop()
		goBack()
		m.folder = killed
		m.boot()
		require.Equal(t, want, w.stored("one"))
		m.requireLevel("one")
	})
}

func TestTheSamplesOfAnotherVersionStayUntilTheStoreAnswersAndNeverCount(t *testing.T) {
	for _, header := range []string{"TRAG\x01", "TRAG\x02", "TRAG\x04"} {
		simulate(t, func(t *testing.T, w *world) {
			dir := t.TempDir()
			old, err := samples.Open(filepath.Join(dir, "samples"), plan.DefaultSourceLabels(), nil)
			require.NoError(t, err)
			require.NoError(t, old.Add([]series.Series{point("c", "one", ago(time.Minute), 7, "in", "no store")}))
			require.NoError(t, old.Sync([]byte(header)))
			require.NoError(t, old.Close())
			log := filepath.Join(dir, "log-0000000000000007")
			require.NoError(t, os.WriteFile(log, []byte(header), 0o600))
			w.store.Write(run("one", ago(time.Hour), now()))

			w.store.Down()
			m := w.machine("a", func(m *machine) { m.folder = dir })
			pass(time.Minute)
			m.stop()
			require.FileExists(t, log)
			segments, err := filepath.Glob(filepath.Join(dir, "samples", "*.segment"))
			require.NoError(t, err)
			require.Len(t, segments, 1)

			w.store.Up()
			m.boot()
			require.NoFileExists(t, log)
			m.steady("one", time.Minute)
			m.requireLevel("one")
		})
	}
}

// Release 0.4.0 deletes a copy whose files begin otherwise. After going back to it by a backup, it must resend from them.
func TestTheFourthReleaseKnowsTheHeaderOfEveryFile(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.write(point("c", "one", now(), 1))
		disk := m.disk.Snapshot().Mount(func(string) error { return nil })
		names, err := disk.List()
		require.NoError(t, err)
		require.NotEmpty(t, names)
		for _, name := range names {
			file, err := disk.Read(name)
			require.NoError(t, err)
			require.Equal(t, "TRAG\x03", string(file[:5]))
		}
	})
}
