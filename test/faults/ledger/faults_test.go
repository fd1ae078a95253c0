//go:build linux

package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

func buildForFaults(t *testing.T) program {
	if *hurry {
		return buildHurried(t, plantedBugs[*plant]...)
	}
	return build(t, plantedBugs[*plant]...)
}

// fault harms a node for some time, and then undoes that.
type fault func(node int, length time.Duration)

func (c *cluster) processFaults() map[string]fault {
	end := func(signal syscall.Signal) fault {
		return func(i int, length time.Duration) {
			assert.NotErrorIs(c.t, c.nodes[i].Stop(signal), rig.ErrEnded)
			time.Sleep(length)
			c.start(c.nodes[i])
		}
	}
	return map[string]fault{
		"kills": end(syscall.SIGKILL),
		"stops": end(syscall.SIGTERM),
		"kills in a handover": func(i int, length time.Duration) {
			assert.NoError(c.t, c.nodes[i].Signal(syscall.SIGTERM))
			time.Sleep(length / 30)
			_ = c.nodes[i].Stop(syscall.SIGKILL) // It may have ended.
			c.start(c.nodes[i])
		},
		"pauses": func(i int, length time.Duration) {
			assert.NoError(c.t, c.nodes[i].Signal(syscall.SIGSTOP))
			time.Sleep(length)
			assert.NoError(c.t, c.nodes[i].Signal(syscall.SIGCONT))
		},
	}
}

func TestAFolderKeepsItsPromisesUnderFaults(t *testing.T) {
	terrace, disk := buildForFaults(t), t.TempDir()
	names := []string{"kills", "kills", "stops", "kills in a handover", "pauses"}
	err := syscall.Mount("none", disk, "tmpfs", 0, "size=600m")
	if err == nil {
		t.Cleanup(func() { assert.NoError(t, syscall.Unmount(disk, syscall.MNT_DETACH)) })
		names = append(names, "full disks", "kills on a full disk")
	}
	store := filepath.Join(disk, "store")
	l := newLedger(t)
	c := newCluster(t, terrace, []string{"--bucket", store, "--max-memory", "2GiB"})
	faults := c.processFaults()
	whileFull := func(other fault) fault {
		return func(i int, length time.Duration) {
			filler := filepath.Join(disk, "filler")
			_, _ = rig.Command(t.Context(), "cp", "--sparse=never", "/dev/zero", filler)
			other(i, 0)
			time.Sleep(2 * length)
			assert.NoError(t, os.Remove(filler))
		}
	}
	faults["full disks"], faults["kills on a full disk"] = whileFull(faults["pauses"]), whileFull(faults["kills"])
	startLoad(l, c).endure(store, time.Second, faults, names, func() {})
}

func TestMinIOKeepsThePromisesUnderFaults(t *testing.T) {
	terrace := buildForFaults(t)
	testBucket(t, terrace, buckettest.StartMinIO(t))
}

func TestCephKeepsThePromisesUnderFaults(t *testing.T) {
	terrace := buildForFaults(t)
	testBucket(t, terrace, buckettest.StartCeph(t))
}

func testBucket(t *testing.T, terrace program, server *buckettest.Server) {
	l, location := newLedger(t), server.NewLocation(t)
	var proxies []*buckettest.Front
	var flags [][]string
	for range 4 {
		p := server.NewFront(t, location)
		p.Mistreat(1)
		proxies = append(proxies, p)
		flags = append(flags, []string{"--bucket", p.Location, "--logs", "3", "--max-memory", "2GiB"})
	}
	c := newCluster(t, terrace, flags[:3]...)
	faults := c.processFaults()
	faults["bad links"] = func(i int, length time.Duration) {
		proxies[i].Mistreat(60)
		time.Sleep(length)
		proxies[i].Mistreat(1)
	}
	faults["stalled links"] = func(i int, length time.Duration) { proxies[i].Hold(length) }
	names := []string{"pauses", "kills", "stalled links", "stops", "pauses", "kills in a handover", "stalled links", "bad links"}
	longest := 40 * time.Second
	if *hurry {
		longest = 7 * time.Second
	}
	startLoad(l, c).endure(proxies[3].Location, longest, faults, names, func() {
		for _, p := range proxies {
			p.Mistreat(0)
			t.Logf("a front mistreated %d requests", p.Mistreated())
		}
	})
}

