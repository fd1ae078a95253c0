package raw

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
	"github.com/pellucid-freight/terrace/test/xfail"
)

// afterPowerLoss returns a copy of an idle store's directory as a loss of power could leave it. The logs keep
// what was synced, then part of the rest or garbage. The head's chunks keep a random part.
func afterPowerLoss(t *testing.T, s opened, random *rand.Rand) string {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(dir, os.DirFS(s.dir)))
	cut := func(path string, synced int64) {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data = data[:synced+random.Int64N(int64(len(data))-synced+1)]
		if random.IntN(2) == 0 {
			data = append(data, strings.Repeat(string(rune(random.IntN(5))), random.IntN(40_000))...)
		}
		require.NoError(t, os.WriteFile(path, data, 0o644))
	}
	for _, log := range s.db.logs.dirs {
		path := filepath.Join(dir, "tsdb", filepath.Base(log.path))
		_, last, err := wlog.Segments(path)
		require.NoError(t, err)
		if last == log.index {
			cut(wlog.SegmentName(path, last), log.size)
		} else {
			cut(wlog.SegmentName(path, last), 0)
		}
	}
	chunks, err := filepath.Glob(filepath.Join(dir, "tsdb", "chunks_head", "*"))
	require.NoError(t, err)
	for _, path := range chunks {
		cut(path, 0)
	}
	return dir
}

func TestPowerLoss(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, model, dir := rand.New(rand.NewPCG(seed, 0)), rawclient.NewMemory(), t.TempDir()
			now := time.Now().Truncate(time.Hour).UnixMilli()
			for round := range 5 {
				s := open(t, dir)
				storetest.RequireSame(t, storetest.Read(t, model, "h"), storetest.Read(t, s, "h"))
				s.writeRandom(t, random, model, now, 30)
				switch random.IntN(3) {
				case 0:
					require.NoError(t, s.db.compact(t.Context(), false))
				case 1: // A move to blocks that has only begun.
					_, err := tsdb.NewOOOCompactionHead(t.Context(), s.db.Head())
					require.NoError(t, err)
				}
				s.writeRandom(t, random, model, now, 10)

				// A first copy that is not synced, and a second that is acknowledged without adding anything.
				repeated := []rawclient.Series{storetest.Series(fmt.Sprint("repeated", round), "h", rawclient.Sample{T: now - 9e7}, rawclient.Sample{T: now})}
				unsynced := func(series []rawclient.Series) {
					require.NoError(t, (&write{db: s.db, series: series, horizon: rawclient.EndOfTime}).apply(t.Context()))
				}
				unsynced(repeated)
				_, err := s.write(t.Context(), repeated, nil)
				require.NoError(t, err)
				_, _ = model.Write(t.Context(), repeated, nil)

				// Series that are never acknowledged, whose samples must not turn up in others.
				for i := range 20 {
					unsynced([]rawclient.Series{storetest.Series(fmt.Sprint("new", round, "_", i), "other", rawclient.Sample{T: now - 8e7, F: -1})})
				}
				dir = afterPowerLoss(t, s, random)
				s.stop()
			}
			storetest.RequireSame(t, storetest.Read(t, model, "h"), storetest.Read(t, open(t, dir), "h"))
		})
	}
}

// TestChild is the store's process in the tests below. It prints its address, then takes
// limits on the size of files from its input, and echoes each.
func TestChild(t *testing.T) {
	dir := os.Getenv("TERRACE_TEST_RAW_DIR")
	if dir == "" {
		t.Skip("run by other tests")
	}
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	if _, err := fmt.Sscan(os.Getenv("TERRACE_TEST_RAW_LIMIT"), &limit.Cur); err == nil {
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))
	}
	fmt.Println(serve(t, dir).url)
	for {
		if _, err := fmt.Scanln(&limit.Cur); err != nil {
			return
		}
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))
		fmt.Println(limit.Cur)
	}
}

type child struct {
	*rawclient.Remote
	url  string
	in   io.Writer
	out  *bufio.Scanner
	kill func()
}

// startChild returns once the child takes writes.
func startChild(t *testing.T, dir string) child {
	t.Helper()
	c := spawnChild(t, dir)
	dial(t, c.url)
	return c
}

func spawnChild(t *testing.T, dir string, env ...string) child {
	t.Helper()
	process := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestChild$")
	process.Env = append(append(os.Environ(), env...), "TERRACE_TEST_RAW_DIR="+dir)
	process.Stderr = t.Output()
	in, err := process.StdinPipe()
	require.NoError(t, err)
	out, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	c := child{in: in, out: bufio.NewScanner(out), kill: sync.OnceFunc(func() { _, _ = process.Process.Kill(), process.Wait() })}
	t.Cleanup(c.kill)
	require.True(t, c.out.Scan())
	c.url = c.out.Text()
	c.Remote, err = rawclient.Dial(rawclient.Config{URL: c.url})
	require.NoError(t, err)
	return c
}

