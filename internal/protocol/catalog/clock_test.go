package catalog

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

func TestASlowReplyDoesNotTellTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		controlapi.Catalog.Handle(w, func(context.Context, controlapi.CatalogRequest) (controlapi.CatalogReply, error) {
			return controlapi.CatalogReply{Position: w.position, Catalog: &w.catalog, Clock: time.Now().UnixMilli()}, nil
		})
		f := w.follower()
		for i, delay := range []time.Duration{2 * time.Second, 0, 2 * time.Second} {
			w.set(func() { w.delay = delay })
			_, err := f.Refresh(t.Context())
			require.NoError(t, err)
			clock, known := f.PromptClock()
			require.Equal(t, i > 0, known)
			require.True(t, !known || time.Since(clock) < time.Millisecond)
		}
	})
}
