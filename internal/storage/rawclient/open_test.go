package rawclient_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
	"github.com/pellucid-freight/terrace/test/peers/cortextest"
	"github.com/pellucid-freight/terrace/test/xfail"
)

func TestCortexShowsAWriteWholeOrNotAtAll(t *testing.T) {
	xfail.OnRequest(t, "Cortex has no snapshot, so a read can see half of a write that is not yet acknowledged")
	store, err := rawclient.Dial(cortextest.Start(t).Direct)
	require.NoError(t, err)
	const size = 1500
	var writing sync.WaitGroup
	var newest atomic.Int64
	end := time.Now().Add(20 * time.Second)
	writing.Go(func() {
		for ; time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
			at, scrape := time.Now().UnixMilli(), make([]rawclient.Series, size)
			for i := range scrape {
				scrape[i] = storetest.Series(fmt.Sprint("m", i), "web", rawclient.Sample{T: at})
			}
			newest.Store(at)
			_, err := store.WriteChecked(t.Context(), scrape, rawclient.Encode(scrape))
			assert.NoError(t, err)
		}
	})
	count := func(at int64) (n int) {
		q, err := store.Querier(at, at)
		require.NoError(t, err)
		defer q.Close()
		for set := q.Select(t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "host", "web")); set.Next(); {
			if set.At().Iterator(nil).Next() != 0 {
				n++
			}
		}
		return n
	}
	reads, torn := 0, 0
	for ; time.Now().Before(end); reads++ {
		if n := count(newest.Load()); n != 0 && n != size {
			torn++
		}
	}
	writing.Wait()
	require.Zero(t, torn, "of %d reads", reads)
}

func TestCortexKeepsADenseSeriesThatWasLoadedTwice(t *testing.T) {
	xfail.OnRequest(t, "Cortex cuts a series short for good if over 65,535 of its late samples in two hours are in chunks that overlap")
	ring := cortextest.Start(t)
	store, err := rawclient.Dial(ring.Direct)
	require.NoError(t, err)
	samples := tenASecond(2)
	writeRuns(t, store, "dense", []rawclient.Sample{{T: time.Now().UnixMilli()}}, samples, samples)
	ring.Flush()
	stored := len(storetest.Read(t, store, "dense")["x"])
	require.Equal(t, len(samples)+1, stored)
}
