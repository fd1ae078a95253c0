package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// A node that takes a silent one's logs may hand one on at once. Clients draw at random whom to ask, so there are several.
func TestAClientDoesNotAskASilentNodeWhereItsLogHasMovedNext(t *testing.T) {
	for range 8 {
		inWorld(t, 3, threeNodes, func(t *testing.T, w *world) {
			engine := w.client(wire.Engine, "engine")
			head := func() {
				_, err := engine.Head(t.Context(), 0)
				require.NoError(t, err)
			}
			head()
			defer w.mute(w.status(0).Owner.ID)()
			head()
			w.nodes[w.status(0).Owner.ID].Leave()
			began := time.Now()
			head()
			require.Less(t, time.Since(began), 3*time.Second)
		})
	}
}
