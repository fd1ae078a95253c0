package cluster

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestTwoAgentsAcknowledgeOneValueWithoutAController(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c := Start(t, rig.Config{Agents: 2, Queries: []string{QueryFile(t, "sum(sum_over_time(rival[5m]))")}})
	scrape := func(at time.Time, value int) (all []prompb.TimeSeries) {
		for i := range 200 {
			all = append(all, Series(at, at, func(time.Duration) float64 { return float64(value) }, "__name__", "rival", "host", "shared", "i", fmt.Sprint(i)))
		}
		return all
	}
	newest := pastMinute() // so the rivals are late
	for agent := range 2 {
		c.Write(agent, scrape(newest, 0)...)
	}
	for _, id := range c.IDs("controller") {
		c.Pause(id)
	}
	total := 0
	for round := range 60 {
		at := newest.Add(-time.Duration(round+1) * time.Second)
		var statuses [2]int
		var writes sync.WaitGroup
		for agent := range statuses {
			writes.Go(func() { statuses[agent], _ = c.Send(agent, scrape(at, agent)...) })
		}
		writes.Wait()
		require.ElementsMatch(t, []int{http.StatusNoContent, http.StatusBadRequest}, statuses[:], "round %d", round)
		acknowledged := 200 * slices.Index(statuses[:], http.StatusNoContent)
		require.InDelta(t, acknowledged, c.Value("sum(rival)", at, "store"), 0, "round %d", round)
		total += acknowledged
	}
	require.NoError(t, c.ResumeAll())
	c.Wait()
	require.InDelta(t, total, c.Value("sum(sum_over_time(rival[5m]))", newest, "summary"), 0)
}

func histogramAt(at time.Time, zero float64, spans []prompb.BucketSpan, buckets []float64) prompb.TimeSeries {
	count := zero
	for _, n := range buckets {
		count += n
	}
	return prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "h"}, {Name: "host", Value: "a"}}, Histograms: []prompb.Histogram{{
		Count: &prompb.Histogram_CountFloat{CountFloat: count}, ZeroCount: &prompb.Histogram_ZeroCountFloat{ZeroCountFloat: zero}, ZeroThreshold: 0.25,
		Schema: 8, Timestamp: at.UnixMilli(), PositiveSpans: spans, PositiveCounts: buckets,
	}}}
}

func TestTwoAgentsMayInterleaveFloatsAndHistograms(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	const count = "sum(count_over_time(h[1h]))"
	c, at := Start(t, rig.Config{Agents: 2, Queries: []string{QueryFile(t, count)}}), pastMinute()
	for _, age := range []time.Duration{30 * time.Minute, 5 * time.Minute, 20 * time.Minute} {
		c.Write(0, histogramAt(at.Add(-age), 1, nil, nil))
		later := at.Add(2*time.Minute - age)
		c.Write(1, Steady(later, later, "__name__", "h", "host", "a"))
	}
	c.Wait()
	for _, source := range []string{"store", ""} {
		require.InDelta(t, 6, c.Value(count, at, source), 0)
	}
}

func TestAHistogramOfTheMostBucketsIsKept(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, "sum(histogram_count(h))")}}), pastMinute()
	spans := slices.Repeat([]prompb.BucketSpan{{Offset: 1, Length: 1}}, native.MaxBuckets)
	for _, back := range []time.Duration{0, time.Minute, 20 * time.Hour} {
		c.Write(0, histogramAt(at.Add(-back), 0, spans, slices.Repeat([]float64{0.5}, native.MaxBuckets)))
		c.Wait()
		for _, source := range []string{"store", "summary"} {
			require.InDelta(t, native.MaxBuckets/2, c.Value("sum(histogram_count(h))", at.Add(-back), source), 0)
		}
	}
}

func TestEmptyBucketsThatAreWrittenStraightToTheStoreCount(t *testing.T) {
	t.Parallel()
	c, at := Start(t, rig.Config{}), pastMinute()
	status, text := postOnce(t, c.RawQuery+"/api/v1/write?direct=true", histogramAt(at, 8, []prompb.BucketSpan{{Offset: 1, Length: 2}}, []float64{0, 0}))
	require.Equal(t, http.StatusNoContent, status, text)
	require.InDelta(t, 1, c.Value("histogram_fraction(0, 1, h)", at, "store"), 0)
}

func TestAFailoverFromAFrozenAgentHoldsUpNoHost(t *testing.T) {
	t.Parallel()
	c, at := Start(t, rig.Config{Agents: 2, Queries: []string{QueryFile(t, "sum(m)")}}), pastMinute()
	c.Write(0, one(at, at, "host", "moved"))
	c.Write(1, one(at, at, "host", "own"))
	c.Pause(c.Agents[0].ID)
	for _, series := range []prompb.TimeSeries{one(at, at, "host", "moved", "via", "second"), one(at, at, "host", "new")} {
		status, text := c.sendOnce(c.Context(), 1, series)
		require.Equal(t, http.StatusNoContent, status, text)
	}
	c.Wait()
	require.InDelta(t, 4, c.Value("sum(m)", at, "summary"), 0)
}
