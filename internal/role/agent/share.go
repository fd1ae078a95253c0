package agent

import (
	"context"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// Share serves pull.AgentShare.
func (a *Agent) Share(_ context.Context, request pull.ShareRequest) (wire.Empty, error) {
	if err := a.answersFor(request.Member, 0); err != nil {
		return wire.Empty{}, err
	}
	c := a.claims
	c.mu.Lock()
	c.doubts++ // The reply to a claim that is under way may say that the member is alone.
	c.update(slices.DeleteFunc(request.Sources, func(s plan.Source) bool { return c.Claims[s].Epoch == 0 }), func(cl *claim) { cl.Epoch = 0 })
	c.mu.Unlock()
	return wire.Empty{}, c.save()
}

// alone reports whether the member was the only writer of some sources when it last heard.
func (c *claims) alone(sources []plan.Source) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.ContainsFunc(sources, func(s plan.Source) bool { return c.Claims[s].Epoch == 0 })
}

// regain records that the controller has said that the member owns sources, unless it has been told anything since it asked.
func (c *claims) regain(epochs []controlapi.Epoch, doubts uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range epochs {
		if cl := c.Claims[e.Source]; c.doubts == doubts && cl.Status == confirmed && cl.Epoch == 0 {
			c.update([]plan.Source{e.Source}, func(cl *claim) { cl.Epoch = e.Number })
		}
	}
}
