package rawclient

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"strings"
	"sync"
	"time"
)

const (
	// maxTries bounds the addresses that one call tries.
	maxTries = 3
	// homeInterval is how often a node that has failed over looks whether its own address is back.
	homeInterval = time.Minute
)

// pool is addresses of one store, any of which takes any call. A node keeps to one, and so to one connection.
// Each node has them in an order of its own, so a lost machine's clients spread over all the others.
type pool struct {
	urls []*url.URL

	mu      sync.Mutex
	current int
	// looked is when the first address was last tried.
	looked time.Time
}

// parsePool keeps the text out of its error, since it may hold a password.
func parsePool(flag, list string) (*pool, error) {
	p := new(pool)
	for text := range strings.SplitSeq(list, ",") {
		u, err := url.Parse(strings.TrimSpace(text))
		if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("%s must be http or https URLs, such as http://127.0.0.1:8500, with commas between them; write a comma within one as %%2C", flag)
		}
		p.urls = append(p.urls, u)
	}
	rand.Shuffle(len(p.urls), func(i, j int) { p.urls[i], p.urls[j] = p.urls[j], p.urls[i] })
	return p, nil
}

// pick returns the index of the address to use, and whether the caller should see if the first one is back.
func (p *pool) pick() (at int, look bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if look = p.current != 0 && time.Since(p.looked) >= homeInterval; look {
		p.looked = time.Now()
	}
	return p.current, look
}

// leave moves on from an address that failed. Calls that fail together move once.
func (p *pool) leave(at int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if at == 0 {
		p.looked = time.Now()
	}
	if p.current == at {
		p.current = (at + 1) % len(p.urls)
	}
}

func (p *pool) goHome() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.current = 0
}

// route is what a call adds to an address.
type route struct {
	pool        *pool
	path, query string
	// old marks a read that may need the blocks of a store such as Cortex.
	old bool
}

func (r route) at(i int) *url.URL {
	u := r.pool.urls[i].JoinPath(r.path)
	u.RawQuery = strings.Trim(u.RawQuery+"&"+r.query, "&")
	return u
}
