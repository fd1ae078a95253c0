package certs

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

const (
	// warnAhead is how long before its end a certificate is reported. One with a short life is reported in its last quarter,
	// so a regular run of terrace certs, which renews in the last third, comes first.
	warnAhead = 30 * 24 * time.Hour
	// rememberFor is how long a peer's certificate is reported after the last call to or from it.
	rememberFor = time.Minute
	// MaxEndings is how many are reported. A fleet's certificates are made together, and so end together.
	MaxEndings = 10
	// maxSightings bounds those that are remembered, since a whole fleet may call one node.
	maxSightings = 1024
)

// Ending is a certificate that is near its end, or past it.
type Ending struct {
	Holder wire.Identity
	// At is in Unix seconds.
	At int64
}

// Endings returns those of this holder, of the nodes that it has lately called, and of the agents that have lately called it.
// Every node is called by an aggregator, an engine or the leader, or calls a raw node. So their reports cover the cluster.
// A nil credential has none.
func (c *Credential) Endings() []Ending {
	if c == nil {
		return nil
	}
	c.peers.note(c.current().chain)
	c.peers.mu.Lock()
	defer c.peers.mu.Unlock()
	maps.DeleteFunc(c.peers.byHolder, func(_ wire.Identity, s sighting) bool { return time.Since(s.at) > rememberFor })
	var all []Ending
	for holder, s := range c.peers.byHolder {
		all = append(all, Ending{holder, s.end.Unix()})
	}
	return Soonest(all)
}

// noteCaller notes only agents. Other nodes report themselves, and the admin's command warns of its own certificate.
func (c *Credential) noteCaller(chain []*x509.Certificate) {
	if holderOf(chain[0]).Role == wire.Agent {
		c.peers.note(chain)
		c.unconfined.note(chain[0])
		c.grants.add(usedGrantOf(chain))
		c.shutOut.noteAccepted(holderOf(chain[0]).ID)
	}
}

// Soonest sorts endings, and returns the first MaxEndings that differ.
func Soonest(all []Ending) []Ending {
	slices.SortFunc(all, func(a, b Ending) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Holder.Role, b.Holder.Role), cmp.Compare(a.Holder.ID, b.Holder.ID))
	})
	all = slices.Compact(all)
	return all[:min(len(all), MaxEndings)]
}

// endings holds only the certificates that were near their end when last seen, so it is mostly empty.
type endings struct {
	mu       sync.Mutex
	byHolder map[wire.Identity]sighting
}

type sighting struct{ at, end time.Time }

func (e *endings) note(chain []*x509.Certificate) {
	holder, end := holderOf(chain[0]), endOf(chain)
	e.mu.Lock()
	defer e.mu.Unlock()
	if !isEnding(chain) {
		delete(e.byHolder, holder)
		return
	}
	if e.byHolder == nil {
		e.byHolder = map[wire.Identity]sighting{}
	}
	if _, known := e.byHolder[holder]; known || len(e.byHolder) < maxSightings {
		e.byHolder[holder] = sighting{time.Now(), end}
	}
}

func isEnding(chain []*x509.Certificate) bool {
	end := endOf(chain)
	return time.Until(end) <= min(warnAhead, end.Sub(chain[0].NotBefore)/4)
}

// IsEnding reports whether this holder's certificate should have been renewed by now.
func (c *Credential) IsEnding() bool { return isEnding(c.current().chain) }

// endOf returns when a certificate or its authority ends, whichever is first.
func endOf(chain []*x509.Certificate) time.Time {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

// checkEnd fails once a certificate has ended. TLS looks only at the handshake, and a connection can last for ever.
func checkEnd(chain []*x509.Certificate) error {
	if end := endOf(chain); time.Now().After(end) {
		return fmt.Errorf("the certificate of %s ended at %s; renew it with terrace certs", holderOf(chain[0]), end.UTC().Format(time.RFC3339))
	}
	return nil
}
