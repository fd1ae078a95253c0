package agent

import (
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// Share serves pull.AgentShare.
func (a *Agent) Share(ctx context.Context, request pull.ShareRequest) (wire.Empty, error) {
	if err := a.answersFor(request.Member, 0); err != nil {
		return wire.Empty{}, err
	}
	c := a.claims
	c.mu.Lock()
	c.shares++
	c.update(slices.DeleteFunc(request.Sources, func(s plan.Source) bool { return c.Claims[s].Epoch == 0 }), func(cl *claim) { cl.Epoch = 0 })
	c.mu.Unlock()
	if err := c.save(); err != nil || !request.Finish {
		return wire.Empty{}, err
	}
	if err := a.sending.gate.Enter(ctx); err != nil {
		return wire.Empty{}, err
	}
	defer a.sending.gate.Leave()
	if a.sending.inDoubt() {
		return wire.Empty{}, wire.Errorf(wire.NotReady, "a write that failed may still reach the raw store")
	}
	return wire.Empty{}, nil
}

// shareAll is Share for word that names no source.
func (c *claims) shareAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shares++
	c.update(c.where(func(_ plan.Source, cl claim) bool { return cl.Epoch != 0 }), func(cl *claim) { cl.Epoch = 0 })
}

// alone reports whether the member was the only writer of some sources when it last heard.
func (c *claims) alone(sources []plan.Source) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.ContainsFunc(sources, func(s plan.Source) bool { return c.Claims[s].Epoch == 0 })
}

// asked reports whether that was during this process's life. Nobody could tell it of a second writer while it was down.
func (c *claims) asked(sources []plan.Source) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.ContainsFunc(sources, func(s plan.Source) bool { return !c.Claims[s].asked })
}

// checkedAfter reports whether the member has tried to learn who else writes some sources after a time.
func (c *claims) checkedAfter(sources []plan.Source, t time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.ContainsFunc(sources, func(s plan.Source) bool { return !c.Claims[s].checked.After(t) })
}

// check records such a try.
func (c *claims) check(sources []plan.Source, at time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, source := range sources {
		if cl, known := c.Claims[source]; known {
			cl.checked = at
			c.Claims[source] = cl
		}
	}
}

// heard records whether the member owns all of some sources, as the controller said when it had been told of so many writers.
func (c *claims) heard(epochs []controlapi.Epoch, owns bool, shares uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range epochs {
		cl, known := c.Claims[e.Source]
		if !owns || c.shares != shares {
			e.Number = 0
		}
		if known && cl.Status == confirmed {
			c.dirty = c.dirty || cl.Epoch != e.Number
			cl.Epoch, cl.asked = e.Number, true
			c.Claims[e.Source] = cl
		}
	}
}
