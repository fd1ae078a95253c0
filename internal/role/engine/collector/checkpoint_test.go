package collector

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/durable/memdir"
	"github.com/pellucid-freight/terrace/internal/role/engine/clock"
	"github.com/pellucid-freight/terrace/internal/storage/columns"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

func TestOnlyTheManifestOfTheCheckpointIsFresh(t *testing.T) {
	const hour = 3_600_000
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	s := &plan.Summary{Key: pane.Key{Generation: 1}, Kind: plan.Sum, Input: "x", Grid: pane.Grid{hour}}
	s.Reserved = map[plan.Tier]plan.Reservation{plan.Agent: {Bytes: 1 << 20}, plan.Engine: {Bytes: 1 << 20}}
	keeper := statefile.File[Checkpoint](filepath.Join(dir, "checkpoint"))
	start := func() *Collector {
		store, err := columns.Open(filepath.Join(dir, "columns"), log)
		require.NoError(t, err)
		c := &Collector{store: store, log: log, clock: clock.New(func() time.Time { return time.UnixMilli(3 * hour) }), completed: 1, asOf: 3 * hour}
		c.restore(keeper)
		return c
	}
	both := pane.Spans{{From: 1, To: 2 * hour}}
	save := func(c *Collector, value float64, times ...int64) {
		b := summary.NewBuilder(s, times)
		ref, _ := b.Series(labels.EmptyLabels())
		for i := range times {
			b.Add(ref, i, value)
		}
		block, err := b.Block()
		require.NoError(t, err)
		require.NoError(t, c.store.Put(s, [][]*summary.Block{{block}}))
		c.generations = map[uint64]*generation{1: {ledgers: []*ledger{{summary: s, fresh: both, bundle: &bundle{}}}}}
		require.NoError(t, c.Save(keeper))
	}
	save(start(), 5, hour, 2*hour)
	written, err := keeper.Load()
	require.NoError(t, err)
	require.Equal(t, 3, written.Version)
	path := filepath.Join(dir, "columns", "0", "manifest")
	older, err := os.ReadFile(path)
	require.NoError(t, err)
	save(start(), 6, hour)
	require.Equal(t, both, start().load(s).fresh)

	other := *s
	other.PlanID++
	require.Empty(t, start().load(&other).fresh, "another plan under the same number")

	// The checkpoint is older than the manifest, as in a folder that was copied file by file. The new panes may reflect positions that no file has.
	require.NoError(t, start().store.Flush())
	require.Empty(t, start().load(s).fresh)

	save(start(), 7, hour, 2*hour)
	require.Equal(t, both, start().load(s).fresh)
	require.NoError(t, os.WriteFile(path, older, 0o600))
	require.Empty(t, start().load(s).fresh)
}

// In testdata, release 8b12857 has saved two hours of panes. No position says which writes they reflect.
func TestThePanesOfAnEarlierReleaseAreDropped(t *testing.T) {
	s := &plan.Summary{Key: pane.Key{Generation: 1}, Kind: plan.Sum, Input: "x", Grid: pane.Grid{3_600_000}}
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	require.NoError(t, os.CopyFS(dir, os.DirFS("testdata/8b12857")))
	store, err := columns.Open(filepath.Join(dir, "columns"), log)
	require.NoError(t, err)
	c := &Collector{store: store, log: log}
	c.restore(statefile.File[Checkpoint](filepath.Join(dir, "checkpoint")))
	require.False(t, c.begun)
	require.Empty(t, c.load(s).fresh)
	require.NoDirExists(t, filepath.Join(dir, "columns", "1"))
}

func TestThePositionsOfEachKnownVersionAreKept(t *testing.T) {
	reflects := []objectlog.Position{{RecordID: objectlog.RecordID{Seq: 7}}}
	for version, want := range map[int][]objectlog.Position{2: reflects, 3: reflects, 4: nil} {
		dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
		keeper := statefile.File[Checkpoint](filepath.Join(dir, "checkpoint"))
		require.NoError(t, keeper.Save(Checkpoint{Version: version, Reflects: reflects}))
		store, err := columns.Open(filepath.Join(dir, "columns"), log)
		require.NoError(t, err)
		c := &Collector{store: store, log: log}
		c.restore(keeper)
		require.Equal(t, want, c.reflected, "version %d", version)
	}
}

