package objectlog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

const parallelCopies = 8

// Progress is told the size of each object that a backup or a restore has copied. It is called concurrently, and may be nil.
type Progress func(bytes int64)

// copier copies objects from one bucket to another, several at a time. One goroutine uses it.
type copier struct {
	ctx      context.Context // Ends at the first failure.
	from, to bucket.Bucket
	progress Progress
	group    *errgroup.Group

	mu      sync.Mutex
	files   []file   // What has been copied.
	damaged []string // The keys that copyAsFound did not find as they were written.
}

func newCopier(ctx context.Context, from, to bucket.Bucket, progress Progress) *copier {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCopies)
	return &copier{ctx: ctx, from: from, to: to, progress: progress, group: group}
}

// store writes an object that the caller has read.
func (c *copier) store(key string, object []byte) {
	f := file{Key: key, Size: int64(len(object)), Checksum: durable.Checksum(object)}
	c.group.Go(func() error {
		return c.write(f, func(ctx context.Context, _ file) error { return bucket.PutBytes(ctx, c.to, key, object) })
	})
}

// copy fails unless the object is as it was written.
func (c *copier) copy(f file) {
	c.group.Go(func() error { return c.write(f, c.transfer) })
}

// copyAsFound copies a damaged object too, and leaves out a missing or unreadable one. A store that has lost one object
// needs a backup of the others all the more.
func (c *copier) copyAsFound(f file) {
	c.group.Go(func() error {
		err := c.write(f, c.transfer)
		if !errors.Is(err, ErrDamaged) {
			return err
		}
		var found file
		err = retrySized(c.ctx, f.Size, func(ctx context.Context) (err error) {
			found, err = readFile(ctx, c.from, f.Key, io.Discard)
			return err
		})
		if found != f {
			c.mu.Lock()
			c.damaged = append(c.damaged, f.Key)
			c.mu.Unlock()
		}
		if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrUnreadable) {
			return nil
		}
		if err != nil {
			return err
		}
		return c.write(found, c.transfer)
	})
}

func (c *copier) write(f file, attempt func(context.Context, file) error) error {
	err := retrySized(c.ctx, f.Size, func(ctx context.Context) error { return attempt(ctx, f) })
	if err != nil {
		return err
	}
	if c.progress != nil {
		c.progress(f.Size)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.files = append(c.files, f)
	return nil
}

// transfer copies an object of any size by way of a temporary file, unless a whole copy is there.
func (c *copier) transfer(ctx context.Context, f file) error {
	err := readVerified(ctx, c.to, f, io.Discard)
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	spool, err := os.CreateTemp("", "terrace-copy-")
	if err != nil {
		return err
	}
	defer spool.Close()
	err = os.Remove(spool.Name())
	if err != nil {
		return err
	}
	err = readVerified(ctx, c.from, f, spool)
	if err != nil {
		return err
	}
	return c.to.Put(ctx, f.Key, spool, f.Size)
}

// wait returns once all copies have ended. Only then may files and damaged be read.
func (c *copier) wait() error {
	err := c.group.Wait()
	slices.Sort(c.damaged)
	return err
}

// readVerified writes an object to into. The error is ErrDamaged if the object is missing, or is not as it was written.
func readVerified(ctx context.Context, b bucket.Bucket, f file, into io.Writer) error {
	found, err := readFile(ctx, b, f.Key, into)
	if errors.Is(err, bucket.ErrNotFound) {
		return fmt.Errorf("%w: %s is missing", ErrDamaged, f.Key)
	}
	if errors.Is(err, bucket.ErrUnreadable) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if err == nil && found != f {
		return fmt.Errorf("%w: %s has a wrong checksum", ErrDamaged, f.Key)
	}
	return err
}

// readFile writes an object to into, and describes it.
func readFile(ctx context.Context, b bucket.Bucket, key string, into io.Writer) (file, error) {
	body, err := b.Get(ctx, key, 0, bucket.ToEnd)
	if err != nil {
		return file{}, err
	}
	defer body.Close()
	checksum := newChecksum()
	size, err := io.Copy(io.MultiWriter(into, checksum), body)
	return file{Key: key, Size: size, Checksum: checksum.Sum32()}, err
}
