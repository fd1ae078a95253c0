package store

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/platform/memnet"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

func TestAnEmptiedStoreRefusesReadersThoughOnlyNewAgentsHaveCalled(t *testing.T) {
	xfail.Always(t, "until a node of the former store calls, an emptied store looks just like a new one")
	inWorld(t, 1, oneNode, func(t *testing.T, lost *world) {
		lost.agent("old").write(point("h", now(), 1))
		emptied := newWorld(t, lost.net, buckettest.NewMemory(), 1, "emptied")
		lost.net.Alias("a", "emptied")
		emptied.agent("new").write(point("other", now(), 2))
		emptied.assertUsersGet(http.StatusServiceUnavailable)
	})
}

func TestTwoNodesWithOneIDAndAddressDoNotKeepDeposingEachOther(t *testing.T) {
	xfail.Always(t, "a watcher's calls to its clone reach itself, so an idle clone never beats")
	inWorld(t, 1, oneNode, func(t *testing.T, w *world) {
		clone := newWorld(t, memnet.New(), w.bucket, 1, "a")
		before := w.status(0).Epoch
		for range 10 {
			for _, side := range []*world{w, clone} {
				_, _ = side.agent("agent").try(t.Context(), point("h", now(), 1))
				time.Sleep(15 * time.Second)
			}
		}
		assert.Less(t, w.status(0).Epoch-before, uint64(5))
	})
}
