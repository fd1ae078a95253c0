package certs

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

const (
	handshakeTimeout = 40 * time.Second
	// sessions is how many peers a node can resume a session with.
	sessions = 2048
)

// Admin is the holder of the certificate for plan changes.
var Admin = wire.Identity{Role: wire.Admin, ID: "admin"}

// Credential is one holder's certificate and key, and the authority that it trusts.
type Credential struct {
	// File has the certificate and the key, and CAFile the authority's certificate.
	File, CAFile string

	pair     tls.Certificate
	roots    *x509.CertPool
	sessions tls.ClientSessionCache
}

// Load reads a holder's credential from a folder that Issue filled, and checks that peers would accept it.
func Load(dir string, who wire.Identity) (*Credential, error) {
	c := &Credential{File: fileOf(dir, who), CAFile: filepath.Join(dir, caFile), roots: x509.NewCertPool(), sessions: tls.NewLRUClientSessionCache(sessions)}
	if err := c.load(who); err != nil {
		return nil, fmt.Errorf("no usable certificate for %s: %w; terrace certs makes a folder for each machine and one for the admin, and --certs takes one of those", who, err)
	}
	return c, nil
}

func (c *Credential) load(who wire.Identity) (err error) {
	if c.pair, err = tls.LoadX509KeyPair(c.File, c.File); err != nil {
		return err
	}
	authorities, err := os.ReadFile(c.CAFile)
	if err != nil {
		return err
	}
	c.roots.AppendCertsFromPEM(authorities) // if there are none, the next step fails
	if _, err := c.pair.Leaf.Verify(x509.VerifyOptions{Roots: c.roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	if holder := holderOf(c.pair.Leaf); holder != who {
		return fmt.Errorf("%s belongs to %s", c.File, holder)
	}
	return nil
}

// Expires returns when the certificate ends.
func (c *Credential) Expires() time.Time { return c.pair.Leaf.NotAfter }

func holderOf(certificate *x509.Certificate) wire.Identity {
	roles := certificate.Subject.OrganizationalUnit
	if len(roles) != 1 || certificate.Subject.CommonName == "" || wire.Role(roles[0]) == wire.Local.Role {
		return wire.Stranger
	}
	return wire.Identity{Role: wire.Role(roles[0]), ID: certificate.Subject.CommonName}
}

// PeerOf returns who is at the other end of a connection.
func PeerOf(state *tls.ConnectionState) wire.Identity {
	if state == nil || len(state.VerifiedChains) == 0 {
		return wire.Stranger
	}
	return holderOf(state.VerifiedChains[0][0])
}

// Server returns the settings of a listener that only the cluster's certificates can connect to.
func (c *Credential) Server() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{c.pair}, ClientCAs: c.roots, ClientAuth: tls.RequireAndVerifyClientCert,
		NextProtos: []string{"h2", "http/1.1"},
	}
}

// Client returns the settings for connections to a callee at one address.
func (c *Credential) Client(callee wire.Identity, address string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{c.pair}, RootCAs: c.roots, ServerName: HostName(callee.Role),
		ClientSessionCache: sessionAt{c.sessions, address},
		VerifyConnection:   func(state tls.ConnectionState) error { return checkCallee(callee, &state) },
	}
}

func checkCallee(callee wire.Identity, state *tls.ConnectionState) error {
	if peer := PeerOf(state); peer == wire.Stranger || !callee.Covers(peer) {
		return fmt.Errorf("the node at this address is %s, not %s", peer, callee)
	}
	return nil
}

// sessionAt keys sessions by address. The library would use the host name, which all nodes of a role share.
type sessionAt struct {
	cache   tls.ClientSessionCache
	address string
}

func (s sessionAt) Get(string) (*tls.ClientSessionState, bool)    { return s.cache.Get(s.address) }
func (s sessionAt) Put(_ string, session *tls.ClientSessionState) { s.cache.Put(s.address, session) }

// Secure takes over a transport that has a DialContext. The result talks only to the wire.Callee of each request.
func (c *Credential) Secure(t *http.Transport) http.RoundTripper {
	t.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		plain, err := t.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		config := c.Client(wire.Callee(ctx), address)
		if t.ForceAttemptHTTP2 {
			config.NextProtos = []string{"h2"}
		}
		conn := tls.Client(plain, config)
		if err := conn.HandshakeContext(ctx); err != nil {
			_ = plain.Close() // the handshake's error says more
			return nil, err
		}
		return conn, nil
	}
	return secured{t}
}

type secured struct{ *http.Transport }

func (s secured) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Scheme != "https" {
		return nil, errors.New("a node with a certificate calls only https addresses; give the peer port's")
	}
	resp, err := s.Transport.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	// Connections are kept by address, so this one may have been made for another callee.
	if err := checkCallee(wire.Callee(r.Context()), resp.TLS); err != nil {
		_ = resp.Body.Close() // unread
		return nil, err
	}
	return resp, nil
}
