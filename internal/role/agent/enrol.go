package agent

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	enrolTimeout = 4 * time.Second
	// contestedPause is the time between two claims of a source that a former owner may still be writing.
	contestedPause = 3 * time.Second
	// maxClaims bounds the sources in one call to the controller.
	maxClaims = 1000
	// staleRelease is how long after a release a source is sure to be still in its roster. Later it may have
	// been enrolled anew, and its epochs would then say nothing about the samples held.
	staleRelease = 24 * time.Hour
	// maxAhead is how far a sample may be ahead of the clock.
	maxAhead = int64(remotewrite.DefaultFuture / time.Millisecond)
)

var errRenamed = errors.New("the controller knows this agent by another name or other source labels than its disk does; it will enrol afresh when restarted")

// claim returns once each source has a confirmed claim. Only calls that lack one wait for the controller,
// and those that wait together share a call.
func (a *Agent) claim(ctx context.Context, sources []plan.Source, newest int64) error {
	c := a.claims
	lacking := c.touch(sources, newest)
	if len(lacking) == 0 {
		return nil
	}
	ctx, cancel := a.attempt(ctx, enrolTimeout) // a probe that is given up on is made again
	defer cancel()
	for ; len(lacking) > 0; lacking = c.touch(sources, newest) {
		c.mu.Lock()
		if i := slices.IndexFunc(lacking, func(s plan.Source) bool { return time.Since(c.Claims[s].contested) < contestedPause }); i >= 0 {
			c.mu.Unlock()
			return fmt.Errorf("the agent that had source %s may still be writing it; retry, for a minute at most", lacking[i])
		}
		if c.wanted == nil {
			c.wanted = map[plan.Source]struct{}{}
		}
		for _, source := range lacking {
			c.wanted[source] = struct{}{}
		}
		c.mu.Unlock()
		if err := a.claimWanted(ctx); err != nil {
			return fmt.Errorf("source %s must be claimed at the controller before it is written; retry, and check the controller: %w", lacking[0], err)
		}
	}
	return nil
}

