package agent

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

const (
	// ownWriteWait is how long a request waits for receipts that are on their way, before it asks the store.
	// It is long, since a busy agent that fetched its own records would become busier. A stand-in covers the wait.
	ownWriteWait = 15 * time.Second
	// A request waits up to inlineFetchTimeout for a fetch of at most inlineFetchLength of sample times, in inlineFetchReads reads.
	// Anything more is backfilled in the background.
	inlineFetchTimeout = 2 * time.Second
	inlineFetchLength  = minSlice
	inlineFetchReads   = 4
)

// need is the samples that one answer depends on. An empty list of metrics means all metrics.
type need struct {
	span    pane.Span
	metrics []string
}

// requirement is what a request wants of the copy.
type requirement struct {
	through objectlog.Position
	sources []pull.Needed
	needs   []need
	// unhurried means that no pane which serves queries depends on it, so its backfill can wait.
	unhurried bool
}

// availability is what the copy had for a requirement at one moment.
type availability struct {
	era uint64
	// copies has one entry for each source that is not declined.
	copies   []storeapi.Copy
	declined []plan.Source
	// unmet says why some of those sources lack each need. It is nil for a need that all have.
	unmet []*wire.Error
}

// shortfall is what the copy lacks for a requirement, by log.
type shortfall struct {
	// behind are the sources that lack records up to the cursor.
	behind map[int][]plan.Source
	// lacking are the sources that lack the samples of a short span. times covers all those spans.
	lacking map[int][]plan.Source
	times   pane.Spans
}

var (
	errResending = wire.Errorf(wire.NotReady, "the agent is checking its samples against the raw store, or sending back what that has lost")
	errBehind    = wire.Errorf(wire.NotReady, "the agent lacks records up to the cursor")
	errLacking   = wire.Errorf(wire.NotReady, "the agent lacks samples that this depends on, and leaves it to the raw store for now")
	errFetching  = wire.Errorf(wire.Fetching, "the agent is fetching samples that this depends on")
)

// ensureAvailable brings the copy up to a requirement, as far as that is quick, and starts a backfill of the rest.
func (a *Agent) ensureAvailable(ctx context.Context, q requirement) (availability, error) {
	q.unhurried = schedule.PriorityOf(ctx).Unhurried()
	g, short, err := a.checkAvailable(q)
	if err != nil || len(short.behind)+len(short.lacking) == 0 {
		return g, err
	}
	if len(short.behind) > 0 {
		a.pendingWrites.await(ctx, ownWriteWait)
	}
	ctx, cancel := context.WithTimeout(ctx, inlineFetchTimeout)
	defer cancel()
	err = a.fetchInline(ctx, q)
	if errors.Is(err, errDeclined) { // That has cut short a read of other sources too.
		err = a.fetchInline(ctx, q)
	}
	g, short, surveyErr := a.checkAvailable(q)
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
			a.requestBackfill(a.holdings.Sources[source], short.times, q.unhurried)
		}
	}
	return g, nil
}

func (a *Agent) fetchInline(ctx context.Context, q requirement) error {
	err := a.fetching.Enter(ctx)
	if err != nil {
		return err
	}
	defer a.fetching.Leave()
	_, short, err := a.checkAvailable(q)
	for log, sources := range short.behind {
		for some := range slices.Chunk(sources, storeapi.MaxListed) {
			err = errors.Join(err, a.catchUp(ctx, log, some, q.through))
		}
	}
	if err != nil {
		return err
	}
	_, short, err = a.checkAvailable(q)
	reads := joinTo(short.times, inlineFetchReads)
	if reads.Length() > inlineFetchLength {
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

// checkAvailable compares the holdings with a requirement. It has the history that they lack backfilled.
func (a *Agent) checkAvailable(q requirement) (availability, shortfall, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	g := availability{era: a.holdings.era, unmet: make([]*wire.Error, len(q.needs))}
	short := shortfall{behind: map[int][]plan.Source{}, lacking: map[int][]plan.Source{}}
	var needed pane.Spans
	for i, n := range q.needs {
		if a.holdings.Retention.covers(n.metrics, n.span.From) {
			needed = needed.Union(pane.Set(n.span))
		} else {
			g.unmet[i] = errLacking
		}
	}
	for _, asked := range q.sources {
		held := a.holdings.getOrCreate(asked.Source)
		if held == nil {
			g.declined = append(g.declined, asked.Source)
			continue
		}
		if !held.isConsistent() {
			return availability{}, shortfall{}, errResending
		}
		// This only guesses. The aggregator has the log's owner judge a copy whose positions are not the ones asked for.
		behind := held.Whole.Seq < asked.Newest.Seq || held.Whole.IsZero() && q.through.IsZero()
		lacks := needed.Subtract(held.Have)
		switch {
		case (behind || len(lacks) > 0) && time.Now().Before(held.declinedUntil):
			g.declined = append(g.declined, asked.Source)
			continue
		case behind:
			short.behind[held.log] = append(short.behind[held.log], asked.Source)
			continue
		case lacks.Length() > inlineFetchLength || len(lacks.Intersect(held.wanted)) > 0:
			// Later times go first, since the newest panes need them.
			a.requestBackfill(held, pane.Spans{{From: lacks[0].From, To: endOfTime}}, q.unhurried)
		case len(lacks) > 0:
			short.lacking[held.log] = append(short.lacking[held.log], asked.Source)
			short.times = short.times.Union(lacks)
		}
		g.noteUnmet(q.needs, held, lacks)
		g.copies = append(g.copies, storeapi.Copy{Source: asked.Source, Whole: held.Whole})
	}
	return g, short, nil
}

// noteUnmet marks the needs that a holding cannot meet, given the times that it lacks.
// A need counts as being fetched only if nothing else keeps it from being met, and the last fetch has not failed.
func (g availability) noteUnmet(needs []need, held *holding, lacks pane.Spans) {
	for i, n := range needs {
		touches := func(times pane.Spans) bool { return len(times) > 0 && len(times.Intersect(pane.Set(n.span))) > 0 }
		switch {
		case touches(held.Surplus), touches(lacks) && time.Now().Before(held.postponedUntil):
			g.unmet[i] = errLacking
		case touches(lacks) && g.unmet[i] == nil:
			g.unmet[i] = errFetching
		}
	}
}

// requestBackfill queues times of a holding for runBackfills. The caller holds mu.
func (a *Agent) requestBackfill(held *holding, times pane.Spans, unhurried bool) {
	if held == nil {
		return
	}
	held.wanted = held.wanted.Union(times).Subtract(held.Have)
	if lacks := times.Subtract(held.Have); !unhurried && len(lacks) > 0 {
		held.needed = held.needed.Union(lacks)
		a.interruptBackfill()
	}
	a.backfiller.Send()
}

// validateRead completes an availability once the copy has been read, or fails if the read cannot be trusted.
//
// Each copy's Whole is from before the read, and its Newest from after. So the read had every record up to the
// first and none past the second, whatever was written meanwhile.
func (a *Agent) validateRead(q requirement, g availability) ([]storeapi.Copy, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.holdings.era != g.era {
		return nil, errChanged
	}
	for i, n := range q.needs {
		if g.unmet[i] == nil && !a.holdings.Retention.covers(n.metrics, n.span.From) {
			return nil, errChanged
		}
	}
	for i, c := range g.copies {
		held := a.holdings.Sources[c.Source]
		if held == nil || !held.isConsistent() {
			return nil, errResending
		}
		g.copies[i].Newest = held.Journal.newest()
	}
	return g.copies, nil
}
