package store

import (
	"net/http"
	"testing"

	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

func TestAnEmptiedStoreRefusesReadersThoughOnlyNewAgentsHaveCalled(t *testing.T) {
	xfail.Always(t, "limit A: until a node of the former store calls, an emptied store looks just like a new one")
	inWorld(t, 1, oneNode, func(t *testing.T, lost *world) {
		lost.agent("old").write(point("h", now(), 1))
		emptied := newWorld(t, lost.net, buckettest.NewMemory(), 1, "emptied")
		lost.net.Alias("a", "emptied")
		emptied.agent("new").write(point("other", now(), 2))
		emptied.assertUsersGet(http.StatusServiceUnavailable)
	})
}
