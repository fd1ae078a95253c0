package rawstore

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
)

// Trying reports whether a design that is being measured is switched on.
func Trying(design string) bool { return strings.Contains(os.Getenv("TERRACE_TRY"), design) }

// direct is an HTTP/1.1 transport that writes and reads on the caller's goroutine. That of net/http hands each
// exchange to two others and back.
type direct struct {
	dialer *net.Dialer
	mu     sync.Mutex
	idle   []*directConn
}

type directConn struct {
	net.Conn
	*bufio.ReadWriter
}

func (d *direct) RoundTrip(req *http.Request) (*http.Response, error) {
	for {
		var c *directConn
		d.mu.Lock()
		if n := len(d.idle); n > 0 {
			c, d.idle = d.idle[n-1], d.idle[:n-1]
		}
		d.mu.Unlock()
		reused := c != nil
		if !reused {
			conn, err := d.dialer.DialContext(req.Context(), "tcp", req.URL.Host)
			if err != nil {
				return nil, err
			}
			c = &directConn{conn, bufio.NewReadWriter(bufio.NewReader(conn), bufio.NewWriter(conn))}
		}
		resp, err := d.exchange(c, req)
		if err == nil || !reused || req.Context().Err() != nil {
			return resp, err
		}
		if req.Body, err = req.GetBody(); err != nil {
			return nil, err
		}
	}
}

func (d *direct) exchange(c *directConn, req *http.Request) (*http.Response, error) {
	stop := context.AfterFunc(req.Context(), func() { _ = c.Close() })
	if err := errors.Join(req.Write(c.Writer), c.Flush()); err != nil {
		stop()
		return nil, errors.Join(err, c.Close())
	}
	resp, err := http.ReadResponse(c.Reader, req)
	if err != nil {
		stop()
		return nil, errors.Join(err, c.Close())
	}
	resp.Body = &directBody{Reader: resp.Body, end: func(whole bool) {
		if !stop() || !whole || resp.Close {
			_ = c.Close()
			return
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		d.idle = append(d.idle, c)
	}}
	return resp, nil
}

type directBody struct {
	io.Reader
	once sync.Once
	end  func(whole bool)
}

func (b *directBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	if errors.Is(err, io.EOF) {
		b.once.Do(func() { b.end(true) })
	}
	return n, err
}

func (b *directBody) Close() error {
	b.once.Do(func() { b.end(false) })
	return nil
}
