package node

import (
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/link"
)

// leaver hangs up as soon as it has said hello.
type leaver struct{ net.Conn }

func (l leaver) Read([]byte) (int, error) { return 0, errors.Join(net.ErrClosed, l.Close()) }

func TestHandshakesTakeTurnsAndSkipThoseWhoLeft(t *testing.T) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer plain.Close()
	var worked atomic.Int64
	entered, release := make(chan struct{}, 3), make(chan struct{})
	listener := listenTLS(plain, &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		worked.Add(1)
		entered <- struct{}{}
		<-release
		return nil, errors.New("that is far enough")
	}}, 1)
	defer close(release)
	connect := func(wrap func(net.Conn) net.Conn) *tls.Conn {
		conn, err := net.Dial("tcp", plain.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		go func() { _ = tls.Client(wrap(conn), &tls.Config{ServerName: "a"}).Handshake() }()
		accepted, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _ = accepted.Close() })
		return accepted.(*tls.Conn)
	}

	stalled := connect(func(c net.Conn) net.Conn { return c })
	began := time.Now()
	go func() { _ = stalled.Handshake() }()
	<-entered
	left := connect(func(c net.Conn) net.Conn { return leaver{c} })
	require.GreaterOrEqual(t, time.Since(began), handshakeTurn, "the next is accepted only when the stalled one's turn is over")
	require.Eventually(t, func() bool { return link.HungUp(left.NetConn()) }, time.Minute, time.Millisecond)
	require.ErrorIs(t, left.Handshake(), errHungUp)
	require.EqualValues(t, 1, worked.Load())
}
