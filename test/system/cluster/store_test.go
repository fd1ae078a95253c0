package cluster

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// postOnce sends series by Remote Write 1.0, and does not retry. The status is 0 if there is no answer.
func postOnce(t *testing.T, url string, series ...prompb.TimeSeries) (status int, text string) {
	data, err := (&prompb.WriteRequest{Timeseries: series}).Marshal()
	require.NoError(t, err)
	post, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, bytes.NewReader(snappy.Encode(nil, data)))
	require.NoError(t, err)
	post.Header.Set("Content-Type", "application/x-protobuf")
	post.Header.Set("Content-Encoding", "snappy")
	response, err := http.DefaultClient.Do(post)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	var body bytes.Buffer
	_, _ = body.ReadFrom(response.Body) // The status is the verdict.
	return response.StatusCode, body.String()
}

func one(from, to time.Time, labels ...string) prompb.TimeSeries {
	return Series(from, to, func(time.Duration) float64 { return 1 }, append([]string{"__name__", "m"}, labels...)...)
}

func TestSummariesCountWhatNoAgentWrote(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, at := Start(t, rig.Config{}), pastMinute()
	direct := func(series ...prompb.TimeSeries) {
		status, text := postOnce(t, c.RawQuery+"/api/v1/write?direct=true", series...)
		require.Equal(t, http.StatusNoContent, status, text)
	}
	earlier := at.Add(-30 * time.Minute)
	direct(one(earlier.Add(-time.Hour), earlier, "host", "gone"), one(earlier.Add(-time.Hour), earlier, "host", "back"), one(earlier, earlier))
	c.Write(0, one(earlier, at, "host", "enrolled"))
	_, err := c.Terrace("plan", "install", QueryFile(t, "sum(m)"))
	require.NoError(t, err)
	c.Wait()
	require.InDelta(t, 4, c.Value("sum(m)", earlier, "summary"), 0, "the history that was there before the plan")

	at = time.Now().Truncate(15 * time.Second)
	c.Write(0, one(at, at, "host", "back"), one(at, at, "host", "enrolled"))
	direct(one(at, at, "instance", "live"))
	sumIs := func(want float64) {
		require.InDelta(t, want, c.Value("sum(m)", at, "raw"), 0)
		c.Wait()
		require.InDelta(t, want, c.Value("sum(m)", at, "summary"), 0)
	}
	sumIs(3)
	direct(one(at, at, "instance", "live", "more", "series"))
	sumIs(4)
	require.InDelta(t, 4, c.Value("sum(m)", earlier, "summary"), 0)
}

func TestSummariesCountManyDirectSources(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, at := Start(t, rig.Config{}), pastMinute()
	earlier := at.Add(-3 * time.Hour)
	var many []prompb.TimeSeries
	for i := range 600 {
		many = append(many, one(earlier, earlier, "host", fmt.Sprint(i)))
	}
	status, text := postOnce(t, c.RawQuery+"/api/v1/write?direct=true", many...)
	require.Equal(t, http.StatusNoContent, status, text)
	c.Write(0, one(earlier, at, "host", "enrolled"))
	_, err := c.Terrace("plan", "install", QueryFile(t, "sum(m)"))
	require.NoError(t, err)
	c.Wait()
	require.InDelta(t, 601, c.Value("sum(m)", earlier, "summary"), 0)
	require.InDelta(t, 1, c.Value("sum(m)", at, "summary"), 0)

	at = time.Now().Truncate(15 * time.Second)
	for i := range many {
		many[i].Samples[0].Timestamp = at.UnixMilli()
	}
	status, text = postOnce(t, c.RawQuery+"/api/v1/write?direct=true", many...)
	require.Equal(t, http.StatusNoContent, status, text)
	c.Write(0, one(at, at, "host", "enrolled"))
	_, err = c.Terrace("plan", "install", QueryFile(t, "sum(m)", "count(m)"))
	require.NoError(t, err)
	c.Wait()
	require.InDelta(t, 601, c.Value("sum(m)", at, "summary"), 0)
}

func TestAnEmptyStoreIsRefusedUntilItIsAccepted(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, at := Start(t, rig.Config{}), pastMinute()
	c.Write(0, one(at, at, "host", "a"))
	require.NoError(t, c.Wipe(c.Context(), "raw"))
	require.NoError(t, Await("the empty store runs", func() error { return Ready(c.RawQuery) }))

	status, text := postOnce(t, c.Agents[0].Write, one(at, at, "host", "a", "after", "wipe"))
	require.Equal(t, http.StatusServiceUnavailable, status, text)
	status, response := c.Try(c.Query[0], load.Instant("m", at))
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, response.Error, "--replace-store=")

	var flag string
	require.NoError(t, Await("status says what to do", func() error {
		out, err := c.Terrace("status")
		flag = regexp.MustCompile(`--replace-store=\w+`).FindString(string(out))
		if flag == "" {
			return fmt.Errorf("%s%w", out, err)
		}
		return nil
	}))
	require.NoError(t, c.Stop())
	c.Config.Args = []string{flag}
	c.Resume()
	fresh := time.Now().Add(3 * time.Second) // A backlog would wait until the gap is cleared.
	c.Write(0, one(fresh, fresh, "host", "a", "after", "wipe"))
	require.NoError(t, Await("the agent has filled the new store", func() error {
		if stored := c.Stored("m"); len(stored) != 2 {
			return fmt.Errorf("it has %v", stored)
		}
		return nil
	}))
	_, warned, err := c.askCounted("store", at.Add(-100*time.Hour), 0)
	require.NoError(t, err)
	require.True(t, warned, "no agent has what the former store had of that time")
}

func TestAResumedClusterKeepsItsSettings(t *testing.T) {
	t.Parallel()
	free, err := port.Free()
	require.NoError(t, err)
	Spawn(t, "raw", "--data", t.TempDir(), "--listen", port.Address(free), "--retention", "15d")
	storeURL, at := "http://"+port.Address(free), pastMinute()
	c := Start(t, rig.Config{Args: []string{"--raw-url", storeURL, "--engine-memory", "777MiB", "--agent-memory", "50MiB"}})
	c.Write(0, one(at, at, "host", "before"))
	require.NoError(t, c.Stop())
	c.Config.Args = []string{"--agent-memory", "60MiB"}
	c.Resume()

	require.Equal(t, storeURL, c.RawQuery)
	c.Write(0, one(at, at, "host", "after"))
	require.InDelta(t, 2, c.Value("sum(m)", at, "store"), 0)
	out, err := c.Terrace("status", "--json")
	require.NoError(t, err)
	var status struct{ Tiers []struct{ Budget int64 } }
	require.NoError(t, json.Unmarshal(out, &status))
	require.EqualValues(t, 60<<20, status.Tiers[0].Budget)
	require.EqualValues(t, 777<<20, status.Tiers[2].Budget)
	info, err := os.Stat(filepath.Join(c.Config.Dir, "data", "cluster.json"))
	require.NoError(t, err)
	require.Zero(t, info.Mode().Perm()&0o077, "the settings are their owner's alone")

	// The store's own retention is the catalog's.
	_, err = c.Terrace("plan", "install", QueryFile(t, "sum(increase(m[30d]))"))
	require.ErrorContains(t, err, "reaches back 31d")
	require.ErrorContains(t, err, "keeps 15d")
	for window, notices := range map[string]int{"14d": 0, "30d": 1} {
		answer := c.Ask(load.Instant("sum(count_over_time(m["+window+"]))", at))
		require.Equal(t, notices, strings.Count(strings.Join(answer.Infos, "\n"), "15d that the raw store keeps"), answer.Infos)
	}
}