// writer is an agent: it repeats a write until it is acknowledged, and keeps a model of what was.
type writer struct {
	host    string
	random  *rand.Rand
	model   *rawclient.Memory
	pending []rawclient.Series
	// acknowledged has the position of each write that was.
	acknowledged []plan.Position
}

func newWriter(i int) *writer {
	return &writer{host: fmt.Sprint("h", i), random: rand.New(rand.NewPCG(uint64(i), 7)), model: rawclient.NewMemory()}
}

func (w *writer) write(t *testing.T, store rawclient.Store, now int64) error {
	if w.pending == nil {
		w.pending = storetest.RandomWrite(w.random, w.host, now)
	}
	position := plan.Position(now + int64(len(w.acknowledged)))
	got, err := store.Write(t.Context(), w.pending, &rawclient.Marker{Writer: w.host, Position: position})
	if err == nil {
		want, _ := w.model.Write(t.Context(), w.pending, nil)
		assert.Equal(t, storetest.Refused(want), storetest.Refused(got))
		w.pending, w.acknowledged = nil, append(w.acknowledged, position)
	}
	return err
}

func (w *writer) check(t *testing.T, store rawclient.Store, now int64) {
	t.Helper()
	markers, err := store.Markers(t.Context(), w.host, 0)
	require.NoError(t, err)
	held := make([]plan.Position, len(markers))
	for i, m := range markers {
		held[i] = m.Position
	}
	require.Subset(t, held, w.acknowledged)
	require.NoError(t, w.write(t, store, now))
	storetest.RequireSame(t, storetest.Read(t, w.model, w.host), storetest.Read(t, store, w.host))
}

func TestKilledUnderLoad(t *testing.T) {
	t.Parallel()
	dir, now := t.TempDir(), time.Now().UnixMilli()
	writers := []*writer{newWriter(0), newWriter(1), newWriter(2), newWriter(3)}
	for round := range 5 {
		c := startChild(t, dir)
		for _, w := range writers {
			w.check(t, c, now)
		}
		var group sync.WaitGroup
		for _, w := range writers {
			group.Go(func() {
				for n := 0; w.write(t, c, now) == nil; n++ {
					if n == 10+5*round {
						c.kill()
					}
				}
			})
		}
		group.Wait()
	}
}

// limitFiles makes the kernel cut writes short, as a disk does that fills with no warning.
func (c child) limitFiles(t *testing.T, bytes int64) {
	_, err := fmt.Fprintln(c.in, bytes)
	require.NoError(t, err)
	require.True(t, c.out.Scan())
}

// A chunk file fails first here. The write gets 503, and the process is killed.
// Its successor answers 503 while the disk stays full, and then takes writes, with nothing lost.
func TestFailedChunkWrite(t *testing.T) {
	t.Parallel()
	dir, now, w := t.TempDir(), time.Now().UnixMilli(), newWriter(0)
	c := startChild(t, dir)
	c.limitFiles(t, 20_000)
	var err error
	for err == nil {
		err = w.write(t, c, now)
	}
	require.ErrorContains(t, err, "503")
	c.kill()

	c = spawnChild(t, dir, "TERRACE_TEST_RAW_LIMIT=20000")
	for range 30 {
		require.ErrorContains(t, w.write(t, c, now), "503")
		time.Sleep(100 * time.Millisecond)
	}
	c.limitFiles(t, 1<<40)
	dial(t, c.url)
	for range 20 {
		require.NoError(t, w.write(t, c, now))
	}
	c.kill()
	w.check(t, startChild(t, dir), now)
}

func TestAStartOnADiskThatTakesNoWritesServesReads(t *testing.T) {
	xfail.Always(t, "the store must write to start, so it serves no reads if deleting its ballast does not help")
	dir, now, w := t.TempDir(), time.Now().UnixMilli(), newWriter(0)
	c := startChild(t, dir)
	require.NoError(t, w.write(t, c, now))
	c.kill()

	c = spawnChild(t, dir, "TERRACE_TEST_RAW_LIMIT=20000")
	require.Eventually(t, func() bool {
		_, err := c.Markers(t.Context(), w.host, 0)
		return err == nil
	}, 5*time.Second, 20*time.Millisecond)
}

// These series are too short to fill a chunk, so a log fails first, in the middle of a record.
func TestFailedLogWrite(t *testing.T) {
	t.Parallel()
	dir, now, w := t.TempDir(), time.Now().UnixMilli(), newWriter(0)
	c := startChild(t, dir)
	write := func() error {
		name := fmt.Sprint("short", len(w.acknowledged))
		w.pending = []rawclient.Series{
			storetest.Series(name, w.host, rawclient.Sample{T: now, F: 1}),
			storetest.Series(name, w.host, rawclient.Sample{T: now - 9e7, F: 2}),
		}
		return w.write(t, c, now)
	}
	c.limitFiles(t, 20_000)
	var err error
	for err == nil {
		err = write()
	}
	require.ErrorContains(t, err, "503")
	c.limitFiles(t, 1<<40)
	dial(t, c.url)
	for range 20 {
		require.NoError(t, write())
	}
	c.kill()
	w.check(t, startChild(t, dir), now)
}
