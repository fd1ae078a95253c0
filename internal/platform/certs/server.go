package certs

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Server returns the settings of a listener that only the cluster's certificates can connect to.
func (c *Credential) Server() *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return c.current().server, nil },
	}
}

func (v *version) serverConfig() *tls.Config {
	config := &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{v.pair}, ClientCAs: v.roots, ClientAuth: tls.RequireAndVerifyClientCert,
		NextProtos: []string{"h2", "http/1.1"},
	}
	// Without this the listener's ticket keys would be used, which outlast a version.
	config.WrapSession, config.UnwrapSession = config.EncryptTicket, config.DecryptTicket
	return config
}

type (
	versionKey struct{}
	chainKey   struct{}
)

// callerChain returns the certificate that a request came with, followed by its issuer's. It is nil on a port without TLS.
func callerChain(ctx context.Context) []*x509.Certificate {
	chain, _ := ctx.Value(chainKey{}).([]*x509.Certificate)
	return chain
}

// NotAccepted begins the text of the 403 that a caller gets whose certificate is revoked, has ended or is no longer trusted.
const NotAccepted = "the caller's certificate is no longer accepted: "

// RetireConnections has a server close, after their next request, the connections from before a change of the files.
// TLS checks a certificate only once, so a caller that stayed connected would otherwise outlast the removal of its authority, or its own end.
// It refuses a revoked caller here, and not in the handshake, so that the caller learns why.
// It also notes callers' certificates for Endings, Unconfined, Refused and IsCalling. The server must have its Handler and its ConnContext.
func (c *Credential) RetireConnections(s *http.Server) {
	if c.holder.Role == wire.Raw {
		c.calls.follow(s)
	}
	handler, connContext := s.Handler, s.ConnContext
	s.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return connContext(context.WithValue(ctx, versionKey{}, c.current()), conn)
	}
	s.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		now, chain := c.current(), r.TLS.VerifiedChains[0]
		refusal := c.admit(now, chain)
		if refusal != nil || r.Context().Value(versionKey{}) != now {
			w.Header().Set("Connection", "close") // in HTTP/2, the calls under way finish first
			if refusal == nil {
				_, refusal = now.verify(chain[0])
			}
		}
		if refusal != nil {
			c.noteShutOut(chain[0], refusal)
			http.Error(w, NotAccepted+refusal.Error(), http.StatusForbidden)
			return
		}
		c.noteCaller(chain)
		c.calls.note(r.Context(), chain)
		handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), chainKey{}, chain)))
	})
}
