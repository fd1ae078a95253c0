package steady

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyASmallOrLastingStepIsFollowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Clock
		for i, step := range []struct{ after, wall, want time.Duration }{
			{0, 0, 0},
			{time.Hour, 5 * time.Minute, 5 * time.Minute},
			{time.Second, 10 * time.Minute, 0}, // small steps add up
			{time.Second, 2 * time.Hour, 0},
			{9 * time.Second, 2 * time.Hour, 0},
			{time.Second, 0, 0},
			{Hold, -2 * time.Hour, 0},
			{Hold, 2 * time.Hour, 0},
			{Hold - time.Second, 2 * time.Hour, 0},
			{time.Second, 2 * time.Hour, 2 * time.Hour},
			{time.Second, 0, 2 * time.Hour},
			{Hold, 0, 0},
		} {
			time.Sleep(step.after)
			require.Equal(t, step.want, time.Until(c.Read(time.Now().Add(step.wall))), "step %d", i)
		}
	})
}
