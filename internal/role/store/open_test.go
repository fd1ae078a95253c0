package store

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestATakeoverOfALogThatIsSlowToReplayEndsWithin45Seconds(t *testing.T) {
	xfail.Always(t, "after two recent takeovers, the wait alone takes 40 s")
	inWorld(t, 1, threeNodes, func(t *testing.T, w *world) {
		const readTakes = 2 * time.Second
		slowReplays := func(r buckettest.Request) buckettest.Fault {
			if !r.Writes() && (strings.Contains(r.Key, "/segment/") || strings.Contains(r.Key, "/data/")) {
				return buckettest.Fault{Before: readTakes}
			}
			return buckettest.Latency(putTakes)(r)
		}
		finish := w.startWriters()
		time.Sleep(10 * time.Second)
		for range 3 {
			for _, n := range w.nodes {
				n.path.SetPlan(slowReplays)
			}
			before := w.status(0)
			w.nodes[before.Owner.ID].kill()
			require.Eventually(t, func() bool { return w.status(0).Epoch > before.Epoch }, 5*time.Minute, time.Second)
			w.start(before.Owner.ID)
			time.Sleep(20 * time.Second)
		}
		require.Less(t, finish(), 45*time.Second)
	})
}
