package port

import (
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
