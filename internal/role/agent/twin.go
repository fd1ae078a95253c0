package agent

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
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
// or is new under a name that has claims, also asks the controller where its URL leads. So does one that may be on a snapshot of a disk.
type twinCheck struct {
	self controlapi.Process
	url  string
	disk Disk
	// checked is closed once there is a finding.
	checked chan struct{}
	found   atomic.Bool
	// whois calls controlapi.Whois. unasked is set until the controller has answered that, and foundAfar if it met a twin.
	whois              func(context.Context, controlapi.WhoisRequest) (controlapi.Process, error)
	unasked, foundAfar atomic.Bool
}

func newTwinCheck(id, url string, disk Disk, controller *controlapi.Client) *twinCheck {
	return &twinCheck{
		self: controlapi.Process{Agent: id, Nonce: rand.Text()}, url: url, disk: disk, checked: make(chan struct{}),
		whois: func(ctx context.Context, request controlapi.WhoisRequest) (controlapi.Process, error) {
			return controlapi.Ask(ctx, controller, controlapi.Whois, request)
		},
	}
}

func (c *twinCheck) serve(s wire.Server) {
	controlapi.AgentProcess.Handle(s, func(context.Context, wire.Empty) (controlapi.Process, error) { return c.self, nil })
}

func (c *twinCheck) run(ctx context.Context, t wire.Transport) {
	saved, _ := c.disk.Read(heardFile) // a new disk has none
	heardBefore, check := len(saved) > 0 && string(saved) == c.url, sync.OnceFunc(func() { close(c.checked) })
	for {
		other, err := c.call(ctx, t)
		if err == nil { // a twin that has fallen silent is still there
			c.found.Store(other.Agent == c.self.Agent && other != c.self)
		}
		if err == nil || !heardBefore || errors.Is(err, syscall.ECONNREFUSED) {
			check()
		}
		pause := unheardFor
		if other == c.self {
			pause, heardBefore = heardFor, heardBefore || c.disk.Replace(heardFile, []byte(c.url)) == nil
		}
		if !await.Sleep(ctx, pause) {
			return
		}
	}
}

func (c *twinCheck) call(ctx context.Context, t wire.Transport) (controlapi.Process, error) {
	ctx, cancel := context.WithTimeout(ctx, twinTimeout)
	defer cancel()
	return controlapi.AgentProcess.Call(ctx, t, wire.Peer{ID: c.self.Agent, URL: c.url}, wire.Empty{})
}

// askAfar returns once the controller has reached this very process. It calls cleared when that has met no twin.
// Writes wait for its first answer if it is required, and otherwise only for the first try.
func (c *twinCheck) askAfar(ctx context.Context, required bool, cleared func()) {
	for pause := unheardFor / 4; ; pause = min(2*pause, heardFor) {
		limited, cancel := context.WithTimeout(ctx, enrolTimeout)
		other, err := c.whois(limited, controlapi.WhoisRequest{Agent: c.self.Agent, URL: c.url})
		cancel()
		if other.Agent == c.self.Agent { // a twin that has fallen silent is still there
			c.foundAfar.Store(other != c.self)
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
		if other == c.self || !await.Sleep(ctx, pause) {
			return
		}
	}
}

// watchForTwin runs askAfar if the folder calls for it. It is called before the agent takes writes.
func (a *Agent) watchForTwin(ctx context.Context, background *sync.WaitGroup) {
	c := a.claims
	c.mu.Lock()
	defer c.mu.Unlock()
	if a.opts.twins == nil || !c.MayHaveTwin && !c.MayBeSnapshot {
		return
	}
	required := c.MayHaveTwin
	a.opts.twins.unasked.Store(true)
	background.Go(func() {
		a.opts.twins.askAfar(ctx, required, sync.OnceFunc(func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.MayHaveTwin, c.MayBeSnapshot, c.dirty = false, false, true
		}))
	})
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
				c.url, c.self.Agent, heardFile)
		}
	}
	for began := time.Now(); c.unasked.Load(); time.Sleep(twinTimeout / 50) {
		if time.Since(began) > twinWait {
			return errors.New("the data folder may be a copy or is new, so the controller must first say that no other agent has this one's place; retry, and check the controller")
		}
	}
	if c.found.Load() || c.foundAfar.Load() {
		return fmt.Errorf("another agent with the id %s answers at %s, so summaries would lack this one's writes; give each its own --advertise", c.self.Agent, c.url)
	}
	return nil
}
