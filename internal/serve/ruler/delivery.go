package ruler

import (
	"context"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/notifier"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

const (
	// muteAfter is how long every Alertmanager must have failed before an engine leaves its groups to others.
	muteAfter = 10 * time.Second
	// slowDelivery is how long a request may take before alerts are taken to queue behind it.
	slowDelivery = time.Second
)

// Delivery is how an engine's alerts fare.
type Delivery struct {
	// Mute is set if no Alertmanager takes them, and Slow if they may be queuing for one.
	Mute, Slow bool
	// Vouched is set if each Alertmanager that takes them has shown a fresh voucher of an absent engine.
	Vouched bool
}

// courier is Prometheus's notifier, and what its requests have shown.
type courier struct {
	*notifier.Manager
	isolation
	mu sync.Mutex
	// These are by each Alertmanager's URL.
	last    map[string]attempt
	ledgers map[string]*ledger
}

type attempt struct {
	client *http.Client
	header http.Header
	took   time.Duration
	// failingSince is zero if it succeeded.
	failingSince time.Time
}

func (c *courier) do(ctx context.Context, client *http.Client, request *http.Request) (*http.Response, error) {
	began, address := time.Now(), request.URL.String()
	response, err := c.ledgerOf(address).post(ctx, client, request, &c.isolation)
	outcome := attempt{client: client, header: request.Header.Clone(), took: time.Since(began)}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil || response.StatusCode/100 != 2 {
		outcome.failingSince = c.last[address].failingSince
		if outcome.failingSince.IsZero() {
			outcome.failingSince = began
		}
	}
	c.last[address] = outcome
	return response, err
}

func (c *courier) ledgerOf(address string) *ledger {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ledgers[address] == nil {
		c.ledgers[address] = &ledger{receipts: map[uint64]receipt{}}
	}
	return c.ledgers[address]
}

// attempts has an entry for each Alertmanager, and forgets those that are no longer found.
func (c *courier) attempts() map[string]attempt {
	addresses := c.Alertmanagers()
	c.mu.Lock()
	defer c.mu.Unlock()
	current := map[string]attempt{}
	for _, address := range addresses {
		current[address.String()] = c.last[address.String()]
	}
	c.last = maps.Clone(current)
	for address := range c.ledgers {
		if _, isFound := current[address]; !isFound {
			delete(c.ledgers, address)
		}
	}
	return current
}

func (c *courier) Delivery() Delivery {
	d, lacksVoucher := Delivery{Mute: true}, false
	for address, last := range c.attempts() {
		d.Mute = d.Mute && !last.failingSince.IsZero() && time.Since(last.failingSince) >= muteAfter
		d.Slow = d.Slow || last.took >= slowDelivery
		isVouched := c.ledgerOf(address).vouchers.areFresh()
		d.Vouched = d.Vouched || isVouched
		lacksVoucher = lacksVoucher || !isVouched && last.failingSince.IsZero()
	}
	d.Vouched = d.Vouched && !lacksVoucher
	return d
}

func (c *courier) SendErrand(errand Errand) { c.Send(errand.notice()) }

// keepProbing sends an empty list to each Alertmanager that has failed, until ctx ends. A mute engine has no alerts to try.
func (c *courier) keepProbing(ctx context.Context) {
	for await.Sleep(ctx, muteAfter/4) {
		var probes sync.WaitGroup
		for address, last := range c.attempts() {
			if !last.failingSince.IsZero() {
				probes.Go(func() { c.probe(ctx, address, last) })
			}
		}
		probes.Wait()
	}
}

func (c *courier) probe(ctx context.Context, address string, like attempt) {
	ctx, cancel := context.WithTimeout(ctx, muteAfter)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, strings.NewReader("[]"))
	if err != nil {
		return
	}
	request.Header = like.header.Clone()
	response, err := c.do(ctx, like.client, request)
	if err == nil {
		_ = response.Body.Close()
	}
}
