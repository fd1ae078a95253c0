package scraper

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

const (
	// pageCopies allows for a buffer that doubles as a page arrives.
	pageCopies = 3
	// pageRest is how long a connection must be silent to give back its page's charge. What is parsed has its own.
	pageRest = time.Second
	// scrapedBytes is what a series takes until its scrape is in the spool, besides its labels and buckets.
	scrapedBytes = 200
	// newSeriesBytes is what a new series leaves in its loop's cache and in the order, besides two copies of its labels.
	// After its first scrape that counts as the node's data.
	newSeriesBytes = 300
)

// failureLog says why the agent itself has failed a scrape. A loop logs that only for debugging, like a target that is down.
type failureLog struct {
	log       *slog.Logger
	sometimes rate.Sometimes
}

func newFailureLog(log *slog.Logger) *failureLog {
	return &failureLog{log: log, sometimes: rate.Sometimes{Interval: time.Minute}}
}

func (f *failureLog) report(target string, cause error) {
	f.sometimes.Do(func() { f.log.Warn("a scrape has failed, so its up is 0", "target", target, "err", cause) })
}

// maxPageBytes is 0 if there is no limit.
func maxPageBytes(account *memory.Account) int64 { return account.Usage().Ceiling / 8 }

var errLargePage = errors.New("a page may take an eighth of --max-memory")

// dialCharged returns a dial function whose connections charge each page before its buffer gets it.
// Prometheus's scrape loops read a page whole, and let no one else see a response.
func dialCharged(account *memory.Account, sending *sending, failures *failureLog, dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		c := &chargedConn{Conn: conn, sending: sending, maxBytes: maxPageBytes(account), failed: func(cause error) { failures.report(address, cause) }}
		c.page.Hold = account.Open(memory.Upkeep, func(error) {})
		c.rest = time.AfterFunc(pageRest, c.release)
		return c, nil
	}
}

type chargedConn struct {
	net.Conn
	sending  *sending
	rest     *time.Timer
	maxBytes int64
	failed   func(cause error)

	mu   sync.Mutex
	page memory.Charge
	// bytes is how much of the page has arrived.
	bytes int64
}

func (c *chargedConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	c.rest.Stop()
	defer c.rest.Reset(pageRest)
	c.mu.Lock()
	defer c.mu.Unlock()
	refusal := c.sending.chargeAround(func() error { return c.page.Grow(pageCopies * int64(n)) })
	if refusal != nil {
		c.failed(refusal)
		return 0, refusal
	}
	c.bytes += int64(n)
	if c.maxBytes > 0 && c.bytes >= c.maxBytes {
		c.failed(errLargePage)
		return 0, errLargePage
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
	c.bytes = 0
}

func (c *chargedConn) Close() error {
	c.page.Hold.Close()
	return c.Conn.Close()
}
