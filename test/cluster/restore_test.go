package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/catalog"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

const countAll = `sum(count_over_time(c[30m]))`

// writeCounted sends an agent five minutes of a series that countAll counts, and returns the number of samples.
func (c *Cluster) writeCounted(agent int, name string, end time.Time) int {
	series := Steady(end.Add(-5*time.Minute), end, "__name__", "c", "host", fmt.Sprint("h", agent), "n", name)
	c.Write(agent, series)
	return len(series.Samples)
}

// askCounted fails the test if an answer passes a hole off as whole. It returns a refusal.
func (c *Cluster) askCounted(source string, at time.Time, all int) (warned bool, _ error) {
	c.t.Helper()
	r := load.Instant(countAll, at)
	r.Source = source
	status, response := c.Try(c.Query[0], r)
	if status != http.StatusOK {
		return false, errors.New(response.Error)
	}
	if len(response.Warnings) == 0 {
		require.Len(c.t, response.Data.Result, 1)
		require.InDelta(c.t, all, response.Data.Result[0].Value.V, 0, "a hole has no warning, from %s", source)
	}
	return len(response.Warnings) > 0, nil
}

// awaitCounted waits for a raw answer that has a warning, or one that has none.
func (c *Cluster) awaitCounted(at time.Time, all int, warning bool) {
	c.t.Helper()
	require.NoError(c.t, Await("it is answered", func() error {
		warned, err := c.askCounted("store", at, all)
		if err == nil && warned != warning {
			err = fmt.Errorf("it has a warning: %v", warned)
		}
		return err
	}))
}

// The backup has the last pulse, and the only agent that could tell is away.
func TestARestoreThatNoPulseShowsIsWarnedOf(t *testing.T) {
	t.Parallel()
	c, at := Start(t, rig.Config{}), time.Now().Add(-time.Minute)
	all, store, controllers := c.writeCounted(0, "before", at), c.Nodes().Of("raw"), c.Nodes().Of("controller")
	c.awaitCounted(at, all, false)
	for _, n := range controllers {
		require.NoError(t, n.Pause())
	}
	require.NoError(t, store[0].Paused(store[0].Disk.BackUp))
	all += c.writeCounted(0, "after", at)
	c.Pause(c.Agents[0].ID)
	c.together(store, rig.Disk.Restore)
	for _, n := range controllers {
		require.NoError(t, n.Resume())
	}
	c.awaitCounted(at, all, true)
	require.NoError(t, c.ResumeAll())
	require.NoError(t, Await("all is back", func() error {
		r := load.Instant(`c{n="after"}`, at)
		if _, response := c.Try(c.Query[0], r); len(response.Data.Result) == 0 {
			return fmt.Errorf("the answer is %+v", response)
		}
		return nil
	}))
}

// Later the catalog is lost too, and with it the only other record of that.
func TestWhatAnAgentLosesWithTheStoreIsWarnedOfForGood(t *testing.T) {
	t.Parallel()
	c, at := Start(t, rig.Config{}), time.Now().Add(-time.Minute)
	all, machine := c.writeCounted(0, "before", at), append(c.Nodes().Of("raw"), c.Nodes().Of("agent")...)
	c.together(machine, rig.Disk.BackUp)
	all += c.writeCounted(0, "after", at)
	c.awaitCounted(at, all, false)
	time.Sleep(3 * time.Second) // so that the backup lacks a pulse
	c.together(machine, rig.Disk.Restore)
	c.awaitCounted(at, all, true)
	for _, reader := range []string{c.Query[0], c.RawQuery} {
		for _, lookUp := range []string{"labels", "label/host/values", "series?match[]=c"} {
			require.NoError(t, Await(reader+" warns in "+lookUp, func() error {
				body, err := Get(reader + "/api/v1/" + lookUp)
				if err == nil && !bytes.Contains(body, []byte("may lack samples")) {
					require.FailNow(t, "a look-up has no warning", "%s: %s", lookUp, body)
				}
				return err
			}))
		}
	}
	read, err := (&prompb.ReadRequest{Queries: []*prompb.Query{{EndTimestampMs: at.UnixMilli(), Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: "c"}}}}}).Marshal()
	require.NoError(t, err)
	for query, want := range map[string]int{"": http.StatusServiceUnavailable, "?despite_loss=true": http.StatusOK} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.RawQuery+"/api/v1/read"+query, bytes.NewReader(snappy.Encode(nil, read)))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/x-protobuf")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, want, response.StatusCode, "Remote Read%s", query)
	}

	time.Sleep(5 * time.Second) // The leader lists it in the store within a second of its becoming a lasting one.
	c.together(c.Nodes().Of("controller"), rig.Disk.Wipe)
	var advice string
	require.NoError(t, Await("the controller gives the remedy", func() error {
		_, err := c.Terrace("status")
		if advice = regexp.MustCompile(`--abandon-catalog=\d+`).FindString(fmt.Sprint(err)); advice == "" {
			return errors.Join(errors.New("it says something else"), err)
		}
		return nil
	}))
	require.NoError(t, c.Stop())
	c.Config.Args = append(c.Config.Args, advice)
	c.Resume()
	c.awaitCounted(at, all, true)
}