// endure runs faults, imports and backups beside the load, and then reads everything.
func (w *load) endure(store string, longest time.Duration, faults map[string]fault, names []string, heal func()) {
	w.repeat(3*time.Second, w.importBlock)
	w.repeat(15*time.Second, func(ctx context.Context, r *rand.Rand) { w.tryBackup(ctx, r, store) })
	r := rand.New(rand.NewPCG(*seed, 0))
	for turn, end := 0, time.Now().Add(*duration); time.Now().Before(end); turn++ {
		time.Sleep(time.Duration(r.IntN(pick(r, 2000, 10_000))) * time.Millisecond)
		name := names[turn%len(names)]
		w.count(name)
		faults[name](r.IntN(len(w.cluster.nodes)), longest/pick[time.Duration](r, 1, 1, 1, 2, 10)-time.Duration(r.Int64N(int64(longest/10))))
	}
	heal()
	w.stop()
	w.workers.Wait()
	w.readAll(w.cluster, time.Now())
	for _, n := range w.cluster.nodes {
		w.cluster.restart(n)
	}
	w.readAll(w.cluster, time.Now())
	assert.Zero(w.t, w.counts["reads with a warning"])
	assert.Positive(w.t, w.counts["samples refused"])
}

// runTwice kills a command early, and runs it again unless it had finished.
func (w *load) runTwice(ctx context.Context, r *rand.Rand, args ...string) error {
	brief, cancel := context.WithTimeout(ctx, time.Duration(r.IntN(600))*time.Millisecond)
	defer cancel()
	_, err := rig.Command(brief, w.cluster.binary, args...)
	if err != nil {
		w.count(args[0] + "s cut short")
		_, err = rig.Command(ctx, w.cluster.binary, args...)
	}
	if err == nil {
		w.count(args[0] + "s")
	} else if ctx.Err() == nil {
		w.t.Logf("%.700v", err)
	}
	return err
}

// importBlock imports samples that collide with those of the writers.
func (w *load) importBlock(ctx context.Context, r *rand.Rand) {
	dir := w.t.TempDir()
	writer, err := tsdb.NewBlockWriter(slog.New(slog.DiscardHandler), dir, 1000*hour)
	require.NoError(w.t, err)
	defer writer.Close()
	appender := writer.Appender(w.t.Context())
	var write []series.Series
	for _, i := range r.Perm(len(targets) - 2)[:4] {
		name := labels.NewBuilder(labels.FromStrings(targets[i]...)).Set("__name__", pick(r, "floats", "mixed.types", fmt.Sprint("old", r.IntN(9))))
		one := floats(name.Labels(), w.newest-3*hour-15_000*r.Int64N(pick[int64](r, 500, 20_000)), 45_000, 200)
		for _, sample := range one.Samples {
			_, err := appender.Append(0, one.Labels, sample.T, sample.F)
			require.NoError(w.t, err)
		}
		write = append(write, one)
	}
	require.NoError(w.t, appender.Commit())
	_, err = writer.Flush(w.t.Context())
	require.NoError(w.t, err)

	w.send(write)
	err = w.runTwice(ctx, r, "import", "--url", pick(r, w.cluster.nodes...).url(), "--scratch", w.t.TempDir(), dir)
	if err == nil {
		w.answered(write, func(int, int64) outcome { return acceptedUnlessContested })
	}
}

// tryBackup checks that a restored backup warns, and has all that was acknowledged before the backup began.
func (w *load) tryBackup(ctx context.Context, r *rand.Rand, store string) {
	dir, began := w.t.TempDir(), time.Now()
	defer os.RemoveAll(dir)
	backup, restored := filepath.Join(dir, "backup"), filepath.Join(dir, "restored")
	err := w.runTwice(ctx, r, "backup", store, backup)
	if err != nil {
		return
	}
	err = w.runTwice(ctx, r, "restore", "--drill", "--replace", backup, restored)
	if err != nil {
		assert.Error(w.t, ctx.Err(), "a restore failed")
		return
	}
	drill := newCluster(w.t, w.cluster.program, []string{"--bucket", restored, "--max-memory", "2GiB"})
	defer drill.stop()
	a, err := readByQuery(w.t.Context(), drill.nodes[0].url(), question{halves[1], w.newest, w.newest, began})
	assert.True(w.t, a.warned, "after a restore: %v", err)
	_, err = drill.command("store", "clear-gap", "--all", "--no-wait", "--url", drill.nodes[0].url())
	assert.NoError(w.t, err)
	q := question{matching("__name__", ".+"), w.newest - 200*hour, w.newest, began}
	a, err = readByCalls(w.t.Context(), drill.client(), storeapi.ReadOptions{}, q)
	if assert.NoError(w.t, err) {
		w.check("a restored copy", q, a)
	}
}