func TestSavedPanesThatMayCountBeatsAreBuiltAgain(t *testing.T) {
	held := pane.Spans{{From: 1, To: 60_000}}
	for input, isKept := range map[string]bool{`x`: true, `{job="a"}`: false} {
		s := &plan.Summary{Key: pane.Key{Generation: 1}, Kind: plan.Sum, Input: input, Grid: pane.Grid{60_000}}
		s.Reserved = map[plan.Tier]plan.Reservation{plan.Agent: {Bytes: 1 << 20}, plan.Engine: {Bytes: 1 << 20}}
		dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
		store, err := columns.Open(dir, log)
		require.NoError(t, err)
		block, err := summary.NewBuilder(s, []int64{60_000}).Block()
		require.NoError(t, err)
		require.NoError(t, store.Put(s, [][]*summary.Block{{block}}))
		require.NoError(t, store.Flush())
		for _, hidesBeats := range []bool{false, true} {
			store, err := columns.Open(dir, log)
			require.NoError(t, err)
			c := &Collector{store: store, restored: &Checkpoint{HidesBeats: hidesBeats, Fresh: []Held{{Key: s.Key, Spans: held}}}}
			require.Equal(t, isKept || hidesBeats, len(c.load(s).fresh) > 0, input)
		}
	}
}

// restoredCoarse returns a restarted engine's ledger. It had saved three hours at the coarse steps: the first blank, and
// the last without its first pane. The fifth minute of each of the first two is stale.
func restoredCoarse(t *testing.T) (*Collector, *ledger) {
	const minute, hour = 60_000, 3_600_000
	s := &plan.Summary{Key: pane.Key{Generation: 1}, Kind: plan.Sum, Input: "x", Grid: pane.DefaultGrid(), History: 3 * hour}
	dir, log := memdir.New(), slog.New(slog.DiscardHandler)
	store, err := columns.OpenDir(dir, log)
	require.NoError(t, err)
	store.PutCoarseBlank(s, pane.Span{From: 1, To: hour})
	times := pane.Grid{pane.CoarseStep}.Times(pane.Span{From: hour + 1, To: 3 * hour})
	block, err := summary.NewBuilder(s, slices.Delete(times, 60, 61)).Block()
	require.NoError(t, err)
	require.NoError(t, store.Put(s, [][]*summary.Block{{block}}))
	require.NoError(t, store.Flush())

	touched := pane.Spans{{From: 4*minute + 1, To: 5 * minute}, {From: 64*minute + 1, To: 65 * minute}}
	held := Held{Key: s.Key, Coarse: pane.Spans{{From: 1, To: 3 * hour}}.Subtract(touched), Stale: []pane.Run{{Spans: s.Grid.Coarse(touched), AsOf: hour}}}
	store, err = columns.OpenDir(dir.Survivor(), log)
	require.NoError(t, err)
	c := &Collector{store: store, asOf: 3 * hour, through: 3 * hour, restored: &Checkpoint{HidesBeats: true, Fresh: []Held{held}}}
	return c, c.load(s)
}

func TestARestartKeepsEachMinuteWhoseCoarsePaneIsOnDisk(t *testing.T) {
	c, l := restoredCoarse(t)
	saved := c.restored.Fresh[0]
	require.Empty(t, l.fresh)
	require.Equal(t, saved.Coarse.Subtract(pane.Spans{{From: 7_200_001, To: 7_260_000}}), l.coarse)
	require.Equal(t, saved.Stale, l.stale)
}

// An engine that says so would be chosen over one that has heard of the writes since.
func TestASavedFirstPassIsNotReadyBeforeARound(t *testing.T) {
	c, l := restoredCoarse(t)
	c.clock = clock.New(func() time.Time { return time.UnixMilli(c.asOf) })
	l.coarse, l.stale = pane.Spans{l.history(c.through)}, nil
	held, _ := c.holdingOf(l)
	require.False(t, held.coarse)
	require.NotEmpty(t, held.Coverage.Coarse.Spans)
}
