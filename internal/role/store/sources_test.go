package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

func TestAListOfSourcesCanLeaveOutPastOnes(t *testing.T) {
	inWorld(t, 1, oneNode, func(t *testing.T, w *world) {
		a, present := w.agent("agent"), now()
		a.write(point("past", present-time.Hour.Milliseconds(), 1))
		a.write(point("live", present, 1))
		table, err := w.admin().Sources(t.Context(), 0, storeapi.SourcesRequest{Since: present})
		require.NoError(t, err)
		require.Len(t, table.Sources, 1)
		require.EqualValues(t, "host=live", table.Sources[0].Source)
	})
}
