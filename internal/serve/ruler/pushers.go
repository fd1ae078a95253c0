package ruler

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// A source that pushes its samples, as over OTLP, has no `up`, and nothing marks its end. After a break, one that has
// finished looks like one with a backlog. So no group waits for it. Each rule looks at the series that it reads, and
// puts off only the results that those may bear on.

// Pusher is a source with no `up`, or that of the series with no source label.
type Pusher struct {
	Source plan.Source
	// Metrics are those that it may have.
	Metrics pane.Metrics
}

// aftermath is the time just after a break. It is immutable.
type aftermath struct {
	// These are in the cluster's time. If began is zero, it is unknown.
	began, ended time.Time
	pushers      []Pusher
	// scraped is a sample of the other hosts.
	scraped []plan.Source
}

// mayRetry reports whether a sender may still be waiting to try again. Its pauses double, so each of its queues tries
// within about as long as the break lasted.
func (a aftermath) mayRetry(now time.Time) bool {
	return !a.began.IsZero() && now.Sub(a.ended) < a.ended.Sub(a.began)+overdueGrace
}

// since returns the time at which the senders that are awaited were sending.
func (a aftermath) since() time.Time {
	if a.began.IsZero() {
		return a.ended.Add(-restoreWithin)
	}
	return a.began
}

func (a aftermath) pushersOf(selector pane.Selector) (sources []plan.Source) {
	metrics := selector.Metrics()
	for _, p := range a.pushers {
		if p.Metrics.Meets(metrics) {
			sources = append(sources, p.Source)
		}
	}
	return sources
}

// laggards are the sources whose backlogs a rule's result may lack.
type laggards map[plan.Source]bool

// bearOn reports whether they may change a result about a host, or about none.
func (l laggards) bearOn(host Host) bool { return l[host.Source] || len(l) > 0 && host == Host{} }

// awaitedBy returns the laggards of a rule that a page depends on. They stay so until the rules that it reads have their points.
func (g *group) awaitedBy(ctx context.Context, r *rule, at time.Time, writers hindrances) laggards {
	found := laggards{}
	maps.Copy(found, g.findLaggards(ctx, r, at))
	sinceBreak := g.ruler.env.Now().Sub(g.ruler.catchUp.lastBreak().ended).Abs()
	if len(found) == 0 && sinceBreak < postponeFor && g.readsPostponed(r, at, writers) {
		found[plan.Unlabelled] = true
		maps.Copy(found, r.awaited)
	}
	r.awaited = found
	if len(found) == 0 && r.readsHole { // The break has cost samples, and the times that waited would page for that.
		r.dropPostponed()
	}
	return found
}

// findLaggards must precede the rule's query. If the store cannot tell, there are none.
func (g *group) findLaggards(ctx context.Context, r *rule, at time.Time) laggards {
	after, now := g.ruler.catchUp.lastBreak(), g.ruler.env.Now()
	if now.Sub(after.ended).Abs() >= catchUpFor || r.caughtUp.Equal(after.ended) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, goneAfter)
	defer cancel()
	ctx, release := g.ruler.charged(ctx)
	defer release()
	found, isSettled := laggards{}, true
	r.readsHole = false
	for _, selector := range g.inputs[r.spec.id] {
		pushers := after.pushersOf(selector)
		b, err := g.readBacklog(ctx, after, pushers, selector, at)
		if err == nil && b.IsLarge() && len(after.scraped) > 0 {
			b, err = g.readBacklog(ctx, after, slices.Concat(pushers, after.scraped), selector, at)
		}
		if b.Of > 0 { // Summaries may not yet have what the store has.
			g.writesBefore = g.ruler.env.Now()
		}
		r.readsHole = r.readsHole || census.Shortfall{Behind: b.holed, Of: b.Of}.IsLarge()
		isSettled = isSettled && err == nil && b.Behind == 0 && b.heard == b.Of
		// Once they have had time to retry, and others get through, no page waits for them.
		isAwaited := !g.paging[r.spec.id] || after.mayRetry(now) || b.heard == 0
		if err == nil && isAwaited && (b.IsLarge() || after.mayRetry(now) && r.lagged.Equal(after.ended)) {
			for _, source := range b.sources {
				found[source] = true
			}
		}
	}
	if len(found) > 0 && !r.lagged.Equal(after.ended) {
		r.lagged = after.ended
		g.ruler.env.Log.Info("a rule puts off some results, since senders with no `up` may have a backlog",
			"owner", g.owner, "rule", r.Name(), "senders", len(found), "until", after.ended.Add(catchUpFor))
	}
	if isSettled {
		r.caughtUp = after.ended
	}
	return found
}

// backlog counts the series that were being sent before a break, and those of them that lack samples.
type backlog struct {
	census.Shortfall
	// heard counts those with a sample from after the break.
	heard int
	// holed counts those that have gone on, and lack samples from before that.
	holed int
	// sources are those of the ones that lack samples.
	sources []plan.Source
}

func (g *group) readBacklog(ctx context.Context, after aftermath, sources []plan.Source, selector pane.Selector, at time.Time) (b backlog, _ error) {
	since, back := earlier(after.since(), at), after.ended.Add(-g.ruler.env.SealDelay)
	read := Read{Sources: sources, Selector: selector, From: since.Add(-dialect.Lookback), To: at, Limit: sampledSeries}
	byHost, err := readSeries(ctx, g.ruler.env.Fleet, read)
	mayRetry := after.mayRetry(g.ruler.env.Now())
	for source, series := range byHost {
		for _, p := range series {
			if p.ended || p.isOverdue(since, 3*overdueGrace) {
				continue
			}
			b.Of++
			if !p.last.Before(back) {
				b.heard++
			}
			if p.resumed.After(since) && p.paused.Before(after.ended) {
				b.holed++
			}
			if p.lacksBacklog(back, at) || mayRetry && p.resumed.After(since) {
				b.Behind++
				b.sources = append(b.sources, source)
			}
		}
	}
	return b, err
}
