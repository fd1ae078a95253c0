package objectlog_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// failing returns a path on which each read of one key fails.
func (w *world) failing(key string, err error) bucket.Bucket {
	return buckettest.NewFaulty(w, when(buckettest.Get, key, buckettest.Fault{Err: err}))
}

func TestAnyFailureOfOneCopyOfAManifestCostsNothing(t *testing.T) {
	for _, failure := range []error{bucket.ErrUnreadable, buckettest.ErrInjected} {
		for index := range 2 {
			inWorld(t, func(t *testing.T, w *world) {
				w.fill().Close()
				copies := w.Keys("/0/manifest/")
				o := mustTake(t, w.failing(copies[len(copies)-1-index], failure))
				assert.Equal(t, []string{"a", "b"}, o.texts())
				assert.Empty(t, o.gaps(t))
			})
		}
	}
}

func TestAnUnreadableClaimOrSegmentCountsAsDamaged(t *testing.T) {
	for dir, kept := range map[string]string{"/0/claim/": "ab", "/0/segment/": "a"} {
		inWorld(t, func(t *testing.T, w *world) {
			w.fill().Close()
			o := mustTake(t, w.failing(w.Keys(dir)[0], bucket.ErrUnreadable))
			assert.Equal(t, kept, strings.Join(o.texts(), ""))
			assert.Len(t, o.gaps(t), len("ab")-len(kept))
			o.write(t, "c")
		})
	}
}

func TestABackupNamesAnUnreadableObjectAndFinishes(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.fill()
		keys := w.Keys("/0/data/")
		store, err := objectlog.Open(t.Context(), w.failing(keys[0], bucket.ErrUnreadable))
		require.NoError(t, err)
		info, err := store.Backup(t.Context(), buckettest.NewMemory(), nil)
		require.NoError(t, err)
		assert.Equal(t, keys, info.Damaged)
	})
}
