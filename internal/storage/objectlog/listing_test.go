package objectlog_test

import (
	"context"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// slowLister takes a second over each key of a listing.
type slowLister struct{ bucket.Bucket }

func (s slowLister) List(ctx context.Context, prefix, after string) iter.Seq2[bucket.Object, error] {
	return func(yield func(bucket.Object, error) bool) {
		for object, err := range s.Bucket.List(ctx, prefix, after) {
			if !await.Sleep(ctx, time.Second) {
				err = ctx.Err()
			}
			if !yield(object, err) || err != nil {
				return
			}
		}
	}
}

func TestALogOpensHoweverLongItsListingTakes(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		texts := slices.Repeat([]string{"a"}, 600)
		former := w.take()
		former.write(t, texts...)
		former.Close()
		o, err := takeLog(t.Context(), slowLister{w}, 0, objectlog.Options{})
		require.NoError(t, err)
		defer o.Close()
		assert.Equal(t, texts, o.texts())
	})
}

// versioned has five minutes of empty pages before the keys of each listing.
type versioned struct{ bucket.Bucket }

func (v versioned) List(ctx context.Context, prefix, after string) iter.Seq2[bucket.Object, error] {
	return func(yield func(bucket.Object, error) bool) {
		for range 300 {
			if !await.Sleep(ctx, time.Second) {
				yield(bucket.Object{}, ctx.Err())
				return
			}
			bucket.NoteProgress(ctx)
		}
		v.Bucket.List(ctx, prefix, after)(yield)
	}
}

func TestALogOpensHoweverManyPagesAreEmpty(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		former := w.take()
		former.write(t, "a")
		former.Close()
		o, err := takeLog(t.Context(), versioned{w}, 0, objectlog.Options{})
		require.NoError(t, err)
		defer o.Close()
		assert.Equal(t, []string{"a"}, o.texts())
	})
}
