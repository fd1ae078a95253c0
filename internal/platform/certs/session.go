package certs

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync/atomic"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Session is the peer of a connection that outlasts the request which opened it. A nil one is that of a cluster without certificates.
type Session struct {
	credential *Credential
	chain      []*x509.Certificate
	// verified is the last version whose authorities were found to vouch for the peer.
	verified atomic.Pointer[version]
}

// CallerSession returns the session of whoever sent a request.
func (c *Credential) CallerSession(ctx context.Context) *Session {
	if c == nil {
		return nil
	}
	return &Session{credential: c, chain: callerChain(ctx)}
}

// Handshake secures a connection to a callee, for HTTP/1.1.
func (c *Credential) Handshake(ctx context.Context, plain net.Conn, callee wire.Identity) (*tls.Conn, *Session, error) {
	conn := tls.Client(plain, c.current().clientConfig(callee, plain.RemoteAddr().String()))
	err := conn.HandshakeContext(ctx)
	if err != nil {
		return nil, nil, err
	}
	return conn, &Session{credential: c, chain: conn.ConnectionState().VerifiedChains[0]}, nil
}

// Check fails once the peer's certificate has ended, is revoked or is no longer trusted.
func (s *Session) Check() error {
	if s == nil {
		return nil
	}
	now := s.credential.current()
	if s.verified.Load() != now {
		_, err := now.verify(s.chain[0])
		if err != nil {
			return err
		}
		s.verified.Store(now)
	}
	return s.credential.admit(now, s.chain)
}
