package objectlog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

const (
	// MaxRecordBytes is the size of the largest record.
	MaxRecordBytes = 256 << 20
	// segmentBytes is the size at which a segment takes no more records.
	segmentBytes = 8 << 20
	// entryOverhead is about the memory that a queued record takes besides its data.
	entryOverhead = 64
)

// batch is a segment on its way to the bucket.
type batch struct {
	segment
	stored storedSegment // Set once its write has returned.
	bytes  int
	done   chan struct{} // Closed once it is durable and applied.
}

// storedSegment says where a segment is.
type storedSegment struct {
	name name
	key  string
}

// queue is the records that are not yet acknowledged. None is ever dropped while the Log runs, since the caller has
// judged later ones by it.
type queue struct {
	waiting  []*batch // Not yet being written. Only the last takes more records.
	last     uint64   // The Seq of the last record that was appended.
	newest   *Pending // That record, until it is acknowledged.
	bytes    int
	progress time.Time     // When the queue last stopped being empty, or had a segment acknowledged.
	full     chan struct{} // Closed while the bucket has no room.
	draining bool
}

func (q *queue) isFull() bool {
	select {
	case <-q.full:
		return true
	default:
		return false
	}
}

// Pending is a record that has its place in the log, and may not be durable yet.
type Pending struct {
	log   *Log
	batch *batch
	index int
}

// Append queues a record behind all that were appended before. It never blocks, so a caller can hold its own lock across
// deciding on a record and appending it. After an error the record is not in the log. Otherwise it becomes durable
// unless the Log stops first, and then no later record does.
//
// The Log keeps data. It hands local to the Machine with the record, to spare it the decoding.
func (l *Log) Append(data []byte, local any) (*Pending, error) {
	if len(data) > MaxRecordBytes {
		return nil, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrTooLarge, len(data), MaxRecordBytes)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.queue.bytes >= l.options.MaxQueued && l.Err() == nil {
		return nil, ErrBusy
	}
	return l.enqueue(entry{kind: dataEntry, data: data, local: local})
}

// enqueue must be called with l.mu held.
func (l *Log) enqueue(e entry) (*Pending, error) {
	q := &l.queue
	switch {
	case l.Err() != nil:
		return nil, l.Err()
	case q.draining:
		return nil, ErrClosed
	case q.isFull() && e.kind != gapEntry:
		return nil, bucket.ErrFull
	}
	if q.bytes == 0 {
		q.progress = time.Now()
	}
	q.last++
	if len(q.waiting) == 0 || q.waiting[len(q.waiting)-1].bytes >= segmentBytes {
		q.waiting = append(q.waiting, &batch{segment: segment{first: q.last}, done: make(chan struct{})})
	}
	b := q.waiting[len(q.waiting)-1]
	q.newest = &Pending{log: l, batch: b, index: len(b.entries)}
	b.entries = append(b.entries, e)
	b.bytes += len(e.data) + entryOverhead
	q.bytes += len(e.data) + entryOverhead
	l.writeWanted.Send()
	return q.newest, nil
}

// Seq returns the Seq that the record has if it becomes durable.
func (p *Pending) Seq() uint64 { return p.batch.first + uint64(p.index) }

// Wait returns the record's position, once it and all before it are durable and applied. After an error the record may
// still become durable.
func (p *Pending) Wait(ctx context.Context) (Position, error) {
	l := p.log
	l.mu.Lock()
	full := l.queue.full
	l.mu.Unlock()

	var err error
	select {
	case <-p.batch.done:
	case <-full:
		err = bucket.ErrFull
	case <-l.Done():
		err = l.Err()
	case <-ctx.Done():
		err = l.waitError(ctx)
	}
	select {
	case <-p.batch.done:
		return l.Position(p.batch.id(p.index)), nil
	default:
		return Position{}, err
	}
}

// drain refuses new records, and waits for those that are queued.
func (l *Log) drain(ctx context.Context) error {
	l.mu.Lock()
	l.queue.draining = true
	newest := l.queue.newest
	l.mu.Unlock()
	if newest == nil {
		return nil
	}
	_, err := newest.Wait(ctx)
	return err
}

// writeLoop writes the queued records, one segment at a time, and passes each segment on to the fence.
func (l *Log) writeLoop(previous RecordID) {
	for {
		b := l.nextBatch()
		if b == nil {
			return
		}
		began := time.Now()
		b.nonce = previous.Nonce
		b.previous = previous.Digest
		b.time = began.UnixMilli()
		object := b.seal()
		previous = b.last()
		err := l.writeSegment(b, object)
		if err != nil {
			l.stop(err)
			return
		}
		l.confirmLater(b)
		await.Sleep(l.ctx, l.options.Interval-time.Since(began))
	}
}

// nextBatch waits for records, and takes them off the queue. It returns nil once the Log has stopped.
func (l *Log) nextBatch() *batch {
	for l.Err() == nil {
		l.mu.Lock()
		if len(l.queue.waiting) > 0 {
			b := l.queue.waiting[0]
			l.queue.waiting[0] = nil
			l.queue.waiting = l.queue.waiting[1:]
			l.mu.Unlock()
			return b
		}
		l.mu.Unlock()
		select {
		case <-l.writeWanted:
		case <-l.Done():
		}
	}
	return nil
}

// writeSegment tries until the segment is stored or the Log stops. Each attempt takes a new key, because a server can
// keep a key locked for minutes after a failure.
func (l *Log) writeSegment(b *batch, object []byte) error {
	ctx := l.ctx
	if !slices.ContainsFunc(b.entries, func(e entry) bool { return e.kind != gapEntry }) {
		ctx = bucket.WithReserve(ctx)
	}
	n := name{Epoch: l.epoch, Number: b.first}
	attempt := 0
	for {
		err := l.store.paces.writes.retry(ctx, int64(len(object)), func(ctx context.Context) error {
			b.stored = storedSegment{n, copyKey(segmentDir, n, attempt)}
			attempt++
			return createOnce(ctx, l.objects, b.stored.key, object)
		})
		l.setFull(errors.Is(err, bucket.ErrFull))
		if err == nil {
			return nil
		}
		if errors.Is(err, bucket.ErrExists) {
			return errCloned
		}
		l.recordFailure(err)
		if !await.Sleep(l.ctx, longestPause) {
			return l.Err()
		}
	}
}

// errCloned stops an owner that finds objects of its own epoch that it did not write.
var errCloned = fmt.Errorf("%w: a copy of this process, such as a resumed snapshot, has written to it", ErrDeposed)

func (l *Log) setFull(full bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if full == l.queue.isFull() {
		return
	}
	if full {
		close(l.queue.full)
	} else {
		l.queue.full = make(chan struct{})
	}
}
