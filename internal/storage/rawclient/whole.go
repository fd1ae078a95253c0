package rawclient

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"
)

// Read describes a read that a ring has begun to answer.
type Read struct {
	Ring int
	// Began is when the read was sent.
	Began time.Time
	// Connected is when the client last had a sign that the store may have restarted, such as a new connection.
	Connected time.Time
}

// WholeCheck decides whether a ring has all the samples that it has acknowledged. Its error fails the read.
// Reads that it makes with the given context are not checked.
type WholeCheck func(context.Context, Read) error

type wholeCheckKey struct{}

// CheckWhole has each read of samples, labels or markers wait for a check. It is called before the client is used.
func (r *Remote) CheckWhole(check WholeCheck) {
	for i, one := range r.stores() {
		one.whole = func(ctx context.Context, began time.Time) error {
			return check(context.WithValue(ctx, wholeCheckKey{}, true), Read{Ring: i, Began: began, Connected: one.guard.eraBegan()})
		}
	}
}

// ErrReadAgain in a WholeCheck's error means that the ring is whole now, but may not have been when it was read.
var ErrReadAgain = errors.New("retry")

// do returns a 2xx response, whose body the caller closes, or an error.
func (r *Remote) do(ctx context.Context, method string, to route, body []byte, header http.Header) (*http.Response, error) {
	for again := true; ; again = false {
		began := time.Now()
		resp, err := r.reach(ctx, method, to, body, header)
		reads := to.pool == r.base && to.path != ForwardPath && to.path != metadataPath
		// Which store this is comes first: another one would pass for one that has lost its writes.
		if err != nil || r.whole == nil || !reads || ctx.Value(wholeCheckKey{}) != nil || ctx.Value(unguardedKey{}) != nil {
			return resp, err
		}
		// The check follows the answer. If it came first, the store could lose samples and come back between the two.
		if err = r.whole(ctx, began); err == nil {
			return resp, nil
		}
		if _ = resp.Body.Close(); !again || !errors.Is(err, ErrReadAgain) {
			return nil, err
		}
	}
}

// Connected returns the last time at which a ring may have restarted, for all that the client can tell by its connections.
func (r *Remote) Connected(ring int) time.Time {
	one := r.stores()[ring]
	if one.connections.Load() == 0 {
		return time.Now()
	}
	return one.guard.eraBegan()
}

// counting returns a dial function that keeps count of the connections that are open.
func (r *Remote) counting(dial func(context.Context, string, string) (net.Conn, error)) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		r.connections.Add(1)
		return &countedConn{Conn: conn, closed: sync.OnceFunc(func() { r.connections.Add(-1) })}, nil
	}
}

type countedConn struct {
	net.Conn
	closed func()
}

func (c *countedConn) Close() error {
	c.closed()
	return c.Conn.Close()
}