func TestARestoredCatalogWaitsForAnAgentThatItLacks(t *testing.T) {
	t.Parallel()
	c, at := Start(t, rig.Config{Agents: 2, Queries: []string{QueryFile(t, countAll)}}), time.Now().Add(-time.Minute).Truncate(time.Minute)
	all := c.writeCounted(0, "before", at)
	c.Wait()
	c.together(c.core(), func(d rig.Disk) error { return d.CopyTo(d + ".kept") })
	all += c.writeCounted(1, "after", at)
	c.Wait()
	time.Sleep(3 * time.Second) // Aggregators save their rosters each second.
	c.Pause(c.Agents[1].ID)
	for range 2 { // By the second time, no roster has that agent.
		c.together(c.core(), func(d rig.Disk) error { return (d + ".kept").CopyTo(d) })
		for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
			_, _ = c.askCounted("summary", at, all) // a refusal will do
			_, _ = c.askCounted("store", at, all)
		}
	}
	require.NoError(t, c.ResumeAll())
	c.awaitCounted(at, all, false)
}

func TestADirectWriteThatIsLostWithTheCatalogIsWarnedOf(t *testing.T) {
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
	require.NoError(t, Await("an aggregator has heard of it", func() error {
		saved, err := statefile.File[catalog.State](filepath.Join(string(c.Nodes().Of("aggregator")[0].Disk), "catalog")).Load()
		if err == nil && saved.Catalog.Direct == 0 {
			err = errors.New("it has not")
		}
		return err
	}))
	c.together(c.core(), rig.Disk.Restore)
	c.awaitCounted(at, all, true)
}

func TestABatchInDoubtIsFinishedByTheNextProcess(t *testing.T) {
	t.Parallel()
	c, at := Start(t, rig.Config{}), time.Now().Add(-time.Minute)
	c.Write(0, Steady(at, at, "__name__", "c", "host", "h", "n", "first"))
	store := c.Nodes().Of("raw")[0]
	require.NoError(t, store.Pause())
	status, _ := c.sendOnce(c.Context(), 0, Steady(time.Now(), time.Now(), "__name__", "c", "host", "h", "n", "doubted"))
	require.Equal(t, http.StatusServiceUnavailable, status)
	c.together(append(c.Nodes().Of("agent"), store), func(rig.Disk) error { return nil })
	c.Write(0, Steady(at, at, "__name__", "c", "host", "h", "n", "next"))
	require.InDelta(t, 1, c.Value(`count_over_time(c{n="doubted"}[1h])`, time.Now(), "store"), 0)
}

// A snapshot of a whole disk keeps the file by which a node knows its folder from a copy.
func TestASnapshotOfTheStoreAndAnAgentIsWarnedOf(t *testing.T) {
	t.Parallel()
	// The leader asks the store for its writers each second, and saves them every 5 s.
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
	if time.Sleep(after); killControllers {
		for _, n := range c.Nodes().Of("controller") {
			require.NoError(t, n.Kill(c.Context()))
		}
	}
	c.together(machine, func(d rig.Disk) error {
		origin, aside := filepath.Join(string(d), "origin"), string(d)+".origin"
		return errors.Join(os.Rename(origin, aside), d.Restore(), os.Rename(aside, origin))
	})
	c.awaitCounted(at, all, true)
}

