package collector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

func TestABundlesPaceFollowsWhatAgentsSpendOnIt(t *testing.T) {
	took := func(d time.Duration) []pull.Result { return []pull.Result{{Took: d / 2}, {Took: d / 2}} }
	require.Equal(t, pace(0), pace(0).after(took(200*time.Millisecond), true))
	require.Equal(t, pace(1), pace(0).after(took(300*time.Millisecond), false))
	require.Equal(t, pace(2), pace(0).after(took(time.Hour), true))
	require.Equal(t, pace(1), pace(1).after(took(200*time.Millisecond), true), "near the limit it stays")
	require.Equal(t, pace(2), pace(2).after(took(0), false), "a short repair shows nothing")
	require.Equal(t, pace(0), pace(2).after(took(0), true))
}
