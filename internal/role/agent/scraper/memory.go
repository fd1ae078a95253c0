package scraper

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/alecthomas/units"
	"github.com/prometheus/prometheus/config"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// A scrape that the agent has no memory for fails, as one past a sample_limit does: up is 0, and the other targets go on.

const (
	// pageCopies allows for a buffer that doubles as a page arrives, and for the names that its loop remembers.
	pageCopies = 4
	// parseTime is how long a page stays charged after its last byte. By then its samples have been.
	parseTime = time.Second
	// sampleBytes is what a sample takes until its scrape is encoded, and seriesBytes what its loop and the order
	// keep of a series. Both come with some copies of the labels.
	sampleBytes, seriesBytes, labelCopies = 320, 400, 3
)

var errTooManySeries = errors.New("the agent's series take half of its memory ceiling; drop some with metric_relabel_configs, or raise --max-memory")

// limitPages keeps one page from taking all the room. Pages are asked for plain, since most targets are on the agent's own host.
func limitPages(job *config.ScrapeConfig, account *memory.Account) {
	most := units.Base2Bytes(account.Usage().Ceiling / 2 / pageCopies)
	if job.EnableCompression = false; job.BodySizeLimit <= 0 || most > 0 && job.BodySizeLimit > most {
		job.BodySizeLimit = most
	}
}

// chargedDialer connects scrape loops to a relay, whatever their targets' addresses.
func chargedDialer(r *relay, account *memory.Account) func(context.Context, string, string) (net.Conn, error) {
	return func(context.Context, string, string) (net.Conn, error) {
		conn, far := net.Pipe()
		ctx, cancel := context.WithCancel(context.Background())
		go r.serve(ctx, far)
		c := &chargedConn{Conn: conn, cancel: cancel, page: memory.Share{Hold: openHold(account)}}
		c.parsed = time.AfterFunc(parseTime, c.release)
		return c, nil
	}
}

// openHold needs no way to stop a scrape: the account stops only queries, and requests that wait for a client.
func openHold(account *memory.Account) *memory.Hold {
	return account.Open(memory.Upkeep, func(error) {})
}

// chargedConn charges for the page that is arriving from a target.
type chargedConn struct {
	net.Conn
	parsed *time.Timer
	// cancel ends the relay's request. A loop closes its connection when a scrape times out.
	cancel context.CancelFunc

	mu   sync.Mutex
	page memory.Share
}

func (c *chargedConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	c.mu.Lock()
	defer c.mu.Unlock()
	if refusal := c.page.Grow(pageCopies * int64(n)); refusal != nil {
		return 0, refusal
	}
	c.parsed.Reset(parseTime)
	return n, err
}

// Write begins the next scrape, which takes the place of the last.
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
	c.cancel()
	c.page.Hold.Close()
	return c.Conn.Close()
}
