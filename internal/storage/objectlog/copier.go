package objectlog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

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
	files    []file
}

func newCopier(ctx context.Context, from, to bucket.Bucket, progress Progress) *copier {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCopies)
	return &copier{ctx: ctx, from: from, to: to, progress: progress, group: group}
}

// store writes an object that the caller has read.
func (c *copier) store(key string, object []byte) {
	f := file{Key: key, Size: int64(len(object)), Checksum: durable.Checksum(object)}
	c.start(f, func(ctx context.Context) error { return bucket.PutBytes(ctx, c.to, key, object) })
}

// copy copies an object of any size by way of a temporary file, unless a whole copy is there.
func (c *copier) copy(f file) {
	c.start(f, func(ctx context.Context) error {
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
	})
}

func (c *copier) start(f file, attempt func(context.Context) error) {
	c.files = append(c.files, f)
	c.group.Go(func() error {
		err := retrySized(c.ctx, f.Size, attempt)
		if err != nil {
			return err
		}
		if c.progress != nil {
			c.progress(f.Size)
		}
		return nil
	})
}

// wait returns what was copied.
func (c *copier) wait() ([]file, error) { return c.files, c.group.Wait() }

// readVerified writes an object to into. The error is ErrDamaged if the object is missing, or is not as it was written.
func readVerified(ctx context.Context, b bucket.Bucket, f file, into io.Writer) error {
	body, err := b.Get(ctx, f.Key, 0, bucket.ToEnd)
	if errors.Is(err, bucket.ErrNotFound) {
		return fmt.Errorf("%w: %s is missing", ErrDamaged, f.Key)
	}
	if err != nil {
		return err
	}
	defer body.Close()
	checksum := newChecksum()
	size, err := io.Copy(io.MultiWriter(into, checksum), body)
	if err != nil {
		return err
	}
	if size != f.Size || checksum.Sum32() != f.Checksum {
		return fmt.Errorf("%w: %s has a wrong checksum", ErrDamaged, f.Key)
	}
	return nil
}
