package faults

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

const countAll = `sum(count_over_time(c[30m]))`

// ledger is a cluster, and the number of samples that it has acknowledged.
type ledger struct {
	*stage
	// end is the time at which the samples are counted.
	end     time.Time
	samples int
}

func newLedger(t *testing.T, config rig.Config) *ledger {
	return &ledger{stage: start(t, config, countAll), end: time.Now().Add(-time.Minute).Truncate(time.Minute)}
}

// write sends each agent five minutes of its own hosts, which end some time before the count.
func (l *ledger) write(name string, ago time.Duration) {
	for host := range 4 * len(l.Agents) {
		series := cluster.Steady(l.end.Add(-ago-5*time.Minute), l.end.Add(-ago), "__name__", "c", "host", fmt.Sprint("h", host), "n", name)
		l.Write(host%len(l.Agents), series)
		l.samples += len(series.Samples)
	}
}

// count is what an answer says of the samples.
type count struct{ whole, warned bool }

// count returns a refusal as an error. It fails the test if an answer lacks samples and does not warn of a gap.
func (l *ledger) count(source string, draw bool) (count, error) {
	l.t.Helper()
	r := load.Instant(countAll, l.end)
	r.Source, r.Draw = source, draw
	status, response := l.Try(l.Query[0], r)
	if status == http.StatusServiceUnavailable {
		return count{}, errors.New(response.Error)
	}
	require.Equal(l.t, http.StatusOK, status, response.Error)
	for _, s := range response.Data.Result {
		require.LessOrEqual(l.t, s.Value.V, float64(l.samples), "no warning excuses a sample too many, from %s", source)
	}
	c := count{
		whole:  slices.ContainsFunc(response.Data.Result, func(s check.Series) bool { return s.Value.V == float64(l.samples) }),
		warned: slices.ContainsFunc(response.Warnings, trial.WarnsOfGap),
	}
	require.True(l.t, c.whole || c.warned, "%s passed a hole off as whole: %d samples gave %+v", source, l.samples, response)
	require.True(l.t, c.warned || len(response.Warnings) == 0, response.Warnings)
	return c, nil
}

func (l *ledger) await(want count, source string, draw bool) {
	l.t.Helper()
	require.NoError(l.t, cluster.Await(fmt.Sprintf("%s gives %+v", source, want), func() error {
		got, err := l.count(source, draw)
		if err == nil && got != want {
			err = fmt.Errorf("it gives %+v", got)
		}
		return err
	}))
}

func (l *ledger) run(args ...string) {
	l.t.Helper()
	_, err := rig.Command(l.Context(), l.Config.Binary, args...)
	require.NoError(l.t, err)
}

// requireMended keeps one agent paused, so that a stand-in answers for it, until the store is back and has shown its hole
// for a while. No answer may pass that off as whole, and the warning lasts until an admin clears it.
func (l *ledger) requireMended() {
	l.t.Helper()
	l.await(count{warned: true}, "store", true)
	for range 10 {
		_, _ = l.count("summary", true) // Any answer that passes count will do.
		_, err := l.count("store", false)
		require.ErrorContains(l.t, err, "gap")
		time.Sleep(200 * time.Millisecond)
	}
	require.NoError(l.t, l.ResumeAll())
	l.await(count{whole: true, warned: true}, "store", true)

	l.run("store", "clear-gap", "--all", "--no-wait", "--url", l.RawQuery)
	require.NoError(l.t, cluster.Await("the plan is back", func() error {
		_, err := l.Terrace("plan", "install", l.Config.Queries[0])
		return err
	}))
	l.Wait()
	l.await(count{whole: true}, "store", false)
	l.await(count{whole: true}, "summary", false)
}

// loseSince writes more, pauses an agent, and then takes the step by which the store goes back.
func (l *ledger) loseSince(name string, lose func()) {
	l.write(name, 0)
	l.write(name+" and late", 20*time.Minute)
	l.Wait()
	l.await(count{whole: true}, "store", false)
	l.Pause(l.Agents[1].ID)
	lose()
	l.requireMended()
}

func TestAFolderGoesBackToASnapshot(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	l := newLedger(t, rig.Config{Agents: 2})
	l.write("before", 0)
	raw := l.Nodes().Of("raw")[0]
	require.NoError(t, raw.Paused(raw.Disk.BackUp))
	l.loseSince("after", func() { require.NoError(t, raw.Restart(l.Context(), syscall.SIGKILL, raw.Disk.Restore)) })
}

// A restart that loses nothing must not wait for an agent.
func TestTheEmbeddedStoreRestartsWhileAnAgentIsAway(t *testing.T) {
	t.Parallel()
	l := newLedger(t, rig.Config{Agents: 2})
	l.write("before", 0)
	l.Pause(l.Agents[1].ID)
	l.kill(l.IDs("raw")[0])
	l.await(count{whole: true}, "store", false)
}

func TestABucketIsRestoredTwiceUnderItsNodes(t *testing.T) {
	t.Parallel()
	location, backup := buckettest.StartMinIO(t).NewLocation(t), t.TempDir()
	l := newLedger(t, rig.Config{Agents: 2, Args: []string{"--bucket", location, "--logs", "4", "--raw-nodes", "2"}})
	l.write("before", 0)
	l.run("backup", location, backup)
	for _, name := range []string{"first", "second"} {
		l.loseSince(name, func() { l.run("restore", "--replace", backup, location) })
	}

	// A raw node's disk is only a cache, so its loss makes no gap.
	l.Pause(l.Agents[1].ID)
	require.NoError(t, l.Wipe(l.Context(), l.IDs("raw")[1]))
	l.await(count{whole: true}, "store", false)
}

// No agent has a copy of a direct write, so it stays lost.
func TestALostDirectWriteIsWarnedOf(t *testing.T) {
	t.Parallel()
	l := newLedger(t, rig.Config{})
	l.write("before", 0)
	raw := l.Nodes().Of("raw")[0]
	folder, backup := filepath.Join(string(raw.Disk), store.Folder), t.TempDir()
	l.run("backup", folder, backup)
	require.Equal(t, http.StatusNoContent, l.postOnce(raw.WriteURL, cluster.Steady(l.end, l.end, "__name__", "c", "host", "direct")))
	l.samples++

	require.NoError(t, l.Stop())
	l.run("restore", "--replace", backup, folder)
	l.Resume()
	l.await(count{warned: true}, "store", true)
}
