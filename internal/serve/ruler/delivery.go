package ruler

import (
	"cmp"
	"context"
	"maps"
	"math/bits"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/prometheus/notifier"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// Relabelling may keep all of an engine's alerts from an Alertmanager, so alerts cannot show which it reaches.
// Each configured set of Alertmanagers has a second notifier, with no relabelling, for errands and regular empty posts.

const (
	// muteAfter is how long every Alertmanager of a set must have failed before the set counts as lost.
	muteAfter  = 10 * time.Second
	probeEvery = muteAfter / 4
	// slowDelivery is how long a request may take before alerts are taken to queue behind it.
	slowDelivery = time.Second
	// mostPadding is more than a packet of any link.
	mostPadding = 16 << 10
)

// Delivery is how an engine's alerts fare.
type Delivery struct {
	// Mute is set if no Alertmanager takes them, and Slow if they may be queuing for one.
	Mute, Slow bool
	// Failing is set if each Alertmanager of some set has failed its last request, or is slow to answer for alerts.
	Failing bool
	// Reached has the sets of Alertmanagers that are not lost, and Proven those that have lately taken every request.
	Reached, Proven Sets
	// Vouched is set if each Alertmanager that takes them has shown a fresh voucher of an absent engine.
	Vouched bool
	// Clock is the earliest time that the Alertmanagers which answer can have now. It is zero if none has told its own.
	Clock time.Time
}

// Sets has a bit for each of some sets of Alertmanagers, by its place in the configuration. Those from the 64th on share one.
type Sets uint64

func setAt(place int) Sets { return 1 << min(place, 63) }

func (s Sets) count() int { return bits.OnesCount64(uint64(s)) }

// courier is Prometheus's notifier, and what its requests have shown.
type courier struct {
	*notifier.Manager
	// sets has the notifier of errands of each.
	sets []*notifier.Manager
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
	// padding is the size of the last request for alerts that failed, until one as large has passed. Empty posts are padded to it,
	// since a link may lose only large packets, and an engine that has left its groups has no alerts to try it with.
	padding int64
	// date is the time that its last reply stated, or zero. That reply came at datedAt.
	date, datedAt time.Time
	// since is when its requests began to fail, or else to succeed. It is zero before the first.
	since     time.Time
	isFailing bool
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
	to.note(began, request.ContentLength, response, err)
	if to.isFailing {
		to.padding = min(request.ContentLength, mostPadding)
	}
	return response, err
}

func (c *courier) postErrands(ctx context.Context, client *http.Client, request *http.Request) (*http.Response, error) {
	began, to := time.Now(), c.at(request.URL.String())
	c.mu.Lock()
	padding := to.padding
	c.mu.Unlock()
	response, err := to.vouchers.post(ctx, client, request, padding)
	c.mu.Lock()
	defer c.mu.Unlock()
	to.note(began, padding, response, err)
	return response, err
}

func (a *alertmanager) note(began time.Time, bytes int64, response *http.Response, err error) {
	hasFailed := err != nil || response.StatusCode/100 != 2
	if hasFailed {
		a.vouchers.noteFailure()
	} else if bytes >= a.padding {
		a.padding = 0
	}
	a.date, a.datedAt = time.Time{}, time.Now()
	if !hasFailed {
		a.date, _ = http.ParseTime(response.Header.Get("Date"))
	}
	if a.since.IsZero() || hasFailed != a.isFailing {
		a.since, a.isFailing = began, hasFailed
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
		for _, address := range set.Alertmanagers() {
			isFound[address.String()] = true
			a := c.at(address.String())
			c.mu.Lock()
			lasted, isVouched := time.Since(a.since), a.vouchers.areFresh()
			if !a.isFailing || lasted < muteAfter {
				d.Reached |= setAt(place)
			}
			if !a.isFailing && !a.since.IsZero() && lasted >= muteAfter { // By then every engine has seen it return.
				d.Proven |= setAt(place)
			}
			isFailing = isFailing && (a.isFailing || !a.posting.IsZero() && time.Since(a.posting) >= slowDelivery)
			if !a.date.IsZero() {
				clock := a.date.Add(time.Since(a.datedAt))
				d.Clock = earlier(cmp.Or(d.Clock, clock), clock)
			}
			d.Slow, d.Vouched = d.Slow || a.took >= slowDelivery, d.Vouched || isVouched
			lacksVoucher = lacksVoucher || !isVouched && !a.isFailing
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
