// Package uplink carries an aggregator's calls to an agent over a connection that the agent has opened, so agents need no open port.
//
// The agent calls aggregator/link, and the reply upgrades the connection. From then on the agent is its HTTP/2 server.
// A link speaks only for the certificates of its handshake, and each end checks the other's again at every call.
// Links decide cost and never answers: without one the aggregator stands in.
package uplink

import (
	"bufio"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	// Method is the call that opens a link.
	Method = "aggregator/link"
	// protocol is the value of the header Upgrade.
	protocol = "terrace-link"

	// maxFrameBytes bounds the buffer that each end keeps for a link.
	maxFrameBytes = 32 << 10
	// maxCalls is far more than an aggregator has under way to one agent, so a ping never waits for a turn.
	maxCalls = 1000
)

// http2Settings has both ends find a link that has died silently, and keeps it open through a NAT.
func http2Settings() (*http.Protocols, *http.HTTP2Config) {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true) // Any TLS lies beneath the link.
	return protocols, &http.HTTP2Config{
		SendPingTimeout: 20 * time.Second, PingTimeout: 10 * time.Second, MaxReadFrameSize: maxFrameBytes, MaxConcurrentStreams: maxCalls,
	}
}

// upgraded is a connection whose first bytes may have been read together with the upgrade.
type upgraded struct {
	net.Conn
	early  *bufio.Reader
	closed chan struct{}
	once   sync.Once
}

func newUpgraded(conn net.Conn, early *bufio.Reader) *upgraded {
	return &upgraded{Conn: conn, early: early, closed: make(chan struct{})}
}

func (u *upgraded) Read(into []byte) (int, error) {
	if u.early != nil && u.early.Buffered() > 0 {
		return u.early.Read(into)
	}
	u.early = nil
	return u.Conn.Read(into)
}

func (u *upgraded) Close() error {
	u.once.Do(func() { close(u.closed) })
	return u.Conn.Close()
}
