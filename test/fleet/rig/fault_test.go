package rig

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFaultText(t *testing.T) {
	var f Fault
	require.NoError(t, f.UnmarshalText([]byte("30s:stop:agent:1%:1m")))
	require.Equal(t, Fault{At: 30 * time.Second, Action: "stop", Role: "agent", Count: 1, Percent: true, For: time.Minute}, f)
	require.Equal(t, []int{249, 166, 83}, f.victims(250))
	require.Equal(t, []int{3}, f.victims(4))

	require.NoError(t, f.UnmarshalText([]byte("0s:kill:engine:5")))
	require.Equal(t, []int{1, 0}, f.victims(2))

	for _, bad := range []string{"", "30s", "30:kill:agent", "1s:kill:host", "1s:kill:agent:0", "1s:kill:agent:1:5s", "1s:install:agent", "1s:stop:raw:1:1s:1"} {
		require.ErrorContains(t, f.UnmarshalText([]byte(bad)), "is not a fault", bad)
	}
}
