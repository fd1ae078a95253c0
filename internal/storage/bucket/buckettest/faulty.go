package buckettest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// ErrInjected is the error of a request that a Faulty bucket lost, or whose reply it lost.
var ErrInjected = errors.New("injected fault")

// Op names a method of bucket.Bucket.
type Op string

// The methods of bucket.Bucket.
const (
	Put    Op = "put"
	Create Op = "create"
	Get    Op = "get"
	List   Op = "list"
	Delete Op = "delete"
)

// Request is one call. The key of a listing is its prefix, and each key of a deletion is a request of its own.
type Request struct {
	Op  Op
	Key string
	// Reserve is set for a write that a full folder would still take.
	Reserve bool
}

// Writes reports whether the request stores an object.
func (r Request) Writes() bool { return r.Op == Put || r.Op == Create }

// Fault is what happens to one request. The zero value lets it through.
type Fault struct {
	Before    time.Duration // How long the request takes to arrive.
	After     time.Duration // How long its reply takes.
	Err       error         // The request never arrives, and the caller gets this.
	LoseReply bool          // The request takes effect, and the caller gets ErrInjected.
	Repeat    bool          // The request arrives twice, and the caller gets the second reply.
	Late      time.Duration // The caller gets ErrInjected at once, and the request arrives this much later.
	Smear     time.Duration // A listing takes this long, and shows only some of what is written or deleted meanwhile.
}

// A Plan chooses the fault of each request. It is called concurrently, and may block to hold a request back.
type Plan func(Request) Fault

// Latency delays each write by put, and any other request by half of that.
func Latency(put time.Duration) Plan {
	return func(r Request) Fault {
		if r.Writes() {
			return Fault{Before: put / 2, After: put / 2}
		}
		return Fault{Before: put / 4, After: put / 4}
	}
}

// Full refuses writes as a full folder does.
func Full(r Request) Fault {
	if r.Writes() && !r.Reserve {
		return Fault{Err: bucket.ErrFull}
	}
	return Fault{}
}

// Random delays each request by up to 40 ms, and a listing by 300 ms more. With the given probability it also loses the
// request or its reply, repeats it, or holds it for up to longest.
func Random(seed uint64, probability float64, longest time.Duration) Plan {
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(seed, 0))
	upTo := func(limit time.Duration) time.Duration { return 1 + time.Duration(random.Int64N(int64(limit))) }
	return func(Request) Fault {
		mu.Lock()
		defer mu.Unlock()
		fault := Fault{Before: upTo(20 * time.Millisecond), After: upTo(20 * time.Millisecond), Smear: upTo(300 * time.Millisecond)}
		if random.Float64() >= probability {
			return fault
		}
		switch random.IntN(6) {
		case 0:
			fault.Err = ErrInjected
		case 1:
			fault.LoseReply = true
		case 2:
			fault.Repeat = true
		case 3:
			fault.Late = upTo(longest)
		case 4:
			fault.Before = upTo(longest)
		case 5:
			fault.After = upTo(longest)
		}
		return fault
	}
}

// Faulty is one client's unreliable path to a bucket. Give each simulated node its own. It works under testing/synctest.
type Faulty struct {
	inner bucket.Bucket
	late  sync.WaitGroup

	mu      sync.Mutex
	plan    Plan
	resumed chan struct{} // Nil unless paused.
	counts  map[Op]int
}

// NewFaulty returns a path to inner. A nil plan has no faults.
func NewFaulty(inner bucket.Bucket, plan Plan) *Faulty {
	return &Faulty{inner: inner, plan: plan, counts: map[Op]int{}}
}

// SetPlan replaces the plan for requests that start from now on.
func (f *Faulty) SetPlan(plan Plan) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.plan = plan
}

// Pause holds every request and every reply until Resume, or until the caller's context ends.
func (f *Faulty) Pause() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.resumed == nil {
		f.resumed = make(chan struct{})
	}
}

// Resume ends a pause.
func (f *Faulty) Resume() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.resumed != nil {
		close(f.resumed)
		f.resumed = nil
	}
}

// Exclusive reports whether the inner bucket is.
func (f *Faulty) Exclusive() bool { return bucket.IsExclusive(f.inner) }

// Count returns how many requests of a kind have started.
func (f *Faulty) Count(op Op) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.counts[op]
}

// Wait returns once every late request has arrived. Call it before a synctest bubble ends.
func (f *Faulty) Wait() { f.late.Wait() }

func (f *Faulty) faultOf(request Request) Fault {
	f.mu.Lock()
	plan := f.plan
	f.counts[request.Op]++
	f.mu.Unlock()
	if plan == nil {
		return Fault{}
	}
	return plan(request)
}

