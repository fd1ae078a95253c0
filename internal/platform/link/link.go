// Package link tells an HTTP handler about the connection that a request came on.
package link

import (
	"context"
	"crypto/tls"
	"net"
	"time"
)

type connKey struct{}

// WithConn is an http.Server's ConnContext.
func WithConn(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return context.WithValue(ctx, connKey{}, conn)
}

// RoundTrip returns the shortest round trip that the kernel has seen on a request's connection, or 0 if it does
// not say. Unlike the smoothed one, it does not grow with a busy client or with delayed acknowledgements.
func RoundTrip(ctx context.Context) (shortest time.Duration) {
	if conn, ok := ctx.Value(connKey{}).(*net.TCPConn); ok {
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { shortest = roundTrip(fd) }) // It fails only on a closed connection.
		}
	}
	return shortest
}
