package link

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// wrapped is a connection as a node's listener gives it out: not a *net.TCPConn, but with its methods.
type wrapped struct {
	net.Conn
	buffer int
}

func (w *wrapped) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func (w *wrapped) SetWriteBuffer(bytes int) error {
	w.buffer = bytes
	return nil
}

func TestATrialLimitsTheBufferOfAWrappedConnection(t *testing.T) {
	conn := new(wrapped)
	Try(WithConn(t.Context(), conn)).End()
	require.Equal(t, trialBuffer, conn.buffer)
}