// send puts a request through its fault. The function deliver makes the call on the inner bucket.
func (f *Faulty) send(ctx context.Context, fault Fault, deliver func(context.Context) error) error {
	err := f.travel(ctx, fault.Before)
	if err != nil {
		return err
	}
	if fault.Err != nil {
		return fault.Err
	}
	if fault.Late > 0 {
		f.late.Go(func() {
			time.Sleep(fault.Late)
			_ = deliver(context.WithoutCancel(ctx)) // Nobody waits for the reply.
		})
		return ErrInjected
	}
	reply := deliver(ctx)
	if fault.Repeat {
		reply = deliver(ctx)
	}
	err = f.travel(ctx, fault.After)
	if err != nil {
		return err
	}
	if fault.LoseReply {
		return ErrInjected
	}
	return reply
}

// travel waits for a delay, and then for the end of any pause.
func (f *Faulty) travel(ctx context.Context, delay time.Duration) error {
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	f.mu.Lock()
	resumed := f.resumed
	f.mu.Unlock()
	if resumed != nil {
		select {
		case <-resumed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// Put implements bucket.Bucket.
func (f *Faulty) Put(ctx context.Context, key string, body io.ReaderAt, size int64) error {
	data, err := readBody(body, size) // A late request outlives the caller's body.
	if err != nil {
		return err
	}
	return f.send(ctx, f.faultOf(Request{Op: Put, Key: key, Reserve: bucket.UsesReserve(ctx)}), func(ctx context.Context) error {
		return bucket.PutBytes(ctx, f.inner, key, data)
	})
}

// Create implements bucket.Bucket.
func (f *Faulty) Create(ctx context.Context, key string, body []byte) error {
	data := bytes.Clone(body)
	return f.send(ctx, f.faultOf(Request{Op: Create, Key: key, Reserve: bucket.UsesReserve(ctx)}), func(ctx context.Context) error {
		return f.inner.Create(ctx, key, data)
	})
}

// Replace implements bucket.Bucket. To a Plan it is a Put.
func (f *Faulty) Replace(ctx context.Context, key string, old, body []byte) error {
	old, body = bytes.Clone(old), bytes.Clone(body)
	return f.send(ctx, f.faultOf(Request{Op: Put, Key: key, Reserve: bucket.UsesReserve(ctx)}), func(ctx context.Context) error {
		return f.inner.Replace(ctx, key, old, body)
	})
}

// Get implements bucket.Bucket.
func (f *Faulty) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	var data []byte
	err := f.send(ctx, f.faultOf(Request{Op: Get, Key: key}), func(ctx context.Context) error {
		body, err := f.inner.Get(ctx, key, offset, length)
		if err != nil {
			return err
		}
		defer body.Close()
		data, err = io.ReadAll(body)
		return err
	})
	if err != nil {
		return nil, err
	}
	return io.NopCloser(bytes.NewReader(data)), nil
}

// List implements bucket.Bucket.
func (f *Faulty) List(ctx context.Context, prefix, after string) iter.Seq2[bucket.Object, error] {
	return func(yield func(bucket.Object, error) bool) {
		var objects []bucket.Object
		fault := f.faultOf(Request{Op: List, Key: prefix})
		err := f.send(ctx, fault, func(ctx context.Context) (err error) {
			objects, err = f.smearedList(ctx, prefix, fault.Smear)
			return err
		})
		if err != nil {
			yield(bucket.Object{}, err)
			return
		}
		for _, object := range objects {
			if object.Key > after && !yield(object, nil) {
				return
			}
		}
	}
}

// smearedList lists twice. Of the objects that are in only one listing, it leaves out the first, the third, and so on.
func (f *Faulty) smearedList(ctx context.Context, prefix string, smear time.Duration) ([]bucket.Object, error) {
	first, err := bucket.ListAll(ctx, f.inner, prefix)
	if err != nil || smear == 0 {
		return first, err
	}
	err = f.travel(ctx, smear)
	if err != nil {
		return nil, err
	}
	second, err := bucket.ListAll(ctx, f.inner, prefix)
	if err != nil {
		return nil, err
	}
	sightings := map[string][]bucket.Object{}
	for _, object := range slices.Concat(first, second) {
		sightings[object.Key] = append(sightings[object.Key], object)
	}
	var shown []bucket.Object
	changed := 0
	for _, key := range slices.Sorted(maps.Keys(sightings)) {
		if len(sightings[key]) == 1 {
			changed++
			if changed%2 == 1 {
				continue
			}
		}
		shown = append(shown, sightings[key][0])
	}
	return shown, nil
}

// Delete implements bucket.Bucket.
func (f *Faulty) Delete(ctx context.Context, keys ...string) error {
	errs := make([]error, len(keys))
	var requests sync.WaitGroup
	for i, key := range keys {
		requests.Go(func() {
			errs[i] = f.send(ctx, f.faultOf(Request{Op: Delete, Key: key}), func(ctx context.Context) error {
				return f.inner.Delete(ctx, key)
			})
		})
	}
	requests.Wait()
	return errors.Join(errs...)
}
