package store

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

func TestOlderFetchesGoOneAtATimeWhileRecentOnesHaveEveryCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		order := fetchOrder{cores: 2, overtaking: await.NewGate(1)}
		recent, older := schedule.With(t.Context(), schedule.Urgent), schedule.With(t.Context(), schedule.Repair)
		enterAtOnce := func(ctx context.Context) (leave func()) {
			began := time.Now()
			leave, err := order.enter(ctx)
			require.NoError(t, err)
			require.Zero(t, time.Since(began))
			return leave
		}
		enterAtOnce(recent)
		enterAtOnce(older)
		enterAtOnce(older)

		leaveRecent := enterAtOnce(recent)
		leaveOlder := enterAtOnce(older)
		_, err := order.enter(older)
		require.True(t, wire.Is(err, wire.Busy), "%v", err)
		enterAtOnce(schedule.With(t.Context(), schedule.Query))

		leaveOlder()
		enterAtOnce(older)
		time.AfterFunc(time.Second, leaveRecent)
		_, err = order.enter(older)
		require.NoError(t, err)
	})
}
