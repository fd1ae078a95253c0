// Package link tells a server what the kernel knows of a connection, and whether it is fast.
package link

import (
	"context"
	"crypto/tls"
	"net"
	"syscall"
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
func RoundTrip(ctx context.Context) time.Duration { return stateOf(ConnOf(ctx)).roundTrip }

// ConnOf returns the connection of a request, beneath any TLS, or nil.
func ConnOf(ctx context.Context) net.Conn {
	conn, _ := ctx.Value(connKey{}).(net.Conn)
	return conn
}

// HungUp reports whether the other end has closed a connection, even if what it sent before is still unread.
func HungUp(conn net.Conn) bool { return stateOf(conn).hungUp }

// state is zero where the kernel does not say.
type state struct {
	roundTrip time.Duration
	hungUp    bool
}

func stateOf(conn net.Conn) (s state) {
	control(conn, func(fd uintptr) { s = socketState(fd) })
	return s
}

// control calls f with the socket of an open TCP connection, and otherwise does nothing.
func control(conn net.Conn, f func(fd uintptr)) {
	if tcp, ok := conn.(syscall.Conn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(f) // It fails only on a closed connection.
		}
	}
}
