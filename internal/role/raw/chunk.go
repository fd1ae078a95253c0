package raw

import (
	"errors"
	"fmt"
	"reflect"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunks"
)

// A late sample that fills a chunk has the TSDB write it in the middle of a commit. If the disk fails then, the TSDB panics
// with that series locked. The series is as it was before the sample, and the chunks that were not flushed are still read
// from memory. So once the lock is released, the database can serve reads as it does after a failed log write.

// commitLate commits a transaction that has runs of late samples.
func (db *database) commitLate(app storage.AppenderV2, runs []lateRun) (err error) {
	defer func() {
		cause := recover()
		if cause == nil {
			return
		}
		failure, _ := cause.(error)
		if !errors.As(failure, new(syscall.Errno)) {
			panic(cause)
		}
		db.chunksFailed.Store(true)
		db.logs.fail(failure)
		if err = db.logs.failure(); !unlockStuck(db.Head(), runs) {
			panic(cause)
		}
	}()
	return db.logs.commit(app)
}

// unlockStuck releases the lock that a panic has left on the series of one run. Any other holder lets go in a moment.
func unlockStuck(head *tsdb.Head, runs []lateRun) bool {
	const least, most = 100 * time.Millisecond, 10 * time.Second
	var held []*sync.Mutex
	for _, run := range runs {
		if lock := lockOf(head, chunks.HeadSeriesRef(run.series)); lock != nil && !isFree(lock) && !slices.Contains(held, lock) {
			held = append(held, lock)
		}
	}
	for began := time.Now(); len(held) > 0 && time.Since(began) < most; time.Sleep(time.Millisecond) {
		if held = slices.DeleteFunc(held, isFree); len(held) == 1 && time.Since(began) > least {
			held[0].Unlock()
			return true
		}
	}
	return false
}

func isFree(lock *sync.Mutex) bool {
	free := lock.TryLock()
	if free {
		lock.Unlock()
	}
	return free
}

// lockOf finds a series' lock in the TSDB's private fields. Should a later version lack them, a test fails.
func lockOf(head *tsdb.Head, ref chunks.HeadSeriesRef) *sync.Mutex {
	stripes := reflect.ValueOf(head).Elem().FieldByName("series").Elem()
	byRef := stripes.FieldByName("series")
	i := int(uint64(ref) % uint64(byRef.Len()))
	stripe := private[sync.RWMutex](stripes.FieldByName("locks").Index(i), "RWMutex")
	stripe.RLock()
	defer stripe.RUnlock()
	return private[sync.Mutex](byRef.Index(i).MapIndex(reflect.ValueOf(ref)), "Mutex")
}

// abandonChunks closes the chunk files that have failed, so that closing the database writes none. A start makes them again from the logs.
func (db *database) abandonChunks() {
	if db.chunksFailed.Load() {
		_ = (*private[*chunks.ChunkDiskMapper](reflect.ValueOf(db.Head()), "chunkDiskMapper")).Close() // it repeats the failure
	}
}

// endOnPanic refuses this write and all others, and ends the process once those answers have had time to leave.
// It is for a panic that commitLate cannot mend. The TSDB may then hold locks, so it can be neither used nor closed.
func (db *database) endOnPanic(err *error) {
	if cause := recover(); cause != nil {
		db.wrecked.Store(true)
		db.logs.fail(fmt.Errorf("%v", cause))
		*err = db.logs.failure()
		stack := debug.Stack()
		time.AfterFunc(time.Second, func() { panic(fmt.Sprintf("%v\n\n%s", cause, stack)) })
	}
}
