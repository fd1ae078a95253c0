package agent

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// A foreign store keeps no list of the writes that pass no agent, and the controller's audit comes to a source of a large fleet
// only every few hours. So each agent counts its own sources' latest samples in the store, and copies and marks any that it lacks.
const (
	surplusEvery = 3 * time.Minute
	// A count ends surplusSettled ago, and takes in the last surplusOverlap of the one before, for samples that come that late.
	surplusSettled = int64(30 * time.Second / time.Millisecond)
	surplusOverlap = int64(2 * time.Minute / time.Millisecond)
	// surplusReach is how far back a count goes after a start, or after others have failed.
	surplusReach = int64(15 * time.Minute / time.Millisecond)
	// surplusInFlight is how long the store may be ahead of the agent in a write of its own.
	surplusInFlight = 10 * time.Second
	surplusSources  = 20
	// surplusSamples is what rawclient.SparingSeries have at one a minute. Fewer need no sparing read.
	surplusSamples = 4 * rawclient.SparingSeries
)

var errNotWhole = errors.New("the agent's copy is being refilled, or a write is in doubt")

func (a *Agent) runSurplus(ctx context.Context) {
	var counted int64
	for await.Sleep(ctx, surplusEvery-a.spread(surplusEvery/6)) {
		if stalled, _ := a.troubles(); stalled != nil { // A store that fails writes is spared.
			continue
		}
		now := a.wall.now()
		span := pane.Span{From: max(min(counted, now)-surplusOverlap, now-surplusReach), To: now - surplusSettled}
		a.claims.mu.Lock()
		owned := a.claims.where(func(_ plan.Source, cl claim) bool { return cl.Status == confirmed && cl.Epoch != 0 })
		a.claims.mu.Unlock()
		var err error
		for some := range slices.Chunk(owned, surplusSources) {
			if err == nil || errors.Is(err, errNotWhole) {
				err = errors.Join(err, a.takeInSurplus(ctx, some, span))
			}
		}
		if err == nil || wire.Is(err, wire.TooLarge) { // A longer span would only be refused again.
			counted = span.To
		} else if ctx.Err() == nil {
			a.opts.Log.Debug("could not count the raw store's latest samples", "err", err)
		}
	}
}

// takeInSurplus has a span of some sources refilled and marked if the store has more of their samples than the agent.
//
// It then takes in the whole run of such samples, from where the counts last agreed up to now. A stand-in builds the marked panes
// from all that the store has, and those that the agent builds later would otherwise have a hole.
func (a *Agent) takeInSurplus(ctx context.Context, sources []plan.Source, span pane.Span) error {
	counting, cancel := context.WithTimeout(ctx, surplusEvery)
	defer cancel()
	if found, err := a.hasSurplus(counting, sources, span, surplusInFlight); !found {
		return err
	}
	for {
		earlier := pane.Span{From: span.From - surplusReach, To: span.From - 1}
		if found, _ := a.hasSurplus(counting, sources, earlier, 0); !found { // The audit finds what a failure leaves.
			break
		}
		span.From = earlier.From
	}
	span.To = max(span.To, a.wall.now())
	again := map[plan.Source]pane.Span{}
	for _, source := range sources {
		again[source] = span
	}
	return a.copyAgain(ctx, again)
}

// hasSurplus reports whether the store has more samples of some sources in a span than the agent has, even after a pause.
func (a *Agent) hasSurplus(ctx context.Context, sources []plan.Source, span pane.Span, pause time.Duration) (_ bool, err error) {
	held := func() (samples int) {
		for i := 0; i < len(sources) && err == nil; i++ {
			var reply pull.CountReply
			if reply, err = a.Count(ctx, pull.CountRequest{Member: a.member, Source: pull.Owned{Source: sources[i]}, Span: span}); err == nil && !reply.Whole {
				err = errNotWhole
			}
			samples += reply.Samples
		}
		return samples
	}
	reading := ctx
	if held() > surplusSamples {
		reading = rawclient.Sparing(ctx)
	}
	if err != nil {
		return false, err
	}
	stored, err := evaluate.Count(reading, a.opts.Raw, a.sourceLabels, sources, span, math.MaxInt)
	lacks := func() bool { return held() < stored && err == nil }
	found := lacks() && await.Sleep(ctx, pause) && lacks()
	return found, err
}
