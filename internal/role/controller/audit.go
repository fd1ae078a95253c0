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
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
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
	inFlight     = 10 * time.Second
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
	// combs get the turns that are left.
	combs []comb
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
	return &auditor{controller: c, random: rand.New(rand.NewPCG(uint64(c.now()), 0))}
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

// audit is one source's turn.
type audit struct {
	*auditor
	labels plan.SourceLabels
	source plan.Source
	copy   rules.Copy
	// reach is the oldest time that plans read.
	reach int64
	keep  plan.Keep
}

// run audits one source. A source that cannot be audited waits for its next turn: other checks report what is down.
func (a *auditor) run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	one := audit{auditor: a}
	var planned bool
	_ = a.replica.peek(func(s *rules.State) { // without a catalog there is no source
		if one.reach, planned = s.Reach(a.now()); planned {
			one.labels, one.source = s.Catalog().SourceLabels, a.next(s)
			one.copy, one.keep = s.CopyOf(one.source), s.Keep()
			if one.copy.Direct && s.Catalog().IsScattered(one.source) {
				one.copy = rules.Copy{} // its agent cannot take it back
			}
		}
	})
	var err error
	if one.copy.Name != "" || one.copy.Last != 0 {
		err = one.check(ctx)
	} else if planned && len(a.combs) > 0 {
		err = one.comb(ctx)
	}
	if err != nil {
		a.log.Debug("Cannot audit a source", "source", one.source, "err", err)
	}
	return nil
}

func (a audit) check(ctx context.Context) error {
	if a.copy.Last != 0 {
		return a.checkRetired(ctx)
	}
	// A span that was still filling could hide a surplus behind the samples that reach the agent between the two counts.
	end := a.now() - 3*inFlight.Milliseconds()
	recent, err := a.count(ctx, counted{span: pane.Span{From: end - auditSpan, To: end}})
	if err != nil {
		return err
	}
	if a.copy.Direct {
		return a.checkDirect(ctx, recent)
	}
	surplus, err := a.surplus(ctx, recent)
	if err == nil && !surplus {
		var older counted
		if older, err = a.count(ctx, a.olderThan(recent)); err == nil {
			surplus, err = a.surplus(ctx, older)
		}
	}
	if err != nil || !surplus {
		return err
	}
	return a.takeInSurplus(ctx)
}

// takeInSurplus always has room. A fence would not last, since no sweep can see what it is for.
func (a audit) takeInSurplus(ctx context.Context) error {
	a.direct.live.Add(1)
	return a.takeIn(ctx, []plan.Source{a.source}, a.sinceReach())
}

// checkRetired takes in a retired source that has samples after its end. They may have been written while no plan reached them.
func (a audit) checkRetired(ctx context.Context) error {
	sources := []plan.Source{a.source}
	later, err := evaluate.Count(ctx, a.raw, a.labels, sources, onward(a.copy.Last+1), 1)
	if err == nil && later > 0 || wire.Is(err, wire.TooLarge) {
		return a.takeIn(ctx, sources, a.sinceReach())
	}
	return err
}

func (a audit) sinceReach() pane.Span { return pane.Span{From: a.reach, To: a.now()} }

// checkDirect gives a source back to its agent if only that has written it lately.
func (a audit) checkDirect(ctx context.Context, recent counted) error {
	held, err := a.ask(ctx, recent)
	if err != nil || held.Samples < recent.samples {
		return err
	}
	return a.do(ctx, func(ch *rules.Change) { ch.ReleaseDirect([]plan.Source{a.source}) })
}

// olderThan picks a span before a recent one, at random. For a source of few series it is all that plans read.
func (a audit) olderThan(recent counted) counted {
	span := pane.Span{From: a.reach + time.Hour.Milliseconds(), To: recent.span.From} // agents keep a margin of their own
	pasts := []counted{{span: pane.Span{From: max(span.From, a.now()-a.keep.All), To: span.To}}}
	// Agents keep only some metrics for a long plan, so half the audits are of those, and half of the time that has all.
	if len(a.keep.Metrics) > 0 {
		pasts = append(pasts, counted{span: span, metrics: a.keep.Metrics})
	}
	length := auditSpan
	if recent.samples > 0 { // a source that has ended may have had any number of series
		length = max(length, auditSpan*auditSamples/int64(recent.samples))
	}
	a.planCombs(length, pasts)
	older := pasts[a.random.IntN(len(pasts))]
	if spare := older.span.To - older.span.From - length; spare > 0 {
		older.span.From += a.random.Int64N(spare)
		older.span.To = older.span.From + length
	}
	return older
}

func (a audit) count(ctx context.Context, of counted) (_ counted, err error) {
	of.samples, err = evaluate.Count(rawclient.Sparing(ctx), a.raw, a.labels, []plan.Source{a.source}, of.span, math.MaxInt, plan.MatchMetrics(of.metrics)...)
	return of, err
}

func (a audit) ask(ctx context.Context, of counted) (pull.CountReply, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return pull.AgentCount.Call(schedule.With(ctx, schedule.Background), a.node.Transport, wire.Peer{ID: a.copy.Agent, URL: a.copy.URL},
		pull.CountRequest{Member: a.copy.Name, Source: pull.Owned{Source: a.source, Epoch: a.copy.Epoch}, Span: of.span, Metrics: of.metrics})
}

// surplus reports whether the store had samples that the agent lacks without knowing it, even some time later.
func (a audit) surplus(ctx context.Context, stored counted) (bool, error) {
	lacks := func() (bool, error) {
		held, err := a.ask(ctx, stored)
		return err == nil && held.Whole && held.Samples < stored.samples, err
	}
	if stored.samples == 0 {
		return false, nil
	}
	if lacking, err := lacks(); !lacking || !await.Sleep(ctx, inFlight) {
		return false, err
	}
	return lacks()
}
