package node

import (
	"context"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/certs"
	"github.com/pellucid-freight/terrace/internal/wire"
)

func trial(name string) bool { return strings.Contains(os.Getenv("TERRACE_TRIAL"), name) }

type split struct{ bulk, rest wire.Transport }

func (s split) RoundTrip(ctx context.Context, to wire.Peer, method string, request []byte) ([]byte, error) {
	if strings.HasPrefix(method, "engine/") {
		return s.bulk.RoundTrip(ctx, to, method, request)
	}
	return s.rest.RoundTrip(ctx, to, method, request)
}

func bulk(credential *certs.Credential) wire.Transport {
	t := &http.Transport{DialContext: (&net.Dialer{Timeout: 3 * time.Second}).DialContext, MaxIdleConnsPerHost: 32, DisableCompression: true}
	return wire.HTTPTransport{Client: &http.Client{Transport: credential.Secure(t)}}
}

type corkListener struct{ net.Listener }

func (l corkListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &corked{Conn: c}, nil
}

// corked joins full TLS records into larger writes.
type corked struct {
	net.Conn
	mu    sync.Mutex
	held  []byte
	timer *time.Timer
}

func (c *corked) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held = append(c.held, p...); len(p) >= 16384 && len(c.held) < 240<<10 {
		if c.timer == nil {
			c.timer = time.AfterFunc(time.Millisecond, func() { _, _ = c.Write(nil) })
		}
		return len(p), nil
	}
	if c.timer != nil {
		c.timer.Stop()
		c.timer = nil
	}
	_, err := c.Conn.Write(c.held)
	c.held = c.held[:0]
	return len(p), err
}
