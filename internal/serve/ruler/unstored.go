package ruler

import (
	"context"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// A write that fails may have reached some logs and not others, which leaves a point with only some of its series.
// So the engine repeats it in the background.

const (
	// unstoredShare is the part of an engine's memory that such writes may take. Any more are given up.
	unstoredShare = 100
	// repeatFor is how long they are repeated.
	repeatFor = time.Hour
)

// unstored has the writes that have failed.
type unstored struct {
	limit int64

	mu     sync.Mutex
	writes []failedWrite
	bytes  int64
}

type failedWrite struct {
	series []series.Series
	bytes  int64
	failed time.Time
}

func (u *unstored) add(write []series.Series) {
	w := failedWrite{series: write, failed: time.Now()}
	for _, s := range write {
		w.bytes += sampleBytes + int64(s.Labels.ByteSize()) + int64(s.Samples[0].Bytes())
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.bytes+w.bytes <= u.limit {
		u.writes, u.bytes = append(u.writes, w), u.bytes+w.bytes
	}
}

func (u *unstored) first() (_ failedWrite, found bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.writes) == 0 {
		return failedWrite{}, false
	}
	return u.writes[0], true
}

// finishFirst drops the first write, or puts it last if it is to be tried again.
func (u *unstored) finishFirst(outcome error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	w := u.writes[0]
	u.writes[0] = failedWrite{}
	u.writes = u.writes[1:]
	if outcome != nil && time.Since(w.failed) < repeatFor {
		u.writes = append(u.writes, w)
	} else {
		u.bytes -= w.bytes
	}
}

// repeatWrites goes on until one fails. One goroutine calls it.
func (r *Ruler) repeatWrites(ctx context.Context) {
	for w, found := r.unstored.first(); found; w, found = r.unstored.first() {
		_, err := r.write(ctx, w.series)
		r.unstored.finishFirst(err)
		if err != nil {
			return
		}
	}
}

func (r *Ruler) write(ctx context.Context, all []series.Series) ([]series.Refusal, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return r.env.Store.Write(ctx, all)
}
