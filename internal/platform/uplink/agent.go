package uplink

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/link"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

const (
	// An agent dials again after firstRedial, and then twice as late each time, up to lastRedial. See firstLinkWithin and relinkWithin.
	firstRedial, lastRedial = 50 * time.Millisecond, time.Second
	// refusedRedial is the pause after a handshake that came to nothing, which is dear for the aggregator.
	refusedRedial = 3 * time.Second
	// upgradeTimeout is long, since an aggregator that has just started takes a thousand handshakes in turn.
	connectTimeout, upgradeTimeout = 3 * time.Second, 30 * time.Second
)

// Dialer is an agent's end of its links. Set the exported fields before its first use.
type Dialer struct {
	// Self has the agent's id, and as its URL the name that the agent's writes give.
	Self wire.Peer
	// Credential is nil in a cluster without certificates.
	Credential *certs.Credential
	// Handler serves the aggregators' calls.
	Handler http.Handler
	Log     *slog.Logger

	open atomic.Int64
}

// Count returns how many links are open.
func (d *Dialer) Count() int { return int(d.open.Load()) }

// Keep has a link to an aggregator open until ctx ends.
func (d *Dialer) Keep(ctx context.Context, aggregator wire.Peer) {
	hasComplained := false
	for pause := firstRedial; ; pause = min(2*pause, lastRedial) {
		began := time.Now()
		wasOpen, err := d.run(ctx, aggregator)
		switch {
		case ctx.Err() != nil:
			return
		case wasOpen:
			hasComplained = false
			if time.Since(began) > lastRedial {
				pause = firstRedial
			}
		case !hasComplained:
			hasComplained = true
			d.Log.Warn("Cannot link to an aggregator, which stands in for this agent meanwhile", "aggregator", aggregator.ID, "err", err)
		}
		wait := pause
		if errors.Is(err, errRefused) {
			wait = refusedRedial
		}
		if !await.Sleep(ctx, wait/2+rand.N(wait/2)) {
			return
		}
	}
}

var errRefused = errors.New("it refuses the link")

// run opens a link, and serves it until it ends.
func (d *Dialer) run(ctx context.Context, aggregator wire.Peer) (wasOpen bool, _ error) {
	address, err := url.Parse(aggregator.URL)
	if err != nil {
		return false, err
	}
	plain, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", hostPort(address))
	if err != nil {
		return false, err
	}
	defer plain.Close()
	defer context.AfterFunc(ctx, func() { _ = plain.Close() })()

	_ = plain.SetDeadline(time.Now().Add(upgradeTimeout)) // It fails only on a closed connection, as the next step then does.
	secured, caller := plain, wire.Local
	var session *certs.Session
	if d.Credential != nil {
		caller = wire.Identity{Role: wire.Aggregator, ID: aggregator.ID}
		var conn *tls.Conn
		conn, session, err = d.Credential.Handshake(ctx, plain, caller)
		if err != nil {
			return false, err
		}
		secured = conn
	}
	conn, err := d.upgrade(ctx, secured, aggregator.URL)
	if err != nil {
		return false, err
	}
	_ = plain.SetDeadline(time.Time{})

	d.open.Add(1)
	defer d.open.Add(-1)
	d.serve(link.WithConn(ctx, plain), conn, caller, session)
	return true, nil
}

func hostPort(address *url.URL) string {
	if address.Port() != "" {
		return address.Host
	}
	return net.JoinHostPort(address.Hostname(), address.Scheme)
}

func (d *Dialer) upgrade(ctx context.Context, conn net.Conn, base string) (*upgraded, error) {
	request, err := wire.NewRequest(ctx, base, Method, url.Values{"id": {d.Self.ID}, "name": {d.Self.URL}}.Encode(), nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", protocol)
	err = request.Write(conn)
	if err != nil {
		return nil, err
	}
	reader := bufio.NewReader(conn)
	response, err := http.ReadResponse(reader, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusSwitchingProtocols {
		return newUpgraded(conn, reader), nil
	}
	reason, _ := io.ReadAll(io.LimitReader(response.Body, 500)) // The status says enough if there is none.
	if response.StatusCode == http.StatusServiceUnavailable {
		return nil, fmt.Errorf("%s: %q", response.Status, reason)
	}
	return nil, fmt.Errorf("%w: %s: %q", errRefused, response.Status, reason)
}

// serve returns once the link has ended.
func (d *Dialer) serve(ctx context.Context, conn *upgraded, caller wire.Identity, session *certs.Session) {
	server := &http.Server{
		ReadHeaderTimeout: upgradeTimeout, BaseContext: func(net.Listener) context.Context { return ctx },
		ErrorLog: slog.NewLogLogger(d.Log.Handler(), slog.LevelDebug),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if session.Check() != nil {
				_ = conn.Close() // The next handshake shows whether the aggregator has a good certificate by now.
				return
			}
			d.Handler.ServeHTTP(w, r.WithContext(wire.WithCaller(r.Context(), caller)))
		}),
	}
	server.Protocols, server.HTTP2 = http2Settings()
	_ = server.Serve(&oneConnection{conn: conn}) // It returns only when the link has ended.
}

// oneConnection is a listener that gives one connection, and ends with it.
type oneConnection struct {
	conn *upgraded
	once sync.Once
}

func (l *oneConnection) Accept() (conn net.Conn, _ error) {
	l.once.Do(func() { conn = l.conn })
	if conn != nil {
		return conn, nil
	}
	<-l.conn.closed
	return nil, net.ErrClosed
}

func (l *oneConnection) Close() error   { return l.conn.Close() }
func (l *oneConnection) Addr() net.Addr { return l.conn.LocalAddr() }
