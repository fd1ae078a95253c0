package certs

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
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

type versionKey struct{}

// RetireConnections has a server close, after their next request, the connections from before a change of the files.
// TLS checks a certificate only once, so a caller that stayed connected would otherwise outlast the removal of its authority, or its own end.
// It also notes callers' certificates for Endings and Unconfined. The server must have its Handler and its ConnContext.
func (c *Credential) RetireConnections(s *http.Server) {
	handler, connContext := s.Handler, s.ConnContext
	s.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return connContext(context.WithValue(ctx, versionKey{}, c.current()), conn)
	}
	s.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if now := c.current(); r.Context().Value(versionKey{}) != now || checkEnd(r.TLS.VerifiedChains[0]) != nil {
			w.Header().Set("Connection", "close") // in HTTP/2, the calls under way finish first
			if _, err := now.verify(r.TLS.PeerCertificates[0]); err != nil {
				http.Error(w, "the caller's certificate is no longer accepted: "+err.Error(), http.StatusForbidden)
				return
			}
		}
		c.noteCaller(r.TLS.VerifiedChains[0])
		handler.ServeHTTP(w, r)
	})
}
