package scraper

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

const (
	// pageCopies allows for a buffer that doubles as a page arrives.
	pageCopies = 3
	// pageRest is how long a connection must be silent to give back its page's charge. What is parsed has its own.
	pageRest = time.Second
	// scrapedBytes is what a series of a scrape takes besides three copies of its labels: here, in its loop's cache, and in the order.
	scrapedBytes = 600
)

// dialCharged returns a dial function whose connections charge each page before its buffer gets it.
// Prometheus's scrape loops read a page whole, and let no one else see a response.
func dialCharged(account *memory.Account, dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		c := &chargedConn{Conn: conn, page: memory.Share{Hold: account.Open(memory.Upkeep, func(error) {})}}
		c.rest = time.AfterFunc(pageRest, c.release)
		return c, nil
	}
}

type chargedConn struct {
	net.Conn
	rest *time.Timer

	mu   sync.Mutex
	page memory.Share
}

func (c *chargedConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	c.rest.Reset(pageRest)
	c.mu.Lock()
	defer c.mu.Unlock()
	if refusal := c.page.Grow(pageCopies * int64(n)); refusal != nil {
		return 0, refusal
	}
	return n, err
}

// Write begins another scrape, since a connection of HTTP/1.1 carries one at a time.
func (c *chargedConn) Write(data []byte) (int, error) {
	c.release()
	return c.Conn.Write(data)
}

func (c *chargedConn) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.page.Release()
}

func (c *chargedConn) Close() error {
	c.page.Hold.Close()
	return c.Conn.Close()
}
