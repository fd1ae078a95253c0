package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

func TestTheLagCountsPanesThatAreLateWhileRoundsGoOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		a := r.start("a", t.TempDir())
		twoRounds()
		require.Less(t, a.report().Lag, int64(20_000))

		r.before(pull.ShardPanes.Name, func() { time.Sleep(150 * time.Second) })
		time.Sleep(2 * time.Minute)
		require.Less(t, a.collector.Lag(), 20*time.Second)
		require.Greater(t, a.report().Lag, int64(100_000))

		time.Sleep(2 * time.Minute)
		require.Less(t, a.report().Lag, int64(20_000))
	})
}
