package agent

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

const (
	// ownWritePatience is how long a request waits for receipts that are on their way, before it asks the store.
	ownWritePatience = time.Second / 2
	// A request waits up to promptPatience for a fetch of at most promptLength of sample times, in promptReads reads.
	// Anything more is refilled in the background.
	promptPatience = 2 * time.Second
	promptLength   = minSlice
	promptReads    = 4
)

// need is the samples that one answer depends on. No metrics stand for all.
type need struct {
	span    pane.Span
	metrics []string
}

// ask is what a request wants of the copy.
type ask struct {
	cut     objectlog.Position
	sources []pull.Needed
	needs   []need
}

// grant is what the copy had for an ask at one moment.
type grant struct {
	era uint64
	// copies has one entry for each source that is not declined.
	copies   []storeapi.Copy
	declined []plan.Source
	// met says of each need whether all those sources have it.
	met []bool
}

// shortfall is what the copy lacks for an ask, by log.
type shortfall struct {
	// behind are the sources that lack records up to the cut.
	behind map[int][]plan.Source
	// lacking are those that lack a few times, which times covers.
	lacking map[int][]plan.Source
	times   pane.Spans
}

var (
	errMending   = wire.Errorf(wire.NotReady, "the agent is checking its samples against the raw store, or sending back what that has lost")
	errBehind    = wire.Errorf(wire.NotReady, "the agent lacks records up to the cut")
	errRefilling = wire.Errorf(wire.NotReady, "the agent lacks samples that this depends on, and leaves it to the raw store for now")
)

// provide brings the copy up to an ask, as far as that is quick, and starts a refill of the rest.
func (a *Agent) provide(ctx context.Context, q ask) (grant, error) {
	g, short, err := a.survey(q)
	if err != nil || len(short.behind)+len(short.lacking) == 0 {
		return g, err
	}
	if len(short.behind) > 0 {
		a.appends.await(ctx, ownWritePatience)
	}
	ctx, cancel := context.WithTimeout(ctx, promptPatience)
	defer cancel()
	err = a.fetchPromptly(ctx, q)
	if errors.Is(err, errDeclined) { // That has cut short a read of other sources too.
		err = a.fetchPromptly(ctx, q)
	}
	g, short, surveyErr := a.survey(q)
	switch {
	case surveyErr != nil:
		return g, surveyErr
	case len(short.behind) > 0:
		return g, wire.Errorf(wire.NotReady, "%v", errors.Join(errBehind, err))
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, sources := range short.lacking {
		for _, source := range sources {
			a.want(a.holdings.Sources[source], short.times)
		}
	}
	return g, nil
}

func (a *Agent) fetchPromptly(ctx context.Context, q ask) error {
	err := a.fetching.Enter(ctx)
	if err != nil {
		return err
	}
	defer a.fetching.Leave()
	_, short, err := a.survey(q)
	for log, sources := range short.behind {
		for some := range slices.Chunk(sources, storeapi.MaxListed) {
			err = errors.Join(err, a.catchUp(ctx, log, some, q.cut))
		}
	}
	if err != nil {
		return err
	}
	_, short, err = a.survey(q)
	reads := joinTo(short.times, promptReads)
	if reads.Length() > promptLength {
		return err
	}
	for log, sources := range short.lacking {
		for _, span := range reads {
			for some := range slices.Chunk(sources, storeapi.MaxListed) {
				err = errors.Join(err, a.fetch(ctx, log, some, span))
			}
		}
	}
	return err
}

// joinTo returns at most so many spans that cover some.
func joinTo(spans pane.Spans, most int) pane.Spans {
	if len(spans) <= most {
		return spans
	}
	return coarsen(spans, most)
}

// survey compares the holdings with an ask. It has the history that they lack refilled.
func (a *Agent) survey(q ask) (grant, shortfall, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	g := grant{era: a.holdings.era, met: make([]bool, len(q.needs))}
	short := shortfall{behind: map[int][]plan.Source{}, lacking: map[int][]plan.Source{}}
	var needed pane.Spans
	for i, n := range q.needs {
		g.met[i] = a.holdings.Retention.covers(n.metrics, n.span.From)
		if g.met[i] {
			needed = needed.Union(pane.Set(n.span))
		}
	}
	for _, asked := range q.sources {
		held := a.holdings.hold(asked.Source)
		if held == nil {
			g.declined = append(g.declined, asked.Source)
			continue
		}
		if !held.isSound() {
			return grant{}, shortfall{}, errMending
		}
		// This only guesses. The aggregator has the log's owner judge a copy whose positions are not the ones asked for.
		behind := held.Whole.Seq < asked.Newest.Seq || held.Whole.IsZero() && q.cut.IsZero()
		lacks := needed.Subtract(held.Have)
		switch {
		case (behind || len(lacks) > 0) && time.Now().Before(held.declinedUntil):
			g.declined = append(g.declined, asked.Source)
			continue
		case behind:
			short.behind[held.log] = append(short.behind[held.log], asked.Source)
			continue
		case lacks.Length() > promptLength || len(lacks.Intersect(held.wanted)) > 0:
			// Later times go first, since the newest panes need them.
			a.want(held, pane.Spans{{From: lacks[0].From, To: endOfTime}})
		case len(lacks) > 0:
			short.lacking[held.log] = append(short.lacking[held.log], asked.Source)
			short.times = short.times.Union(lacks)
		}
		unfit := lacks.Union(held.Surplus)
		for i, n := range q.needs {
			g.met[i] = g.met[i] && (len(unfit) == 0 || len(unfit.Intersect(pane.Set(n.span))) == 0)
		}
		g.copies = append(g.copies, storeapi.Copy{Source: asked.Source, Whole: held.Whole})
	}
	return g, short, nil
}

// want has some times of a holding refilled. The caller holds mu.
func (a *Agent) want(held *holding, times pane.Spans) {
	if held != nil {
		held.wanted = held.wanted.Union(times).Subtract(held.Have)
		a.refiller.Send()
	}
}

// vouch completes a grant once the copy has been read, or fails if the read cannot be trusted.
//
// Each copy's Whole is from before the read, and its Newest from after. So the read had every record up to the
// first and none past the second, whatever was written meanwhile.
func (a *Agent) vouch(q ask, g grant) ([]storeapi.Copy, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.holdings.era != g.era {
		return nil, errChanged
	}
	for i, n := range q.needs {
		if g.met[i] && !a.holdings.Retention.covers(n.metrics, n.span.From) {
			return nil, errChanged
		}
	}
	for i, c := range g.copies {
		held := a.holdings.Sources[c.Source]
		if held == nil || !held.isSound() {
			return nil, errMending
		}
		g.copies[i].Newest = held.Journal.newest()
	}
	return g.copies, nil
}
