package controller

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

const (
	// auditEvery is the time between two sources, so the audit costs the store the same whatever the size of the fleet.
	auditEvery = 500 * time.Millisecond
	// auditRest is the least time between two audits of one source.
	auditRest = 2 * time.Minute
	// An audit counts auditSpan of recent samples, and an older span that should hold about auditSamples.
	auditSpan    = int64(10 * time.Minute / time.Millisecond)
	auditSamples = 60_000
	// inFlight is how long the store may be ahead of an agent in a write that they are both taking.
	inFlight = 10 * time.Second
	// settling is the age from which an agent and the store can be expected to have the same samples.
	settling     = 3 * inFlight
	auditTimeout = time.Minute
)

// auditor looks for direct writes that a sweep cannot see, because their source is in a roster already.
// It takes the sources in turn, and counts some of their samples in the raw store and on their agent.
type auditor struct {
	*controller
	random *rand.Rand
	// suspects are the sources that have had direct writes lately. They get every other turn.
	all, suspects turns
	turn          int
	// counted is what the store last had in an older span of each source that only stand-ins read.
	counted map[plan.Source]counted
}

type counted struct {
	span pane.Span
	// metrics, unless empty, are all that was counted.
	metrics []string
	samples int
}

// turns is what is left of one pass over some sources.
type turns struct {
	rest  []plan.Source
	began time.Time
}

func (c *controller) newAuditor() *auditor {
	return &auditor{controller: c, random: rand.New(rand.NewPCG(uint64(c.now()), 0)), counted: map[plan.Source]counted{}}
}

// next returns the source whose turn it is, or nothing.
func (a *auditor) next(s *rules.State) plan.Source {
	for range 2 {
		t, list := &a.all, s.AllSources
		if a.turn++; a.turn%2 == 0 {
			t, list = &a.suspects, s.OnceDirect
		}
		if len(t.rest) == 0 && time.Since(t.began) >= auditRest {
			// In a fixed order, leaders that change would never come to the last.
			t.rest, t.began = list(), time.Now()
			a.random.Shuffle(len(t.rest), func(i, j int) { t.rest[i], t.rest[j] = t.rest[j], t.rest[i] })
		}
		if len(t.rest) > 0 {
			source := t.rest[0]
			t.rest = t.rest[1:]
			return source
		}
	}
	return ""
}

// audit compares one source's samples in the store and on its agent.
type audit struct {
	*controller
	labels plan.SourceLabels
	source plan.Source
	copy   rules.Copy
}

// turn is an audit that the auditor has picked.
type turn struct {
	audit
	random  *rand.Rand
	counted map[plan.Source]counted
	// reach is the oldest time that plans read.
	reach int64
	keep  plan.Keep
}

// run audits one source. A source that cannot be audited waits for its next turn: other checks report what is down.
func (a *auditor) run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	one := turn{audit: audit{controller: a.controller}, random: a.random, counted: a.counted}
	_ = a.replica.peek(func(s *rules.State) { // without a catalog there is no source
		one.reach, one.labels, one.source = s.Reach(a.now()), s.Catalog().SourceLabels, a.next(s)
		one.copy, one.keep = s.CopyOf(one.source), s.Keep()
	})
	if !one.copy.Direct {
		delete(a.counted, one.source)
	}
	if one.copy.Direct || one.copy.Name != "" || one.copy.Last != 0 {
		if err := one.check(ctx); err != nil {
			a.log.Debug("Cannot audit a source", "source", one.source, "err", err)
		}
	}
	return nil
}

func (a turn) check(ctx context.Context) error {
	if a.copy.Last != 0 {
		return a.checkRetired(ctx)
	}
	end := a.now() - settling.Milliseconds()
	recent := counted{span: pane.Span{From: end - auditSpan, To: end}}
	if a.copy.Direct {
		return a.checkDirect(ctx, recent)
	}
	v, err := a.compare(ctx, &recent)
	if v == level {
		v, err = a.compare(ctx, new(a.olderThan(recent)))
	}
	if v != surplus {
		return err
	}
	// There is always room for this one. A fence would not last, since no sweep can see what it is for.
	a.direct.live.Add(1)
	return a.takeIn(ctx, []plan.Source{a.source}, a.reach)
}

