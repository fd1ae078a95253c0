package wire

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptrace"
	"sync/atomic"
)

// countingConn counts the reads that brought something.
type countingConn struct {
	net.Conn
	reads atomic.Uint64
}

// Watchable returns a connection on which a Watcher takes any bytes from the peer for a sign of life.
//
// With TLS all calls to a peer share one connection. On a slow link, a ping's reply then waits behind megabytes
// of history that the peer has already sent, and the ping alone would make a busy peer look dead.
func Watchable(conn net.Conn) net.Conn { return &countingConn{Conn: conn} }

func (c *countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.reads.Add(1)
	}
	return n, err
}

// NoteConn tells a Watcher which Watchable connection a call uses, if no http.Transport chooses that.
func NoteConn(ctx context.Context, conn net.Conn) {
	if trace := httptrace.ContextClientTrace(ctx); trace != nil && trace.GotConn != nil {
		trace.GotConn(httptrace.GotConnInfo{Conn: conn, Reused: true})
	}
}

// listening returns a context for one HTTP call, and a function that reports whether anything has arrived on
// the call's connection since the call got it.
func listening(ctx context.Context) (_ context.Context, heard func() bool) {
	type start struct {
		conn  *countingConn
		reads uint64
	}
	var got atomic.Pointer[start]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		// A new connection has no history on it, and its first bytes are only the end of the handshake.
		inner := info.Conn
		if secure, ok := inner.(*tls.Conn); ok {
			inner = secure.NetConn()
		}
		if conn, ok := inner.(*countingConn); ok && info.Reused {
			got.Store(&start{conn, conn.reads.Load()})
		}
	}})
	return ctx, func() bool {
		s := got.Load()
		return s != nil && s.conn.reads.Load() > s.reads
	}
}
