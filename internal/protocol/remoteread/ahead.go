package remoteread

import (
	"iter"
	"sync"

	"github.com/prometheus/prometheus/storage"
)

// aheadBy is how many series make one handover. A read of fewer starts no goroutine.
const aheadBy = 256

// seriesOf yields the series of a set. Finding a series in the index costs about as much as sending it, so a wide
// read that gets the spare core does the finding there. The set is no longer in use once the loop has ended.
func seriesOf(set storage.ChunkSeriesSet, spare *sync.Mutex) iter.Seq[storage.ChunkSeries] {
	return func(yield func(storage.ChunkSeries) bool) {
		for n := 1; set.Next() && yield(set.At()); n++ {
			if n%aheadBy == 0 && spare.TryLock() {
				defer spare.Unlock()
				findAhead(set, yield)
				return
			}
		}
	}
}

func findAhead(set storage.ChunkSeriesSet, yield func(storage.ChunkSeries) bool) {
	batches, stop := make(chan []storage.ChunkSeries, 8), make(chan struct{})
	var finder sync.WaitGroup
	defer finder.Wait()
	defer close(stop)
	finder.Go(func() {
		defer close(batches)
		for more := true; more; {
			batch := make([]storage.ChunkSeries, 0, aheadBy)
			for len(batch) < aheadBy && set.Next() {
				batch = append(batch, set.At())
			}
			select {
			case batches <- batch:
				more = len(batch) == aheadBy
			case <-stop:
				return
			}
		}
	})
	for batch := range batches {
		for _, series := range batch {
			if !yield(series) {
				return
			}
		}
	}
}
