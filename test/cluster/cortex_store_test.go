package cluster

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/peers/cortextest"
)

func TestNoClusterFormsOnACortexThatDropsHistograms(t *testing.T) {
	t.Parallel()
	store := cortextest.Start(t, "-blocks-storage.tsdb.enable-native-histograms=false").Direct
	var addresses [2]string
	for i := range addresses {
		free, err := port.Free()
		require.NoError(t, err)
		addresses[i] = port.Address(free)
	}
	Spawn(t, "controller", "--id", "c", "--data", t.TempDir(), "--listen", addresses[0], "--cluster", "c=http://"+addresses[1],
		"--raw-url", store.URL, "--raw-write-url", store.WriteURL)
	require.NoError(t, Await("the controller names the setting", func() error {
		err := Ready("http://" + addresses[0])
		require.Error(t, err)
		if strings.Contains(err.Error(), "enable_native_histograms") {
			return nil
		}
		return err
	}))
}

func TestCortexTakesAHistogramOfTheMostBuckets(t *testing.T) {
	t.Parallel()
	store, at := cortextest.Start(t).Direct, pastMinute()
	c := Start(t, rig.Config{Queries: []string{QueryFile(t, "sum(histogram_count(h))")}, Args: []string{"--raw-url", store.URL, "--raw-write-url", store.WriteURL}})
	series := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "h"}, {Name: "host", Value: "a"}}}
	for _, back := range []time.Duration{0, time.Minute, 20 * time.Hour} {
		series.Histograms = []prompb.Histogram{{
			Count: &prompb.Histogram_CountFloat{CountFloat: native.MaxBuckets / 2}, ZeroCount: &prompb.Histogram_ZeroCountFloat{}, Schema: 8, Timestamp: at.Add(-back).UnixMilli(),
			PositiveSpans: slices.Repeat([]prompb.BucketSpan{{Offset: 1, Length: 1}}, native.MaxBuckets), PositiveCounts: slices.Repeat([]float64{0.5}, native.MaxBuckets),
		}}
		c.Write(0, series)
		c.Wait()
		for _, source := range []string{"store", "summary"} {
			require.InDelta(t, native.MaxBuckets/2, c.Value("sum(histogram_count(h))", at.Add(-back), source), 0)
		}
	}
}

// The audit comes to a source every two minutes, which is what makes this long.
func TestDirectWritesToCortexAreTakenIn(t *testing.T) {
	if os.Getenv("TERRACE_TEST_LONG") != "1" {
		t.Skip("set TERRACE_TEST_LONG=1")
	}
	t.Parallel()
	store, at := cortextest.Start(t).Direct, pastMinute()
	push, _, _ := strings.Cut(store.WriteURL, ",")
	earlier := at.Add(-20 * time.Hour)
	c := Start(t, rig.Config{Queries: []string{QueryFile(t, "sum(m)")}, Args: []string{"--raw-url", store.URL, "--raw-write-url", store.WriteURL}})
	c.Write(0, one(earlier, at, "host", "enrolled"))
	c.Wait()

	status, text := postOnce(t, push, one(at, at, "host", "enrolled", "via", "store"), one(earlier, earlier, "host", "backfilled"), one(at, at))
	require.Equal(t, http.StatusOK, status, text)
	for began := time.Now(); c.Value("sum(m)", at, "") != 3 || c.Value("sum(m)", earlier, "") != 2; time.Sleep(time.Second) {
		require.Less(t, time.Since(began), 5*time.Minute, "summaries still lack the direct writes")
	}
	c.Wait()
	require.InDelta(t, 3, c.Value("sum(m)", at, "summary"), 0)
	require.InDelta(t, 2, c.Value("sum(m)", earlier, "summary"), 0)
}

func TestTwoAgentsOnCortexAcknowledgeOneValue(t *testing.T) {
	t.Parallel()
	store := cortextest.Start(t).Direct
	c := Start(t, rig.Config{Agents: 2, Args: []string{"--raw-url", store.URL, "--raw-write-url", store.WriteURL}})
	at := pastMinute()
	for agent := range 2 {
		c.Write(agent, one(at, at, "host", "shared", "via", fmt.Sprint(agent)))
	}
	for round := range 40 {
		series := []string{"__name__", "rival", "host", "shared", "round", fmt.Sprint(round)}
		c.Write(round%2, Series(at, at, func(time.Duration) float64 { return 0 }, series...)) // so the rivals are late
		earlier := at.Add(-time.Second)
		var statuses [2]int
		var writes sync.WaitGroup
		for agent := range statuses {
			writes.Go(func() {
				statuses[agent], _ = c.Send(agent, Series(earlier, earlier, func(time.Duration) float64 { return float64(agent) }, series...))
			})
		}
		writes.Wait()
		require.ElementsMatch(t, []int{http.StatusNoContent, http.StatusBadRequest}, statuses[:], "round %d", round)
		stored := c.Value(fmt.Sprintf(`rival{round="%d"}`, round), earlier, "store")
		require.Equal(t, http.StatusNoContent, statuses[int(stored)], "round %d", round)
	}
}

