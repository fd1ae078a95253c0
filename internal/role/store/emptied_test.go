package store

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

func (w *world) assertUsersGet(want int) {
	w.t.Helper()
	for _, address := range w.addresses {
		for _, path := range []string{"query?query=absent(m)", "labels", "series?match[]=m", "metadata"} {
			status, body := w.request(wire.Stranger.Role, address+"/api/v1/"+path, nil)
			assert.Equal(w.t, want, status, "%s: %s", path, body)
		}
		status, body := w.remoteRead(address + "/api/v1/read")
		assert.Equal(w.t, want, status, body)
	}
}

func TestANewStoreAnswersUsersOnceAControllerHasTakenIt(t *testing.T) {
	inWorld(t, 2, twoNodes, func(t *testing.T, w *world) {
		w.assertUsersGet(http.StatusServiceUnavailable)
		_, err := w.client(wire.Controller, "c").AppendCatalog(t.Context(), objectlog.Position{}, []byte("leader"))
		require.NoError(t, err)
		w.assertUsersGet(http.StatusOK)
	})
}

func TestAWriteDoesNotMakeAnEmptiedStorePassForWhole(t *testing.T) {
	inWorld(t, 1, oneNode, func(t *testing.T, lost *world) {
		old := lost.agent("old")
		old.write(point("h", now(), 1))
		emptied := newWorld(t, lost.net, buckettest.NewMemory(), 1, "emptied")
		emptied.agent("new").write(point("other", now(), 2))
		emptied.assertUsersGet(http.StatusOK)

		lost.net.Alias("a", "emptied")
		_, err := old.try(t.Context(), point("h", now(), 3))
		requireCode(t, wire.OtherStore, err)
		emptied.assertUsersGet(http.StatusServiceUnavailable)
	})
}