// The store may have been restored, and the other agent may owe it the very sample.
func TestASharedSourceWaitsForAControllerAfterTheStoreRestarts(t *testing.T) {
	t.Parallel()
	c := Start(t, rig.Config{Agents: 2})
	sample := func(host string) prompb.TimeSeries {
		return Steady(time.Now(), time.Now(), "__name__", "c", "host", host)
	}
	c.Write(0, sample("own"), sample("shared"))
	c.Write(1, sample("shared"))
	c.awaitCounted(time.Now(), 3, false) // The leader has checked this start.
	for _, id := range c.IDs("controller") {
		c.Pause(id)
	}
	require.NoError(t, c.Kill(c.Context(), c.IDs("raw")[0]))
	c.Write(0, sample("own"))
	status, text := c.sendOnce(c.Context(), 0, sample("shared"))
	require.Equal(t, http.StatusServiceUnavailable, status, text)
	require.NoError(t, c.ResumeAll())
	c.Write(0, sample("shared"))
}

func TestAnAddedBlockThatARestoreTakesIsWarnedOf(t *testing.T) {
	t.Parallel()
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, countAll)}}), time.Now().Add(-time.Minute).Truncate(time.Minute)
	before, store := c.writeCounted(0, "before", at), c.Nodes().Of("raw")
	lastWeek := at.Add(-7 * 24 * time.Hour)
	c.awaitCounted(at, before, false)
	require.NoError(t, store[0].Paused(store[0].Disk.BackUp))
	c.together(store, func(d rig.Disk) error {
		return errors.Join(addBlock(d, at), addBlock(d, lastWeek))
	})
	summariesCount := func(want int) {
		require.NoError(t, Await("summaries agree with the store", func() error {
			r := load.Instant(countAll, at)
			r.Source = "summary"
			if _, response := c.Try(c.Query[0], r); len(response.Data.Result) != 1 || response.Data.Result[0].Value.V != float64(want) {
				return fmt.Errorf("want %d, and the answer is %+v", want, response)
			}
			return nil
		}))
	}
	c.awaitCounted(at, before+7, false)
	summariesCount(before + 7)
	c.together(store, rig.Disk.Restore)
	c.awaitCounted(at, before+7, true)
	c.awaitCounted(lastWeek, 7, true)
	summariesCount(before)
}

// addBlock puts seven samples that countAll counts at a time beside the store's own blocks.
func addBlock(d rig.Disk, at time.Time) error {
	series := storage.NewListSeries(labels.FromStrings("__name__", "c", "host", "imported"), chunks.GenerateSamples(int(at.UnixMilli())-1000, 7))
	_, err := tsdb.CreateBlock([]storage.Series{series}, filepath.Join(string(d), "tsdb"), 0, slog.New(slog.DiscardHandler))
	return err
}

// Only the aggregators know of the agent's claim. At the second restore, only they know of the loss.
func TestAnEmptiedAgentThatARestoredCatalogLacksIsWarnedOf(t *testing.T) {
	t.Parallel()
	c, at := Start(t, rig.Config{Agents: 2}), time.Now().Add(-time.Minute)
	all := c.writeCounted(0, "before", at)
	c.awaitCounted(at, all, false)
	c.together(c.core(), func(d rig.Disk) error { return d.CopyTo(d + ".kept") })
	restore := func(d rig.Disk) error { return (d + ".kept").CopyTo(d) }
	all += c.writeCounted(1, "after", at)
	c.awaitCounted(at, all, false)
	time.Sleep(3 * time.Second) // Aggregators save their rosters each second.
	emptied := c.Node(c.Agents[1].ID)
	c.together(append(c.core(), emptied), func(d rig.Disk) error {
		if d == emptied.Disk {
			return d.Wipe()
		}
		return restore(d)
	})
	for range 2 {
		c.awaitCounted(at, all, true)
		require.NoError(t, Await("the loss is a lasting one", func() error {
			saved, err := statefile.File[catalog.State](filepath.Join(string(c.Nodes().Of("aggregator")[0].Disk), "catalog")).Load()
			if err == nil && (len(saved.Catalog.Losses) == 0 || slices.ContainsFunc(saved.Catalog.Losses, func(l plan.Loss) bool { return l.State != plan.Lasting })) {
				err = fmt.Errorf("the losses are %+v", saved.Catalog.Losses)
			}
			return err
		}))
		if restore != nil {
			c.together(c.core(), restore)
			restore = nil
		}
	}
}
