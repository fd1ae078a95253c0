package pull

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// A link with a wrong MTU carries pings and rounds, and drops the packets of panes. From here that looks like an aggregator
// whose agents are slow. So a call that waits has its aggregators echo some bytes, which takes them no work.

const (
	// echoBytes is more than a jumbo frame.
	echoBytes = 16 << 10
	// echoTimeout is what a dead aggregator costs.
	echoTimeout = MinHedgeDelay
	// echoAfter is how long a call waits first.
	echoAfter = time.Second
	// echoEvery is the least time between two echoes of one aggregator.
	echoEvery = 10 * time.Second
)

// linkState is what echoes have shown of one aggregator. Router.mu guards it.
type linkState struct {
	echoed time.Time
	choked bool
}

// checkLinks has those of some aggregators echo that have not done so lately. It does not wait for them.
func (r *Router) checkLinks(ctx context.Context, ids []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range ids {
		n, known := r.catalog().Node(id)
		if known && time.Since(r.links[id].echoed) >= echoEvery {
			r.links[id] = linkState{echoed: time.Now(), choked: r.links[id].choked}
			go r.echo(context.WithoutCancel(ctx), wire.Peer{ID: n.ID, URL: n.URL})
		}
	}
}

// echo finds out whether a link is choked. If it has just become so, all calls for panes begin again, since any may wait on it.
func (r *Router) echo(ctx context.Context, peer wire.Peer) {
	ctx, cancel := context.WithTimeout(schedule.With(ctx, schedule.Urgent), echoTimeout)
	defer cancel()
	request := ShardPanesRequest{Echo: make([]byte, echoBytes)}
	_, _ = rand.Read(request.Echo) // It never fails.
	_, err := ShardPanes.Call(ctx, r.transport, peer, request)
	choked := err != nil && ctx.Err() != nil

	r.mu.Lock()
	defer r.mu.Unlock()
	was := r.links[peer.ID]
	// When more seem choked, it is likely this node's own link that is full.
	if was.choked == choked || choked && r.countChoked() >= maxSuspected {
		return
	}
	r.links[peer.ID] = linkState{echoed: was.echoed, choked: choked}
	if choked {
		for _, route := range r.routes {
			route.restartPulls()
		}
	}
}

func (r *Router) isChoked(id string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.links[id].choked
}

// countChoked needs mu.
func (r *Router) countChoked() (count int) {
	for _, link := range r.links {
		if link.choked {
			count++
		}
	}
	return count
}

// splitChoked returns the aggregators of ids whose links are clear, and the others, which it has checked again.
func (r *Router) splitChoked(ctx context.Context, ids []string) (sound, choked []string) {
	for _, id := range ids {
		if r.isChoked(id) {
			choked = append(choked, id)
		} else {
			sound = append(sound, id)
		}
	}
	r.checkLinks(ctx, choked)
	return sound, choked
}
