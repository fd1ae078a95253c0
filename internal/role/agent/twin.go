package agent

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// An agent calls its own URL again after heardFor if that reached it, and otherwise after unheardFor.
	heardFor, unheardFor = time.Minute, time.Second
	twinTimeout          = time.Second
	// twinWait is how long a write waits for the first finding.
	twinWait = 3 * twinTimeout
	// heardFile has the URL at which the agent that wrote this disk reached itself.
	heardFile = "heard"
)

// twinCheck keeps an agent from writing while its URL leads to another with the same id.
//
// A copy of a disk in a second container has its original's name, URL and hardware, so nothing makes it a new member.
// Aggregators would ask the original for both their writes. If the URL leads nowhere they read the markers, which both write.
//
// Silence may be a twin that is paused, or a network in which no machine reaches its own outside address.
// It is taken for the second only if the disk does not say that this URL has led home before.
//
// One URL can also lead each twin to itself, as a host name does that both machines have. So an agent whose folder is a copy,
// or is new under a name that has claims, also asks the controller where its URL leads. So does one that may be on a snapshot of a disk,
// and one that has found another's markers under its name.
type twinCheck struct {
	// self gets a new nonce whenever a twin may have been copied from this very process.
	self atomic.Pointer[controlapi.Process]
	url  string
	disk Disk
	// checked is closed once there is a finding.
	checked chan struct{}
	found   atomic.Bool
	// whois calls controlapi.Whois. unasked is set until the controller has answered that, and foundAfar if it met a twin.
	whois              func(context.Context, controlapi.WhoisRequest) (controlapi.Process, error)
	unasked, foundAfar atomic.Bool
	// suspected has the controller asked again.
	suspected await.Signal
}

func newTwinCheck(id, url string, disk Disk, controller *controlapi.Client) *twinCheck {
	c := &twinCheck{
		url: url, disk: disk, checked: make(chan struct{}), suspected: await.NewSignal(),
		whois: func(ctx context.Context, request controlapi.WhoisRequest) (controlapi.Process, error) {
			return controlapi.Ask(ctx, controller, controlapi.Whois, request)
		},
	}
	c.self.Store(&controlapi.Process{Agent: id, Nonce: rand.Text()})
	return c
}

// suspect holds writes until the controller has said which process is at the URL. A nil check does nothing.
func (c *twinCheck) suspect() {
	if c != nil {
		c.self.Store(&controlapi.Process{Agent: c.self.Load().Agent, Nonce: rand.Text()})
		c.suspected.Send()
	}
}

// isOusted reports whether the URL is known to lead to a twin.
func (c *twinCheck) isOusted() bool { return c != nil && (c.found.Load() || c.foundAfar.Load()) }

// identify returns who answers a call, and this process as it was all through that call.
func (c *twinCheck) identify(call func(id string) (controlapi.Process, error)) (other, self controlapi.Process, err error) {
	for {
		self = *c.self.Load()
		if other, err = call(self.Agent); self == *c.self.Load() {
			return other, self, err
		}
	}
}

func (c *twinCheck) serve(s wire.Server) {
	controlapi.AgentProcess.Handle(s, func(context.Context, wire.Empty) (controlapi.Process, error) { return *c.self.Load(), nil })
}

func (c *twinCheck) run(ctx context.Context, t wire.Transport) {
	saved, _ := c.disk.Read(heardFile) // a new disk has none
	heardBefore, check := len(saved) > 0 && string(saved) == c.url, sync.OnceFunc(func() { close(c.checked) })
	for {
		other, self, err := c.identify(func(id string) (controlapi.Process, error) { return c.call(ctx, t, id) })
		if err == nil { // a twin that has fallen silent is still there
			c.found.Store(other.Agent == self.Agent && other != self)
		}
		if err == nil || !heardBefore || errors.Is(err, syscall.ECONNREFUSED) {
			check()
		}
		pause := unheardFor
		if other == self {
			pause, heardBefore = heardFor, heardBefore || c.disk.Replace(heardFile, []byte(c.url)) == nil
		}
		if !await.Sleep(ctx, pause) {
			return
		}
	}
}

