package launch

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTwoClustersNeverShareAPort(t *testing.T) {
	others, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer others.Close()
	p := ports{byName: map[string]int{"a": others.LocalAddr().(*net.UDPAddr).Port}}
	address := p.reserve("a", 0)
	require.NoError(t, p.err)
	require.NotEqual(t, others.LocalAddr().String(), address, "the other cluster has locked it")
	_, err = net.ListenPacket("udp", address)
	require.Error(t, err, "the lock outlasts the choosing")
}

func TestTwoNodesNeverShareAPort(t *testing.T) {
	p := ports{byName: map[string]int{}}
	p.reserve("a", 0)
	p.reserve("b", p.byName["a"])
	require.ErrorContains(t, p.err, "no port for b")
}
