package ruler

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math/bits"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/notifier"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// Relabelling may keep all of an engine's alerts from an Alertmanager, so alerts cannot show which it reaches.
// Each configured set of Alertmanagers has a second notifier, with no relabelling, for errands and regular empty posts.
// A link may lose only large packets, so each empty post goes with a padded one. All engines pad alike, so what they find can be compared.

const (
	// muteAfter is how long every Alertmanager of a set must have failed before the set counts as lost.
	muteAfter  = 10 * time.Second
	probeEvery = muteAfter / 4
	// slowDelivery is how long a request may take before alerts are taken to queue behind it.
	slowDelivery = time.Second
	// padding is more than a packet of Ethernet, and less than firewalls usually allow.
	padding = 4 << 10
)

// Delivery is how an engine's alerts fare.
type Delivery struct {
	// Mute is set if no Alertmanager takes them, and Slow if they may be queuing for one.
	Mute, Slow bool
	// Failing is set if each Alertmanager of some set has failed its last request, or is slow to answer for alerts.
	Failing bool
	// Reached has the ways that are not lost, and Proven those of them that work now and have not lately been lost.
	Reached, Proven Ways
	// Vouched is set if each Alertmanager that takes them has shown a fresh voucher of an absent engine.
	Vouched bool
	// Clock is the earliest time that the Alertmanagers which answer can have now. It is zero if none has told its own.
	Clock time.Time
}

// Ways has two bits for each set of Alertmanagers, by its place in the configuration: one for any request, and one for padded posts.
// The sets from the 32nd on share theirs.
type Ways uint64

func waysTo(place int) (plain, padded Ways) {
	plain = 1 << (2 * min(place, 31))
	return plain, plain << 1
}

// worth counts padded posts only among equals in plain requests. Most pages are small, and pass where those do.
func (w Ways) worth() int {
	const plainWays = 0x5555_5555_5555_5555
	return 64*bits.OnesCount64(uint64(w&plainWays)) + bits.OnesCount64(uint64(w&^plainWays))
}

func (d *Delivery) add(way Ways, t tries) {
	if !t.isLost() {
		d.Reached |= way
	}
	if !t.isFailing() && !t.returned.IsZero() && time.Since(t.returned) >= muteAfter { // By then every engine has seen it return.
		d.Proven |= way
	}
}

// tries is how one kind of request to an Alertmanager has fared.
type tries struct {
	// failingSince is zero unless the last one failed. returned is when one first passed, or first did after the way was lost.
	failingSince, returned time.Time
}

func (t *tries) isFailing() bool { return !t.failingSince.IsZero() }

func (t *tries) isLost() bool { return t.isFailing() && time.Since(t.failingSince) >= muteAfter }

func (t *tries) note(began time.Time, hasPassed bool) {
	if !hasPassed {
		t.failingSince = cmp.Or(t.failingSince, began)
		return
	}
	if t.returned.IsZero() || t.isLost() {
		t.returned = began
	}
	t.failingSince = time.Time{}
}

// courier is Prometheus's notifier, and what its requests have shown.
type courier struct {
	*notifier.Manager
	// sets has the notifier of errands of each.
	sets   []*notifier.Manager
	config *config.Config
	isolation
	mu sync.Mutex
	// known is by each Alertmanager's URL.
	known map[string]*alertmanager
}

// alertmanager is what an engine knows of one. The courier's lock guards all but the ledger.
type alertmanager struct {
	ledger
	// took is how long it took for the last alerts.
	took time.Duration
	// posting is when the request for alerts began that it has yet to answer, or zero.
	posting time.Time
	// date is the time that its last reply stated, or zero. That reply came at datedAt.
	date, datedAt time.Time
	// plain is of all requests but the padded posts.
	plain, padded tries
}

func (c *courier) postAlerts(ctx context.Context, client *http.Client, request *http.Request) (*http.Response, error) {
	began, to := time.Now(), c.at(request.URL.String())
	c.mu.Lock()
	to.posting = began
	c.mu.Unlock()
	response, err := to.post(ctx, client, request, &c.isolation)
	c.mu.Lock()
	defer c.mu.Unlock()
	to.took, to.posting = time.Since(began), time.Time{}
	to.note(began, response, err)
	return response, err
}

func (c *courier) postErrands(ctx context.Context, client *http.Client, request *http.Request) (*http.Response, error) {
	began, to := time.Now(), c.at(request.URL.String())
	var padded sync.WaitGroup
	defer padded.Wait()
	padded.Go(func() { c.postPadded(ctx, client, request, to) })
	response, err := to.vouchers.post(ctx, client, request)
	c.mu.Lock()
	defer c.mu.Unlock()
	to.note(began, response, err)
	return response, err
}

func (c *courier) postPadded(ctx context.Context, client *http.Client, like *http.Request, to *alertmanager) {
	began := time.Now()
	response, err := callLike(ctx, client, like, http.MethodPost, "alerts", fmt.Appendf(nil, "[%*s]", padding, ""))
	if err == nil {
		_, _ = io.Copy(io.Discard, response.Body) // The connection can then be used again.
		_ = response.Body.Close()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	to.padded.note(began, wasAccepted(response, err))
}

func wasAccepted(response *http.Response, err error) bool {
	return err == nil && response.StatusCode/100 == 2
}

func (a *alertmanager) note(began time.Time, response *http.Response, err error) {
	a.plain.note(began, wasAccepted(response, err))
	a.date, a.datedAt = time.Time{}, time.Now()
	if a.plain.isFailing() {
		a.vouchers.noteFailure()
	} else {
		a.date, _ = http.ParseTime(response.Header.Get("Date"))
	}
}

func (c *courier) at(address string) *alertmanager {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.known[address] == nil {
		c.known[address] = &alertmanager{ledger: ledger{receipts: map[uint64]receipt{}}}
	}
	return c.known[address]
}

// Delivery also forgets the Alertmanagers that are no longer found.
func (c *courier) Delivery() (d Delivery) {
	isFound, lacksVoucher := map[string]bool{}, false
	for place, set := range c.sets {
		isFailing := true
		plain, padded := waysTo(place)
		for _, address := range set.Alertmanagers() {
			isFound[address.String()] = true
			a := c.at(address.String())
			c.mu.Lock()
			isVouched := a.vouchers.areFresh()
			d.add(plain, a.plain)
			d.add(padded, a.padded)
			isFailing = isFailing && (a.plain.isFailing() || !a.posting.IsZero() && time.Since(a.posting) >= slowDelivery)
			if !a.date.IsZero() {
				clock := a.date.Add(time.Since(a.datedAt))
				d.Clock = earlier(cmp.Or(d.Clock, clock), clock)
			}
			d.Slow, d.Vouched = d.Slow || a.took >= slowDelivery, d.Vouched || isVouched
			lacksVoucher = lacksVoucher || !isVouched && !a.plain.isFailing()
			c.mu.Unlock()
		}
		d.Failing = d.Failing || isFailing
	}
	d.Mute, d.Vouched = d.Reached == 0, d.Vouched && !lacksVoucher
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.known, func(address string, _ *alertmanager) bool { return !isFound[address] })
	return d
}

func (c *courier) SendErrand(errand Errand) {
	for _, set := range c.sets {
		set.Send(errand.notice())
	}
}

// keepProbing sends an empty errand from time to time, until ctx ends.
func (c *courier) keepProbing(ctx context.Context) {
	for await.Sleep(ctx, probeEvery) {
		c.SendErrand(Errand{})
	}
}
