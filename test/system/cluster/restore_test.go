package cluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

const countAll = `sum(count_over_time(c[30m]))`

// writeCounted sends an agent five minutes of a series that countAll counts, and returns the number of samples.
func (c *Cluster) writeCounted(agent int, name string, end time.Time) int {
	series := Steady(end.Add(-5*time.Minute), end, "__name__", "c", "host", fmt.Sprint("h", agent), "n", name)
	c.Write(agent, series)
	return len(series.Samples)
}

// askCounted draws countAll, and fails the test if the answer passes a hole off as whole. It returns a refusal.
func (c *Cluster) askCounted(source string, at time.Time, all int) (count int, warned bool, _ error) {
	c.t.Helper()
	form := url.Values{"query": {countAll}, "time": {fmt.Sprintf("%.3f", float64(at.UnixMilli())/1000)}, "source": {source}, "draw": {"true"}}
	body, err := Get(c.Query[0] + "/api/v1/query?" + form.Encode())
	if err != nil {
		return 0, false, err
	}
	var response check.Response
	require.NoError(c.t, json.Unmarshal(body, &response))
	for _, series := range response.Data.Result {
		count += int(series.Value.V)
	}
	require.LessOrEqual(c.t, count, all, "no warning excuses a sample too many, from %s", source)
	if len(response.Warnings) == 0 {
		require.Equal(c.t, all, count, "a hole has no warning, from %s", source)
	}
	return count, len(response.Warnings) > 0, nil
}

// awaitCounted waits for a raw answer that has a warning, or one that has none.
func (c *Cluster) awaitCounted(at time.Time, all int, warning bool) {
	c.t.Helper()
	require.NoError(c.t, Await("it is answered", func() error {
		_, warned, err := c.askCounted("store", at, all)
		if err == nil && warned != warning {
			err = fmt.Errorf("it has a warning: %v", warned)
		}
		return err
	}))
}

// awaitWarnedCount waits until a source counts so many of all the samples, and warns.
func (c *Cluster) awaitWarnedCount(source string, at time.Time, all, want int) {
	c.t.Helper()
	require.NoError(c.t, Await(source+" agrees", func() error {
		count, warned, err := c.askCounted(source, at, all)
		if err == nil && (count != want || !warned) {
			err = fmt.Errorf("it counts %d for %d, and warns: %v", count, want, warned)
		}
		return err
	}))
}

// awaitMended waits until all samples are back, and sees that clearing the gaps then ends the warnings.
func (c *Cluster) awaitMended(at time.Time, all int) {
	c.t.Helper()
	c.awaitWarnedCount("store", at, all, all)
	c.run("store", "clear-gap", "--all", "--no-wait", "--url", c.RawQuery)
	c.awaitCounted(at, all, false)
}

func (c *Cluster) run(args ...string) {
	c.t.Helper()
	_, err := rig.Command(c.Context(), c.Config.Binary, args...)
	require.NoError(c.t, err)
}

// backUpStore runs terrace backup. Its result restores the store, on a disk that has been lost with those of some others.
func (c *Cluster) backUpStore() (restore func(lost ...*rig.Node)) {
	store, backup := c.Node("raw"), c.t.TempDir()
	c.run("backup", filepath.Join(string(store.Disk), "store"), backup)
	return func(lost ...*rig.Node) {
		restored := c.t.TempDir()
		c.run("restore", backup, filepath.Join(restored, "store"))
		c.together(append(lost, store), func(d rig.Disk) error {
			if d == store.Disk {
				return rig.Disk(restored).CopyTo(d)
			}
			return d.Wipe()
		})
	}
}

// Nobody who saw the lost write is there to tell.
func TestARestoreIsWarnedOfWhileItsOnlyWitnessIsAway(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, at := Start(t, rig.Config{}), time.Now().Add(-time.Minute)
	all := c.writeCounted(0, "before", at)
	c.awaitCounted(at, all, false)
	restore := c.backUpStore()
	all += c.writeCounted(0, "after", at)
	c.Pause(c.Agents[0].ID)
	restore(append(c.Nodes().Of("aggregator"), c.Nodes().Of("engine")...)...)
	c.awaitCounted(at, all, true)
	require.NoError(t, c.ResumeAll())
	c.awaitMended(at, all)
}

