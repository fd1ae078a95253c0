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
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// processMethod returns what tells an agent's process from any other.
var processMethod = wire.Method[wire.Empty, process]{Name: "agent/process"}

type process struct{ Agent, Nonce string }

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
type twinCheck struct {
	self process
	url  string
	disk Disk
	// checked is closed once there is a finding.
	checked chan struct{}
	found   atomic.Bool
}

func newTwinCheck(id, url string, disk Disk) *twinCheck {
	return &twinCheck{self: process{id, rand.Text()}, url: url, disk: disk, checked: make(chan struct{})}
}

func (c *twinCheck) serve(s wire.Server) {
	processMethod.Handle(s, func(context.Context, wire.Empty) (process, error) { return c.self, nil })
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

func (c *twinCheck) call(ctx context.Context, t wire.Transport) (process, error) {
	ctx, cancel := context.WithTimeout(ctx, twinTimeout)
	defer cancel()
	return processMethod.Call(ctx, t, wire.Peer{ID: c.self.Agent, URL: c.url}, wire.Empty{})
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
	if c.found.Load() {
		return fmt.Errorf("another agent with the id %s answers at %s, so summaries would lack this one's writes; give each its own --advertise", c.self.Agent, c.url)
	}
	return nil
}
