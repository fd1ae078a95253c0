package agent

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync/atomic"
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
)

// twinCheck keeps an agent from writing while its URL leads to another with the same id.
//
// A copy of a disk in a second container has its original's name, URL and hardware, so nothing makes it a new member.
// Aggregators would ask the original for both their writes. If the URL leads nowhere they read the markers, which both write.
type twinCheck struct {
	self process
	url  string
	// checked is closed after the first call.
	checked chan struct{}
	found   atomic.Bool
}

func newTwinCheck(id, url string) *twinCheck {
	return &twinCheck{self: process{id, rand.Text()}, url: url, checked: make(chan struct{})}
}

func (c *twinCheck) serve(s wire.Server) {
	processMethod.Handle(s, func(context.Context, wire.Empty) (process, error) { return c.self, nil })
}

func (c *twinCheck) run(ctx context.Context, t wire.Transport) {
	pause := c.call(ctx, t)
	close(c.checked)
	for await.Sleep(ctx, pause) {
		pause = c.call(ctx, t)
	}
}

// call returns how long its finding holds. A twin that is only slow is still there, so silence changes nothing.
func (c *twinCheck) call(ctx context.Context, t wire.Transport) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, twinTimeout)
	defer cancel()
	other, err := processMethod.Call(ctx, t, wire.Peer{ID: c.self.Agent, URL: c.url}, wire.Empty{})
	if err == nil {
		c.found.Store(other.Agent == c.self.Agent && other != c.self)
	}
	if other == c.self {
		return heardFor
	}
	return unheardFor
}

// err fails while another agent has this one's place. A nil check never does.
func (c *twinCheck) err() error {
	if c == nil {
		return nil
	}
	if <-c.checked; c.found.Load() {
		return fmt.Errorf("another agent with the id %s answers at %s, so summaries would lack this one's writes; give each its own --advertise", c.self.Agent, c.url)
	}
	return nil
}