// Only an engine that has read the write can tell. Later all other disks are lost too.
func TestWhatAnAgentLosesWithTheStoreIsWarnedOfForGood(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, at := Start(t, rig.Config{}), time.Now().Add(-time.Minute)
	all, machine := c.writeCounted(0, "before", at), append(c.Nodes().Of("raw"), c.Nodes().Of("agent")...)
	c.together(machine, rig.Disk.BackUp)
	all += c.writeCounted(0, "after", at)
	c.awaitCounted(at, all, false)
	time.Sleep(3 * time.Second)
	c.together(machine, rig.Disk.Restore)
	c.awaitCounted(at, all, true)
	for _, reader := range []string{c.Query[0], c.RawQuery} {
		for _, lookUp := range []string{"labels?", "label/host/values?", "series?match[]=c&"} {
			require.NoError(t, Await(reader+" warns in "+lookUp, func() error {
				body, err := Get(reader + "/api/v1/" + lookUp + "draw=true")
				if err == nil && !bytes.Contains(body, []byte("may lack samples")) {
					require.FailNow(t, "a look-up has no warning", "%s: %s", lookUp, body)
				}
				return err
			}))
		}
	}
	read, err := (&prompb.ReadRequest{Queries: []*prompb.Query{{EndTimestampMs: at.UnixMilli(), Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: "c"}}}}}).Marshal()
	require.NoError(t, err)
	for _, reader := range []string{c.RawQuery, c.Query[0]} {
		for query, want := range map[string]int{"": http.StatusServiceUnavailable, "?despite_loss=true": http.StatusOK} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, reader+"/api/v1/read"+query, bytes.NewReader(snappy.Encode(nil, read)))
			require.NoError(t, err)
			request.Header.Set("Content-Type", "application/x-protobuf")
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, want, response.StatusCode, "Remote Read of %s%s", reader, query)
		}
	}

	c.together(c.Nodes().Where(func(n *rig.Node) bool { return n.Role != "raw" }), rig.Disk.Wipe)
	c.awaitCounted(at, all, true)
}

func TestAnAgentThatARestoredStoreHasNeverMetMendsIt(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, at := Start(t, rig.Config{Agents: 2, Queries: []string{QueryFile(t, countAll)}}), time.Now().Add(-time.Minute).Truncate(time.Minute)
	all := c.writeCounted(0, "before", at)
	c.Wait()
	c.together(c.core(), func(d rig.Disk) error { return d.CopyTo(d + ".kept") })
	all += c.writeCounted(1, "after", at)
	c.Wait()
	time.Sleep(3 * time.Second)
	c.Pause(c.Agents[1].ID)
	for range 2 { // The second snapshot lacks the first one's gap.
		c.together(c.core(), func(d rig.Disk) error { return (d + ".kept").CopyTo(d) })
		for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
			_, _, _ = c.askCounted("summary", at, all) // a refusal will do
			_, _, _ = c.askCounted("store", at, all)
		}
	}
	require.NoError(t, c.ResumeAll())
	c.awaitMended(at, all)
}

func TestADirectWriteThatASnapshotLacksIsWarnedOf(t *testing.T) {
	t.Parallel()
	c, at := Start(t, rig.Config{}), time.Now().Add(-time.Minute)
	all := c.writeCounted(0, "before", at)
	c.awaitCounted(at, all, false)
	c.together(c.core(), rig.Disk.BackUp)
	direct := Steady(at.Add(-5*time.Minute), at, "__name__", "c", "host", "direct")
	status, text := postOnce(t, c.RawQuery+"/api/v1/write?direct=true", direct)
	require.Equal(t, http.StatusNoContent, status, text)
	all += len(direct.Samples)
	c.awaitCounted(at, all, false)
	c.together(c.core(), rig.Disk.Restore)
	c.awaitCounted(at, all, true)
}

// The store may or may not have taken a write that got a 503. Summaries must agree with it either way, and after the retry.
func TestAWriteInDoubtLeavesTheAgentsCopyEqualToTheStore(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, countAll)}}), pastMinute()
	c.Write(0, Steady(at, at, "__name__", "c", "host", "h", "n", "first"))
	store, doubted := c.Node("raw"), Steady(at, at, "__name__", "c", "host", "h", "n", "doubted")
	require.NoError(t, store.Pause())
	status, _ := c.sendOnce(c.Context(), 0, doubted)
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.NoError(t, c.Kill(c.Context(), c.Agents[0].ID))
	require.NoError(t, store.Resume()) // It finds the request in its socket.
	c.Write(0, Steady(at, at, "__name__", "c", "host", "h", "n", "next"))
	c.Wait()
	require.InDelta(t, c.Value(countAll, at, "store"), c.Value(countAll, at, "summary"), 0)
	c.Write(0, doubted)
	c.Wait()
	require.InDelta(t, 3, c.Value(countAll, at, "summary"), 0)
	require.InDelta(t, 3, c.Value(countAll, at, "store"), 0)
}

func TestASnapshotOfTheStoreAndAnAgentIsWarnedOf(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	t.Run("under one leader", func(t *testing.T) { restoreStoreAndAgent(t, 5*time.Second, false) })
	t.Run("under a new leader", func(t *testing.T) { restoreStoreAndAgent(t, 15*time.Second, true) })
}

func restoreStoreAndAgent(t *testing.T, after time.Duration, killControllers bool) {
	t.Parallel()
	c, at := Start(t, rig.Config{}), time.Now().Add(-time.Minute)
	all, machine := c.writeCounted(0, "before", at), append(c.Nodes().Of("raw"), c.Nodes().Of("agent")...)
	c.together(machine, rig.Disk.BackUp)
	all += c.writeCounted(0, "after", at)
	c.awaitCounted(at, all, false)
	time.Sleep(after)
	if killControllers {
		c.together(c.Nodes().Of("controller"), func(rig.Disk) error { return nil })
	}
	c.together(machine, rig.Disk.Restore)
	c.awaitCounted(at, all, true)
}