// checkRetired takes in a retired source that has samples after its end. They may have been written while no plan reached them.
func (a turn) checkRetired(ctx context.Context) error {
	later, err := a.present(ctx, onward(a.copy.Last+1))
	if later {
		return a.takeIn(ctx, []plan.Source{a.source}, a.reach)
	}
	return err
}

// checkDirect gives a source back to its agent if only that has written it lately, and notices if its history grows.
func (a turn) checkDirect(ctx context.Context, recent counted) error {
	recent, err := a.count(ctx, recent)
	if err != nil {
		return err
	}
	if was, ok := a.counted[a.source]; ok {
		now, err := a.count(ctx, was)
		if err == nil && now.samples > was.samples {
			a.direct.remark.CompareAndSwap(0, a.now())
		} else if err != nil && !wire.Is(err, wire.TooLarge) {
			return err
		}
		delete(a.counted, a.source)
	}
	if a.copy.Name != "" {
		if held, err := a.ask(ctx, recent); err == nil && held.Samples >= recent.samples {
			return a.do(ctx, func(ch *rules.Change) { ch.ReleaseDirect([]plan.Source{a.source}) })
		}
	}
	older, err := a.count(ctx, a.olderThan(recent))
	if err == nil {
		a.counted[a.source] = older
	}
	return err
}

// olderThan picks a span before a recent one, at random. For a source of few series it is all that plans read.
func (a turn) olderThan(recent counted) (older counted) {
	span := pane.Span{From: a.reach + time.Hour.Milliseconds(), To: recent.span.From} // agents keep a margin of their own
	// Agents keep only some metrics for a long plan, so half the audits are of those, and half of the time that has all.
	if len(a.keep.Metrics) > 0 && a.random.IntN(2) == 0 {
		older.metrics = a.keep.Metrics
	} else {
		span.From = max(span.From, a.now()-a.keep.All)
	}
	length := auditSpan
	if recent.samples > 0 { // a source that has ended may have had any number of series
		length = max(length, auditSpan*auditSamples/int64(recent.samples))
	}
	if spare := span.To - span.From - length; spare > 0 {
		span.From += a.random.Int64N(spare)
		span.To = span.From + length
	}
	older.span = span
	return older
}

func (a audit) count(ctx context.Context, of counted) (_ counted, err error) {
	of.samples, err = evaluate.Count(ctx, a.raw, a.labels, []plan.Source{a.source}, of.span, math.MaxInt, plan.MatchMetrics(of.metrics)...)
	return of, err
}

func (a audit) ask(ctx context.Context, of counted) (pull.CountReply, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return pull.AgentCount.Call(schedule.With(ctx, schedule.Background), a.node.Transport, wire.Peer{ID: a.copy.Agent, URL: a.copy.URL},
		pull.CountRequest{Member: a.copy.Name, Source: pull.Owned{Source: a.source, Epoch: a.copy.Epoch}, Span: of.span, Metrics: of.metrics})
}

// present reports whether the store has any of the source's samples in a span.
func (a audit) present(ctx context.Context, span pane.Span) (bool, error) {
	n, err := evaluate.Count(ctx, a.raw, a.labels, []plan.Source{a.source}, span, 1)
	if wire.Is(err, wire.TooLarge) {
		return true, nil
	}
	return n > 0, err
}

// verdict is what counting a source in the store and on its agent has shown.
type verdict int

const (
	// undecided means that the agent cannot vouch for its copy, or that the copy was changing.
	undecided verdict = iota
	level
	surplus
)

// compare counts some samples on their agent, and then in the store, and leaves the store's count in of.
//
// An agent adds to its copy only what the store has taken. So a store with no more than the agent had just before has nothing else.
// A store with more may only be ahead, in a write that they are both taking, so that counts only if the agent does not catch up.
func (a audit) compare(ctx context.Context, of *counted) (verdict, error) {
	before, err := a.ask(ctx, *of)
	if err != nil || !before.Whole {
		return undecided, nil //nolint:nilerr // Other checks report an agent that is down.
	}
	if *of, err = a.count(ctx, *of); err != nil {
		return undecided, err
	} else if of.samples <= before.Samples {
		return level, nil
	}
	await.Sleep(ctx, inFlight)
	if after, err := a.ask(ctx, *of); err == nil && after.Whole && after.Samples < of.samples {
		return surplus, nil
	}
	return undecided, nil
}