func (c *twinCheck) call(ctx context.Context, t wire.Transport, id string) (controlapi.Process, error) {
	ctx, cancel := context.WithTimeout(ctx, twinTimeout)
	defer cancel()
	return controlapi.AgentProcess.Call(ctx, t, wire.Peer{ID: id, URL: c.url}, wire.Empty{})
}

// askAfar returns once the controller has reached this very process. It calls cleared when that has met no twin.
// Writes wait for its first answer if it is required, and otherwise only for the first try.
func (c *twinCheck) askAfar(ctx context.Context, required bool, cleared func()) {
	for pause := unheardFor / 4; ; pause = min(2*pause, heardFor) {
		other, self, err := c.identify(func(id string) (controlapi.Process, error) {
			ctx, cancel := context.WithTimeout(ctx, enrolTimeout)
			defer cancel()
			return c.whois(ctx, controlapi.WhoisRequest{Agent: id, URL: c.url})
		})
		if other.Agent == self.Agent { // a twin that has fallen silent is still there
			c.foundAfar.Store(other != self)
		}
		if err == nil && !c.foundAfar.Load() {
			cleared()
		}
		if err == nil || !required {
			c.unasked.Store(false)
		}
		if c.unasked.Load() || c.foundAfar.Load() { // writes are waiting
			pause = min(pause, 4*unheardFor)
		}
		if other == self || !await.Sleep(ctx, pause) {
			return
		}
		select {
		case <-c.suspected:
			required = true
			c.unasked.Store(true)
		default:
		}
	}
}

// watchForTwin runs askAfar if the folder calls for it, and at each later suspicion. It is called before the agent takes writes.
func (a *Agent) watchForTwin(ctx context.Context, background *sync.WaitGroup) {
	c, twins := a.claims, a.opts.twins
	if twins == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	required := c.MayHaveTwin
	twins.unasked.Store(c.MayHaveTwin || c.MayBeSnapshot)
	background.Go(func() {
		if twins.unasked.Load() {
			twins.askAfar(ctx, required, sync.OnceFunc(func() {
				c.mu.Lock()
				defer c.mu.Unlock()
				c.MayHaveTwin, c.MayBeSnapshot, c.dirty = false, false, true
			}))
		}
		for {
			select {
			case <-ctx.Done():
				return
			case <-twins.suspected:
				twins.unasked.Store(true)
				twins.askAfar(ctx, true, func() {})
			}
		}
	})
}

// heedStrangers acts on those of the member's markers in the store that another process has issued since this one started.
// That is a twin which nothing has stopped so far. Readers ask only one of the two, so each takes in what the other wrote.
func (r *resender) heedStrangers(ctx context.Context, held []rawclient.Marker) error {
	r.mu.Lock()
	strangers := slices.DeleteFunc(slices.Clone(held), func(m rawclient.Marker) bool { return m.Position <= r.stranger || r.sequence.mayOwn(m.Position) })
	r.mu.Unlock()
	if len(strangers) == 0 {
		return nil
	}
	last := strangers[len(strangers)-1].Position
	if r.fallBehind(strangers, last, nil); !r.opts.twins.isOusted() { // Its markers would have the two answer each other for ever.
		r.opts.twins.suspect()
		if err := r.mark(ctx, changedBy(strangers)); err != nil {
			return err
		}
	}
	r.stranger = last
	r.checkpointSoon()
	return nil
}

// err fails while another agent may have this one's place. A nil check never does.
func (c *twinCheck) err() error {
	if c == nil {
		return nil
	}
	select {
	case <-c.checked: // without a timer for each write
	default:
		select {
		case <-c.checked:
		case <-time.After(twinWait):
			return fmt.Errorf("this agent does not reach itself at %s, as it did before, so another with the id %s may be there; retry, and check --advertise, or delete the file %q in its folder",
				c.url, c.self.Load().Agent, heardFile)
		}
	}
	for began := time.Now(); c.unasked.Load(); time.Sleep(twinTimeout / 50) {
		if time.Since(began) > twinWait {
			return errors.New("this agent may have been copied, or its data folder is new, so the controller must first say that no other agent has this one's place; retry, and check the controller")
		}
	}
	if c.isOusted() {
		return fmt.Errorf("another agent with the id %s answers at %s, so summaries would lack this one's writes; give each its own --advertise", c.self.Load().Agent, c.url)
	}
	return nil
}