func TestTwoAgentsOnCortexAcknowledgeOneValueWithoutAController(t *testing.T) {
	t.Parallel()
	store := cortextest.Start(t).Direct
	c := Start(t, rig.Config{Agents: 2, Args: []string{"--raw-url", store.URL, "--raw-write-url", store.WriteURL}})
	scrape := func(at time.Time, value int) (all []prompb.TimeSeries) {
		for i := range 200 {
			all = append(all, Series(at, at, func(time.Duration) float64 { return float64(value) }, "__name__", "rival", "host", "shared", "i", fmt.Sprint(i)))
		}
		return all
	}
	newest := time.Now().Add(5 * time.Minute).Truncate(time.Second) // so the rivals are late
	for agent := range 2 {
		c.Write(agent, scrape(newest, 0)...)
	}
	time.Sleep(2 * time.Second) // A new ring's first pulse vouches for no start.
	for _, controller := range c.Nodes().Of("controller") {
		c.Pause(controller.ID)
	}
	for round := range 60 {
		at := newest.Add(-time.Duration(round+1) * time.Second)
		var statuses [2]int
		var writes sync.WaitGroup
		for agent := range statuses {
			writes.Go(func() { statuses[agent], _ = c.Send(agent, scrape(at, agent)...) })
		}
		writes.Wait()
		require.ElementsMatch(t, []int{http.StatusNoContent, http.StatusBadRequest}, statuses[:], "round %d", round)
		require.InDelta(t, 200*slices.Index(statuses[:], http.StatusNoContent), c.Value("sum(rival)", at, "store"), 0, "round %d", round)
	}
}

func TestTwoAgentsOnCortexDoNotInterleaveTypes(t *testing.T) {
	t.Parallel()
	store := cortextest.Start(t).Direct
	c := Start(t, rig.Config{Agents: 2, Args: []string{"--raw-url", store.URL, "--raw-write-url", store.WriteURL}})
	now := pastMinute()
	sample := func(age time.Duration, pod string, native bool) prompb.TimeSeries {
		s := one(now.Add(-age), now.Add(-age), "host", "shared", "pod", pod)
		if native {
			s.Samples, s.Histograms = nil, []prompb.Histogram{prompb.FromFloatHistogram(s.Samples[0].Timestamp, storetest.Histogram(1))}
		}
		return s
	}
	for agent := range 2 {
		c.Write(agent, sample(0, "other", false))
	}
	for _, age := range []time.Duration{30 * time.Hour, 5 * time.Hour} {
		c.Write(0, sample(age, "a.1", true), sample(age, "b|2", true))
	}
	status, text := c.Send(1, sample(12*time.Hour, "a.1", false), sample(time.Hour, "b|2", false), sample(time.Hour, "c", false))
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, text, "would change between floats and native histograms")
	require.InDelta(t, 2, c.Value("count(m)", now.Add(-time.Hour), "store"), 0, "the request's other series are kept")
	require.InDelta(t, 0, c.Value("count(m) or vector(0)", now.Add(-12*time.Hour), "store"), 0)
	status, _ = c.Send(0, sample(0, "b|2", true))
	require.Equal(t, http.StatusBadRequest, status, "a second change")
}

func TestAFailoverFromAFrozenAgentHoldsUpOnlyItsOwnHosts(t *testing.T) {
	t.Parallel()
	store := cortextest.Start(t).Direct
	c := Start(t, rig.Config{Agents: 2, Args: []string{"--raw-url", store.URL, "--raw-write-url", store.WriteURL}})
	at := pastMinute()
	c.Write(0, one(at, at, "host", "moved"))
	c.Write(1, one(at, at, "host", "own"))
	c.Pause(c.Agents[0].ID)
	moved, began := one(at, at, "host", "moved", "via", "second"), time.Now()
	for i := range 3 {
		var writes sync.WaitGroup
		writes.Go(func() {
			status, text := c.sendOnce(c.Context(), 1, moved)
			assert.Equal(t, http.StatusServiceUnavailable, status)
			assert.Contains(t, text, "may still be writing it")
		})
		status, text := c.sendOnce(c.Context(), 1, one(at, at, "host", fmt.Sprint("new", i)))
		writes.Wait()
		require.Equal(t, http.StatusNoContent, status, text)
	}
	c.Write(1, moved)
	require.InDelta(t, 55, time.Since(began).Seconds(), 15)
}