func (a *Agent) claimWanted(ctx context.Context) error {
	c := a.claims
	if err := c.enrolling.Enter(ctx); err != nil {
		return err
	}
	defer c.enrolling.Leave()
	c.mu.Lock()
	sources := slices.DeleteFunc(slices.Sorted(maps.Keys(c.wanted)), func(s plan.Source) bool { return c.Claims[s].Status == confirmed })
	c.wanted = nil
	c.mu.Unlock()
	for some := range slices.Chunk(sources, maxClaims) {
		if err := a.sendReleases(ctx); err != nil {
			return err
		}
		if err := a.sendClaims(ctx, some); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// sendClaims claims sources. The caller holds the enrolling gate.
func (a *Agent) sendClaims(ctx context.Context, sources []plan.Source) error {
	c := a.claims
	c.mu.Lock()
	doubts, shares, began := c.doubts, c.shares, time.Now()
	// After the loss of a disk, sources are seldom new, and writes should not wait for a probe that may not count.
	likelyNew := slices.DeleteFunc(slices.Clone(sources), func(s plan.Source) bool { return c.Claims[s].Probed || c.Forgot != 0 })
	c.mu.Unlock()
	probes, err := a.probe(ctx, likelyNew)
	if err != nil {
		return err
	}
	found := slices.ContainsFunc(likelyNew, func(s plan.Source) bool { return probes[s].found })
	reply, err := a.enrol(ctx, controlapi.EnrolRequest{Claim: sources, Found: found})
	if err != nil {
		return err
	}
	if len(reply.Claimed) != len(sources) {
		return fmt.Errorf("the controller answered for %d of %d sources", len(reply.Claimed), len(sources))
	}

	var fresh []gap
	c.mu.Lock()
	a.mu.Lock()
	for _, e := range reply.Claimed {
		cl, known := c.Claims[e.Source]
		if !known && slices.ContainsFunc(e.Claims, func(c plan.Claim) bool { return c.Member == a.member && int64(c.Added) >= a.holdings.Lacked+markerLife }) {
			a.holdings.pay(e.Source, a.holdings.whole(), 0) // No lost disk has written it.
		}
		longGone := cl.Released != 0 && a.wall.now()-cl.Released > staleRelease.Milliseconds()
		switch held, ok := a.holdings.Sources[e.Source]; {
		case e.Owner != a.member:
			if now := a.wall.now(); ok && a.opts.Foreign { // It has gone by that copy to tell which samples were in order.
				a.arrivals.addCopied(now, pane.Set(liveAt(pane.Span{From: now - rawclient.LateSyncDelay.Milliseconds(), To: now})))
			}
			delete(a.holdings.Sources, e.Source) // others write it too, so no copy stays complete
		case !ok || held.Epoch != e.Epoch || longGone:
			a.holdings.reset(e.Source, e.Epoch)
		default:
			a.holdings.use(e.Source, e.Epoch)
		}
		// Panes made before a source joined its roster lack whatever the raw store had of it already.
		// A claim older than a forgotten marker dates from an earlier disk, which dealt with that.
		if (!cl.Probed || longGone) && e.Epoch <= 1 && isFirst(e.Claims, a.member, c.Forgot) {
			round := a.holdings.Sources[e.Source].round
			if slices.ContainsFunc(e.Claims, func(c plan.Claim) bool { return a.holdings.Lacked > 0 && int64(c.Added) < a.holdings.Lacked+markerLife }) {
				round = math.MaxUint64 // A lost disk may have written it, so a blank may be a hole. Only a refill waits that out.
			}
			fresh = append(fresh, gap{source: e.Source, round: round})
		}
	}
	a.mu.Unlock()
	c.mu.Unlock()
	defer a.chores.Send()

	if err := a.welcome(ctx, fresh); err != nil {
		return err
	}
	c.mu.Lock()
	for _, source := range sources {
		delete(c.probes, source)
	}
	if c.doubts == doubts {
		for i, e := range reply.Claimed {
			if slices.Contains(reply.Contested, e.Source) {
				c.update(sources[i:i+1], func(cl *claim) { cl.Status, cl.Epoch, cl.contested = unconfirmed, 0, time.Now() })
				continue
			}
			if e.Owner != a.member || c.shares != shares {
				e.Epoch = 0
			}
			c.update(sources[i:i+1], func(cl *claim) {
				*cl = claim{Status: confirmed, Epoch: e.Epoch, Probed: true, Found: cl.Found, asked: true, checked: began, written: time.Now()}
			})
		}
	}
	c.mu.Unlock()
	return c.save()
}

// isFirst reports whether a member made its claim at a position or after, and no other claim is older. Two can share a commit.
func isFirst(claims []plan.Claim, member string, since plan.Position) bool {
	i := slices.IndexFunc(claims, func(c plan.Claim) bool { return c.Member == member })
	return i >= 0 && claims[i].Since >= since && !slices.ContainsFunc(claims, func(c plan.Claim) bool { return c.Added < claims[i].Added })
}

// sendReleases completes the releases that have been decided on. The caller holds the enrolling gate.
func (a *Agent) sendReleases(ctx context.Context) error {
	c := a.claims
	c.mu.Lock()
	sources := c.where(func(_ plan.Source, cl claim) bool { return cl.Status == releasing })
	c.mu.Unlock()
	for some := range slices.Chunk(sources, maxClaims) {
		if err := c.save(); err != nil {
			return err
		}
		reply, err := a.enrol(ctx, controlapi.EnrolRequest{Release: some})
		if err != nil {
			return err
		}
		c.mu.Lock()
		c.update(some, func(cl *claim) { cl.Status, cl.Released = released, a.wall.now() })
		c.takeUp(reply.Held) // the controller ignores a release that a claim at the same position may have overtaken
		c.mu.Unlock()
	}
	return nil
}

// enrol calls the controller, and brings the claims into line with those it lists.
// The caller holds the enrolling gate.
func (a *Agent) enrol(ctx context.Context, request controlapi.EnrolRequest) (controlapi.EnrolReply, error) {
	a.mu.Lock()
	request.Member, request.Position = a.member, a.sequence.published
	a.mu.Unlock()
	c := a.claims
	c.mu.Lock()
	if c.Began == 0 && len(request.Claim) > 0 {
		c.Began, c.dirty = a.wall.now(), true
	}
	request.Began = c.Began
	c.mu.Unlock()
	reply, err := a.call(ctx, request)
	if err != nil {
		return reply, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if reply.Member != a.member || !slices.Equal(reply.SourceLabels, a.sourceLabels) {
		c.doubt()
		a.abort(errRenamed)
		return reply, errRenamed
	}
	a.kept.Store(reply.Kept)
	held := slices.Sorted(slices.Values(reply.Held))
	c.update(c.where(func(source plan.Source, cl claim) bool {
		_, listed := slices.BinarySearch(held, source)
		return cl.Status == confirmed && !listed
	}), func(cl *claim) { cl.Status = unconfirmed })
	known := len(c.Claims)
	c.takeUp(held)
	if c.recall(reply.Released); len(c.Claims) > known {
		a.chores.Send() // A lost disk has written those.
	}
	return reply, nil
}

func (a *Agent) call(ctx context.Context, request controlapi.EnrolRequest) (controlapi.EnrolReply, error) {
	ctx, cancel := context.WithTimeout(ctx, enrolTimeout)
	defer cancel()
	request.Agent, request.Region, request.URL, request.Budget = a.opts.ID, a.opts.Region, a.opts.URL, a.opts.Budget
	request.Machine, request.ClaimsFirst = new(a.machine()), true
	return a.opts.Enrol(ctx, request)
}
