package raw

import (
	"fmt"
	"math"
	"reflect"
	"runtime/debug"
	"sync"
	"time"

	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
)

// The TSDB writes the head's chunks in the middle of commits and compactions. If the disk fails then, it panics, and leaves
// a series locked or a chunk listed twice. So it is given a queue for them, and is never told of a failure: the queue stops
// at that chunk. Chunks in the queue are read from memory, so the database serves reads as it does after a failed log write.

// chunkQueue is how many chunks may wait for a disk that works.
const chunkQueue = 1024

type chunkWriter = func(series chunks.HeadSeriesRef, from, to int64, c chunkenc.Chunk, ref chunks.ChunkDiskMapperRef, late, cut bool) error

// guardChunks has a failure to write a chunk of a TSDB that has just opened go to fail. Call abandon before closing the TSDB.
// It drops the chunks that a failure has held up, which a start makes again from the logs.
//
// It uses the TSDB's private fields. Should a later version lack them, every test fails.
func guardChunks(head *tsdb.Head, fail func(error)) (abandon func()) {
	files := *private[*chunks.ChunkDiskMapper](reflect.ValueOf(head), "chunkDiskMapper")
	for !files.IsQueueEmpty() {
		time.Sleep(time.Millisecond)
	}
	queue := reflect.ValueOf(files).Elem().FieldByName("writeQueue").Elem()
	jobs, field := queue.FieldByName("jobs"), queue.FieldByName("writeChunk")
	lock, size, room := private[sync.Mutex](jobs, "mtx"), private[int](jobs, "maxSize"), *private[*sync.Cond](jobs, "popped")
	writer := reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
	write := writer.Convert(reflect.TypeFor[chunkWriter]()).Interface().(chunkWriter)
	abandoned, failed := make(chan struct{}), false
	writer.Set(reflect.ValueOf(func(series chunks.HeadSeriesRef, from, to int64, c chunkenc.Chunk, ref chunks.ChunkDiskMapperRef, late, cut bool) error {
		if failed {
			return nil
		}
		if err := write(series, from, to, c, ref, late, cut); err != nil {
			failed = true
			fail(err)
			// Whoever waits for room holds a series' lock. Writes have ended, so only chunks that are in memory already can follow.
			lock.Lock()
			*size = math.MaxInt
			lock.Unlock()
			room.Broadcast()
			<-abandoned
		}
		return nil
	}))
	return sync.OnceFunc(func() { close(abandoned) })
}

// endOnPanic refuses this write and all others, and ends the process once those answers have had time to leave.
// After a panic the TSDB may hold locks, so it can be neither used nor closed.
func (db *database) endOnPanic(err *error) {
	if cause := recover(); cause != nil {
		db.wrecked.Store(true)
		db.logs.fail(fmt.Errorf("%v", cause))
		*err = db.logs.failure()
		stack := debug.Stack()
		time.AfterFunc(time.Second, func() { panic(fmt.Sprintf("%v\n\n%s", cause, stack)) })
	}
}
