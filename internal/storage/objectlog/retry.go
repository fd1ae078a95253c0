package objectlog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// The time limit of a request, and the pause after a failure, both double with each attempt.
const (
	attempts     = 6
	firstTimeout = 2 * time.Second
	firstPause   = 25 * time.Millisecond
	longestPause = firstPause << (attempts - 1)
	slowestRate  = 2 << 20 // Bytes a second.
	longestStall = 30 * time.Second
)

// retry repeats a request until the bucket gives a definite answer, a few times at most.
func retry(ctx context.Context, request func(context.Context) error) error {
	return retrySized(ctx, 0, request)
}

// retrySized is retry for a request that moves so many bytes.
func retrySized(ctx context.Context, size int64, request func(context.Context) error) error {
	return new(pace).retry(ctx, size, request)
}

// retry is retrySized with time limits that allow for the pace, which it keeps current.
func (p *pace) retry(ctx context.Context, size int64, request func(context.Context) error) error {
	return p.retryWithin(ctx, size, context.WithTimeout, request)
}

// retryListing is retry with a time limit for each page, and none for the whole. Any number of pages may have no key,
// as in a bucket that keeps the versions of deleted objects, and no later attempt could begin after those.
func retryListing(ctx context.Context, b bucket.Bucket, listing func(context.Context) error) error {
	return pacesOf(b).listings.retryWithin(ctx, 0, withPageTimeout, listing)
}

type timeLimiter func(context.Context, time.Duration) (context.Context, context.CancelFunc)

func withPageTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	return bucket.WithProgress(ctx, func() { timer.Reset(timeout) }), func() {
		timer.Stop()
		cancel(nil)
	}
}

func (p *pace) retryWithin(ctx context.Context, size int64, limit timeLimiter, request func(context.Context) error) error {
	transfer := time.Duration(size/slowestRate) * time.Second
	for attempt := 0; ; attempt++ {
		began := time.Now()
		limited, cancel := limit(ctx, (firstTimeout+transfer)<<attempt+2*p.latest())
		err := request(limited)
		if errors.Is(err, context.Canceled) && ctx.Err() == nil {
			err = cmp.Or(context.Cause(limited), err)
		}
		cancel()
		if isDefinite(err) {
			p.note(began, transfer)
			return err
		}
		if attempt == attempts-1 {
			return err
		}
		if !await.Sleep(ctx, firstPause<<attempt) {
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
	}
}

func isDefinite(err error) bool {
	return err == nil || isLost(err) || errors.Is(err, bucket.ErrTooShort) || errors.Is(err, bucket.ErrExists) || errors.Is(err, bucket.ErrFull)
}

// isLost reports whether a read failed because of the object itself, and not the way to it.
func isLost(err error) bool {
	return errors.Is(err, bucket.ErrNotFound) || errors.Is(err, ErrDamaged)
}

func read(ctx context.Context, b bucket.Bucket, key string) (object []byte, err error) {
	err = pacesOf(b).reads.retry(ctx, 0, func(ctx context.Context) error {
		object, err = bucket.ReadAll(ctx, b, key)
		return err
	})
	if errors.Is(err, bucket.ErrUnreadable) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return object, err
}

// list goes on for as long as its attempts bring keys, so that a listing of any length ends.
func list(ctx context.Context, b bucket.Bucket, prefix string) (keys []string, _ error) {
	for after := ""; ; after = keys[len(keys)-1] {
		more, err := listAfter(ctx, b, prefix, after)
		keys = append(keys, more...)
		if err == nil || len(more) == 0 {
			return keys, err
		}
	}
}

// listAfter returns the keys that it got, even if it then failed.
func listAfter(ctx context.Context, b bucket.Bucket, prefix, after string) (keys []string, err error) {
	err = retryListing(ctx, b, func(ctx context.Context) error {
		for object, err := range b.List(ctx, prefix, after) {
			if err != nil {
				return err
			}
			keys = append(keys, object.Key)
			after = object.Key
		}
		return nil
	})
	return keys, err
}

// firstKey returns the first key of a listing, or "" if it is empty.
func firstKey(ctx context.Context, b bucket.Bucket, prefix, after string) (key string, err error) {
	err = retryListing(ctx, b, func(ctx context.Context) error {
		for object, err := range b.List(ctx, prefix, after) {
			key = object.Key
			return err
		}
		return nil
	})
	return key, err
}

// create stores an object unless its key is taken. It returns bucket.ErrExists only if the key has another content.
func create(ctx context.Context, b bucket.Bucket, key string, object []byte) error {
	return pacesOf(b).writes.retry(ctx, int64(len(object)), func(ctx context.Context) error { return createOnce(ctx, b, key, object) })
}

// createOnce is one attempt of create. A request that is repeated on its way is refused because of its own first copy.
func createOnce(ctx context.Context, b bucket.Bucket, key string, object []byte) error {
	return unlessOwn(ctx, b, key, object, b.Create(ctx, key, object))
}

// replace gives an object a new content, if it has the old one or has the new one already.
func replace(ctx context.Context, b bucket.Bucket, key string, old, object []byte) error {
	return retry(ctx, func(ctx context.Context) error {
		return unlessOwn(ctx, b, key, object, b.Replace(ctx, key, old, object))
	})
}

// unlessOwn returns the outcome of a conditional write, or nil if that was refused because of its own object.
func unlessOwn(ctx context.Context, b bucket.Bucket, key string, object []byte, refusal error) error {
	if !errors.Is(refusal, bucket.ErrExists) {
		return refusal
	}
	existing, err := bucket.ReadAll(ctx, b, key)
	if errors.Is(err, bucket.ErrNotFound) {
		return fmt.Errorf("the bucket calls %s both taken and absent", key)
	}
	if err != nil {
		return err
	}
	if !bytes.Equal(existing, object) {
		return refusal
	}
	return nil
}
