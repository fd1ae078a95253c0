package store

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/memnet"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
)

type lockedFolder struct{ bucket.Bucket }

func (lockedFolder) Exclusive() bool { return true }

func TestOnlyAnAdminShortensAFoldersRetention(t *testing.T) {
	for seed := range uint64(5) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			anyRetention := func() time.Duration { return time.Duration(3+random.IntN(5)*20) * 24 * time.Hour }
			w := newWorld(t, memnet.New(), buckettest.NewMemory(), 1)
			w.isFolder, w.config.Retention = true, anyRetention()
			want := w.config.Retention
			for range 15 {
				n := w.start("a")
				time.Sleep(10 * time.Second)
				logs, err := w.admin().Status(t.Context())
				require.NoError(t, err)
				require.Equal(t, want, time.Duration(logs[0].RetentionSeconds)*time.Second, "seed %d", seed)

				next := anyRetention()
				if random.IntN(2) == 0 {
					want = next
					require.NoError(t, w.admin().SetRetention(t.Context(), next))
				} else if next != w.config.Retention {
					want = max(want, next)
					w.config.Retention = next
				}
				n.kill()
			}
		})
	}
}
