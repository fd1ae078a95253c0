package node

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/pellucid-freight/terrace/internal/platform/link"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

const (
	// connectionBytes is a stack and two buffers.
	connectionBytes = 20 << 10
	// usualHeaderBytes arrive without a further charge.
	usualHeaderBytes = 8 << 10
	// headerCopies lets in only a few very long headers at once. The server grows a line's buffer by a quarter at a time,
	// which leaves five times its size in garbage, in pieces that are too large for the gaps in a full heap.
	headerCopies = 32
	// spareConnections may be open without a charge, so that a node that is short of memory can say so, and passes its health check.
	spareConnections = 128
)

// chargedListener charges for connections, and for headers as they arrive: until those are whole there is no request
// to charge. A connection that finds no room is a spare one, or is closed. The server's ConnState must be noteState.
type chargedListener struct {
	*net.TCPListener
	account *memory.Account
	spare   *semaphore.Weighted
}

func chargeConnections(l *net.TCPListener, account *memory.Account) chargedListener {
	return chargedListener{l, account, semaphore.NewWeighted(spareConnections)}
}

func (l chargedListener) Accept() (net.Conn, error) {
	for {
		tcp, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		c := &chargedConn{TCPConn: tcp}
		c.hold = l.account.Open(memory.Upkeep, func(error) { _ = tcp.Close() })
		if c.hold.Add(connectionBytes) == nil {
			return c, nil
		}
		if l.spare.TryAcquire(1) {
			c.release = sync.OnceFunc(func() { l.spare.Release(1) })
			return c, nil
		}
		_ = c.Close() // Nothing was sent on it.
	}
}

type chargedConn struct {
	*net.TCPConn
	hold *memory.Hold
	// release is set for a spare connection.
	release func()
	// serving is set while the connection has a request. arrived counts the bytes that were read since it last had one.
	serving atomic.Bool
	arrived atomic.Int64
}

func (c *chargedConn) Read(into []byte) (n int, err error) {
	if c.arrived.Load() <= usualHeaderBytes {
		n, err = c.TCPConn.Read(into)
	} else {
		n, err = c.hold.AwaitClient(func() (int, error) { return c.TCPConn.Read(into) })
	}
	if !c.serving.Load() && c.arrived.Add(int64(n)) > usualHeaderBytes {
		if refusal := c.hold.Add(headerCopies * int64(n)); refusal != nil {
			return 0, refusal
		}
	}
	return n, err
}

func (c *chargedConn) Close() error {
	c.hold.Close()
	if c.release != nil {
		c.release()
	}
	return c.TCPConn.Close()
}

// closingSpares has each spare connection serve one request, so that idle clients cannot use them up.
func closingSpares(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c, ok := link.ConnOf(r.Context()).(*chargedConn); ok && c.release != nil {
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
}

func noteState(conn net.Conn, state http.ConnState) {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	if c, ok := conn.(*chargedConn); ok {
		c.serving.Store(state == http.StateActive || state == http.StateHijacked)
		if c.arrived.Swap(0) > usualHeaderBytes {
			_ = c.hold.Add(connectionBytes - c.hold.Bytes()) // The request's own charge takes over.
		}
	}
}
