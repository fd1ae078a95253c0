package rawclient_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
	"github.com/pellucid-freight/terrace/test/peers/cortextest"
	"github.com/pellucid-freight/terrace/test/xfail"
)

func TestAReplicaThatIsLoadingItsBlocksGetsNoOldRead(t *testing.T) {
	var starting atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/ready" && starting.Load() {
			http.Error(w, "Some services are not Running:\nStarting: 1", http.StatusServiceUnavailable)
			return
		}
		_, _ = w.Write([]byte(`{"data": []}`))
	}))
	defer server.Close()
	store, err := rawclient.Dial(rawclient.Config{URL: server.URL + "/prometheus", WriteURL: server.URL})
	require.NoError(t, err)
	lookUp := func(age time.Duration) error {
		q, err := store.Querier(time.Now().Add(-age).UnixMilli(), rawclient.EndOfTime)
		require.NoError(t, err)
		defer q.Close()
		_, _, err = q.LabelValues(t.Context(), "host", nil)
		return err
	}
	starting.Store(true)
	require.NoError(t, lookUp(time.Hour))
	require.ErrorContains(t, lookUp(4*time.Hour), "starting")
	starting.Store(false)
	require.NoError(t, lookUp(4*time.Hour))
}

func TestCortexHidesNoStoredSampleBehindABlockOfLateOnes(t *testing.T) { hideBehindLateBlock(t) }

// Without the delay, gateways are as they would be after hours in which nothing was merged.
func TestCortexHidesNoStoredSampleWhileItsCompactorStallsUnseen(t *testing.T) {
	xfail.OnRequest(t, "behind a balancer nothing sees a stalled compactor, and gateways skip samples in the blocks that it has not merged")
	hideBehindLateBlock(t, "-blocks-storage.bucket-store.consistency-delay=0s")
}

// The ring's machines have been replaced, so only the bucket has the samples. Then two come late, on both sides of a chunk's end.
func hideBehindLateBlock(t *testing.T, laterFlags ...string) {
	cluster := cortextest.Start(t, "-blocks-storage.bucket-store.sync-interval=1s", "-blocks-storage.tsdb.ship-interval=1s", "-compactor.compaction-interval=2s")
	store, err := rawclient.Dial(cluster.Direct)
	require.NoError(t, err)
	write := func(name string, samples ...rawclient.Sample) {
		require.Eventually(t, func() bool { // replicas take a moment to find one that has restarted
			refusals, err := store.Write(t.Context(), []rawclient.Series{storetest.Series(name, "web", samples...)}, nil)
			return err == nil && len(refusals) == 0
		}, 2*time.Minute, 200*time.Millisecond)
	}
	now := time.Now()
	start := now.Add(-20 * time.Hour).Truncate(2 * time.Hour).UnixMilli()
	var old []rawclient.Sample
	for i := range int64(400) {
		old = append(old, rawclient.Sample{T: start + 15_000*i, F: float64(i)})
	}
	count := func() int {
		q, err := store.Querier(start, old[len(old)-1].T)
		require.NoError(t, err)
		defer q.Close()
		n, set := 0, q.Select(t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", "jobs"))
		for set.Next() {
			for it := set.At().Iterator(nil); it.Next() != 0; {
				n++
			}
		}
		if set.Err() != nil {
			return -1
		}
		return n
	}
	blocks := func(source string) (n int) {
		paths, _ := filepath.Glob(filepath.Join(cluster.Bucket(), "fake", "*", "meta.json"))
		for _, path := range paths {
			if meta, _ := os.ReadFile(path); strings.Contains(string(meta), `"source": "`+source) {
				n++
			}
		}
		return n
	}

	write("jobs", old...)
	cluster.Flush()
	require.Eventually(t, func() bool { return blocks("compactor") > 0 }, 3*time.Minute, 100*time.Millisecond)
	cluster.AddFlags(append(laterFlags, "-compactor.compaction-interval=24h")...)
	for i := range cortextest.Replicas {
		cluster.LoseDisk(i)
	}
	cluster.Restart(0, 1, 2)
	require.Eventually(t, func() bool { return count() == len(old) }, 2*time.Minute, 200*time.Millisecond)

	uploaded := blocks("receive")
	write("up", rawclient.Sample{T: now.UnixMilli()})
	write("jobs", rawclient.Sample{T: old[10].T + 1}, rawclient.Sample{T: old[390].T + 1})
	cluster.Flush()
	require.Eventually(t, func() bool { return blocks("receive") >= uploaded+4 }, time.Minute, 100*time.Millisecond)
	whole := func() {
		answers := 0
		for began := time.Now(); answers < 30 || time.Since(began) < 10*time.Second; time.Sleep(50 * time.Millisecond) {
			require.Less(t, time.Since(began), 2*time.Minute, "the ring does not answer")
			if n := count(); n >= 0 {
				require.Equal(t, len(old)+2, n)
				answers++
			}
		}
	}
	whole()

	t.Run("and one frozen replica holds up no read of blocks", func(t *testing.T) {
		cluster.Signal(syscall.SIGSTOP, 2)
		defer cluster.Signal(syscall.SIGCONT, 2)
		store, err = rawclient.Dial(rawclient.Config{URL: strings.Split(cluster.Direct.URL, ",")[0], WriteURL: cluster.Direct.WriteURL})
		require.NoError(t, err)
		for range 20 {
			began := time.Now()
			require.Equal(t, len(old)+2, count())
			require.Less(t, time.Since(began), 15*time.Second, "it has waited for the frozen one's connection to end")
		}
	})
}
