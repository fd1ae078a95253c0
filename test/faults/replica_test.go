package faults

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
	"github.com/pellucid-freight/terrace/test/cluster"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/peers/cortextest"
	"github.com/pellucid-freight/terrace/test/xfail"
)

// One replica misses a write, and another at once loses its disk. A read that asks those two must not pass for whole.
func TestAReplicaLosesItsDiskJustAfterAnotherMissedAWrite(t *testing.T) {
	t.Parallel()
	t.Run("listed", func(t *testing.T) { loseDiskAfterMiss(t, false) })
	t.Run("balanced", func(t *testing.T) { loseDiskAfterMiss(t, true) })
}

func loseDiskAfterMiss(t *testing.T, balanced bool) {
	t.Parallel()
	ring := cortextest.Start(t)
	store := ring.Direct
	if balanced {
		store = ring.Config
	}
	c := cluster.Start(t, rig.Config{Agents: 2, Args: []string{"--raw-url", store.URL, "--raw-write-url", store.WriteURL}})
	at := time.Now().Add(-time.Minute)
	want := writeHosts(c, "on three", at)
	time.Sleep(32 * time.Second) // Agents that have just started look for losses so often that they would mend this one unseen.
	ring.Without(2, func() { want += writeHosts(c, "on two", at) })
	ring.LoseDisk(1)
	if !balanced { // An agent may take that long to look, so the replica must stay out.
		for _, agent := range c.Nodes().Of("agent") {
			require.NoError(t, agent.Pause())
			defer time.AfterFunc(25*time.Second, func() { _ = agent.Resume() }).Stop()
		}
	}
	joined := make(chan struct{})
	go func() {
		defer close(joined)
		ring.Restart(1)
	}()
	defer func() { <-joined }()
	for waiting := true; waiting; {
		select {
		case <-joined:
			waiting = false
		case <-time.After(20 * time.Millisecond):
			_ = wholeOrRefused(t, c, "store", at, want)
		}
	}
	for range 100 {
		_ = wholeOrRefused(t, c, "store", at, want)
	}
	require.NoError(t, cluster.Await("reads go on", func() error { return wholeOrRefused(t, c, "store", at, want) }))
	// Until now a read may always have asked the one replica that had everything.
	ring.Kill(0)
	require.NoError(t, cluster.Await("reads go on without it", func() error { return wholeOrRefused(t, c, "store", at, want) }))
}

// A replica that has yet to be upgraded refuses a native histogram of over 16 KiB, which the other two have acknowledged.
func TestAReplicaOfAHalfUpgradedRingGetsItsLargeHistogramsBack(t *testing.T) {
	t.Parallel()
	const limit, buckets = "-validation.max-native-histogram-size-bytes=", 3000
	ring := cortextest.Start(t)
	c := cluster.Start(t, rig.Config{Args: []string{"--raw-url", ring.Direct.URL, "--raw-write-url", ring.Direct.WriteURL}})
	at := time.Now().Add(-time.Minute)
	want := writeHosts(c, "small", at) + 1
	ring.Kill(2)
	c.Write(0, prompb.TimeSeries{
		Labels: []prompb.Label{{Name: "__name__", Value: "c"}, {Name: "host", Value: "large"}},
		Histograms: []prompb.Histogram{{
			Count: &prompb.Histogram_CountFloat{CountFloat: buckets / 2}, ZeroCount: &prompb.Histogram_ZeroCountFloat{}, Schema: 8, Timestamp: at.UnixMilli(),
			PositiveSpans: []prompb.BucketSpan{{Length: buckets}}, PositiveCounts: slices.Repeat([]float64{0.5}, buckets),
		}},
	})
	ring.AddFlags(limit + "16384")
	ring.Restart(2)
	ring.AddFlags(limit + "2097152")
	ring.LoseDisk(0)
	ring.Restart(0)
	require.NoError(t, cluster.Await("reads go on", func() error { return wholeOrRefused(t, c, "store", at, want) }))
	ring.Kill(1)
	require.NoError(t, cluster.Await("reads go on without the one that had it", func() error { return wholeOrRefused(t, c, "store", at, want) }))
}

func TestADirectWriteThatCortexLosesIsWarnedOf(t *testing.T) {
	xfail.OnRequest(t, "nothing knows of a direct write that Cortex loses before the leader has found it")
	ring := cortextest.Start(t)
	c := cluster.Start(t, rig.Config{Args: []string{"--raw-url", ring.Direct.URL, "--raw-write-url", ring.Direct.WriteURL}})
	at := time.Now().Add(-time.Minute)
	want := writeHosts(c, "synced", at)
	store, err := rawclient.Dial(ring.Direct)
	require.NoError(t, err)
	cutPower := ring.Synced()
	_, err = store.Write(t.Context(), []rawclient.Series{storetest.Series("c", "direct", rawclient.Sample{T: at.UnixMilli() - 1000})}, nil)
	require.NoError(t, err)
	cutPower(0, 1, 2)
	ring.Restart(0, 1, 2)
	var response *check.Response
	require.NoError(t, cluster.Await("reads go on", func() error {
		var status int
		if status, response = c.Try(c.Query[0], load.Instant(countAll, at)); status != http.StatusOK {
			return errors.New(response.Error)
		}
		return nil
	}))
	require.True(t, len(response.Warnings) > 0 || int(response.Data.Result[0].Value.V) == want+1)
}