func TestASharedSourceNeedsNoControllerAfterTheStoreRestarts(t *testing.T) {
	t.Parallel()
	c, at := Start(t, rig.Config{Agents: 2}), pastMinute()
	sample := func(value float64) prompb.TimeSeries {
		return Series(at, at, func(time.Duration) float64 { return value }, "__name__", "c", "host", "shared")
	}
	c.Write(0, one(at, at, "host", "shared", "via", "0"))
	c.Write(1, sample(1))
	for _, id := range c.IDs("controller") {
		c.Pause(id)
	}
	require.NoError(t, c.Kill(c.Context(), "raw"))
	status, text := c.Send(0, sample(2))
	require.Equal(t, http.StatusBadRequest, status, text)
	c.Write(0, sample(1), one(at, at, "host", "shared", "via", "later"))
	require.InDelta(t, 1, c.Value("c", at, "store"), 0)
}

func TestAnImportThatARestoreTakesIsWarnedOf(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, countAll)}}), time.Now().Add(-time.Minute).Truncate(time.Minute)
	before, lastWeek := c.writeCounted(0, "before", at), at.Add(-7*24*time.Hour)
	c.awaitCounted(at, before, false)
	restore, blocks := c.backUpStore(), t.TempDir()
	require.NoError(t, errors.Join(addBlock(blocks, at), addBlock(blocks, lastWeek)))
	c.run("import", "--url", c.RawQuery, blocks)
	c.awaitCounted(at, before+7, false)
	c.Wait()
	require.InDelta(t, before+7, c.Value(countAll, at, "summary"), 0)
	restore()
	c.awaitCounted(at, before+7, true)
	c.awaitCounted(lastWeek, 7, true)
	c.awaitWarnedCount("summary", at, before+7, before)
}

// addBlock puts a block in a folder, with seven samples that countAll counts at a time.
func addBlock(dir string, at time.Time) error {
	series := storage.NewListSeries(labels.FromStrings("__name__", "c", "host", "imported"), chunks.GenerateSamples(int(at.UnixMilli())-1000, 7))
	_, err := tsdb.CreateBlock([]storage.Series{series}, dir, 0, slog.New(slog.DiscardHandler))
	return err
}

// At the second restore, only the engine and the aggregator know of the loss.
func TestAnEmptiedAgentThatASnapshotLacksIsWarnedOf(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, at := Start(t, rig.Config{Agents: 2}), time.Now().Add(-time.Minute)
	all := c.writeCounted(0, "before", at)
	c.awaitCounted(at, all, false)
	c.together(c.core(), func(d rig.Disk) error { return d.CopyTo(d + ".kept") })
	restore := func(d rig.Disk) error { return (d + ".kept").CopyTo(d) }
	all += c.writeCounted(1, "after", at)
	c.awaitCounted(at, all, false)
	time.Sleep(3 * time.Second)
	emptied := c.Node(c.Agents[1].ID)
	c.together(append(c.core(), emptied), func(d rig.Disk) error {
		if d == emptied.Disk {
			return d.Wipe()
		}
		return restore(d)
	})
	c.awaitCounted(at, all, true)
	c.together(c.core(), restore)
	c.awaitCounted(at, all, true)
}

// Each write is of a new host, so the table of sources changes as often as the samples do.
func TestABackupAndARestoreLoseNothingUnderLoad(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, at := Start(t, rig.Config{Agents: 2, Queries: []string{QueryFile(t, countAll)}}), pastMinute()
	var stop atomic.Bool
	var all atomic.Int64
	var load sync.WaitGroup
	defer load.Wait()
	defer stop.Store(true)
	for agent := range c.Agents {
		load.Go(func() {
			for n := 0; !stop.Load(); n++ {
				series := Steady(at.Add(-5*time.Minute), at, "__name__", "c", "host", fmt.Sprint(agent, "-", n))
				status, text := c.Send(agent, series)
				if !assert.Equal(t, 2, status/100, text) {
					return
				}
				all.Add(int64(len(series.Samples)))
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	moreWrites := func() {
		least := all.Load() + 500
		require.Eventually(t, func() bool { return all.Load() >= least }, 2*time.Minute, 10*time.Millisecond)
	}
	moreWrites()
	restore := c.backUpStore()
	moreWrites()
	moreWrites()
	restore(c.Nodes().Of("controller")...)
	// The old store is gone, so these backlogs wait for an admin. All that was acknowledged must be back before that.
	c.awaitWarnedCount("store", at, int(all.Load()), int(all.Load()))
	c.run("store", "clear-gap", "--all", "--no-wait", "--url", c.RawQuery)
	moreWrites()
	stop.Store(true)
	load.Wait()

	c.awaitCounted(at, int(all.Load()), false)
	c.Wait()
	_, warned, err := c.askCounted("summary", at, int(all.Load()))
	require.NoError(t, err)
	require.False(t, warned)
}
