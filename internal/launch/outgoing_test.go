package launch

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPortsAvoidThoseOfOutgoingConnections(t *testing.T) {
	for _, r := range []portRange{{32_768, 60_999}, {16_384, 32_767}, {1024, 5000}, {1024, 60_000}} {
		for range 10_000 {
			port := r.drawOutside()
			require.True(t, port >= lowestPort && port <= highestPort && (port < r.low || port > r.high), "%d with %v", port, r)
		}
	}
	require.GreaterOrEqual(t, portRange{1024, highestPort}.drawOutside(), lowestPort)
}

func TestTwoClustersNeverShareAPort(t *testing.T) {
	others, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer others.Close()
	p := ports{byName: map[string]int{"a": others.LocalAddr().(*net.UDPAddr).Port}}
	address := p.reserve("a", 0)
	p.release()
	require.NoError(t, p.err)
	require.NotEqual(t, others.LocalAddr().String(), address, "the other cluster has locked it")
	_, err = net.ListenPacket("udp", address)
	require.Error(t, err, "the lock outlasts the choosing")
}
