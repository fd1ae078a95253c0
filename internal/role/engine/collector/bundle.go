package collector

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// keepLandings is how long after a pane has landed its ledger can say which pull brought it. By then it has
// long been confirmed by a round, or is too stale for the default max_lag.
const keepLandings = 2 * time.Minute

// bundle is the summaries and partitions that this engine holds of those that are evaluated together.
// Whenever one of them lacks a pane, all are pulled at that time, and queries see the new panes together.
type bundle struct {
	strand *heldStrand
	// The collector's lock guards ledgers.
	ledgers []*ledger
	// storing is held from a lane's first Put until its fetches have landed. Otherwise the other lane, on landing
	// its own fetches, would publish some of these panes and not the rest.
	storing sync.Mutex
	// discarded is set, under storing, once its keys may belong to another generation.
	discarded bool
}

// bundleFetch is the fetches of one bundle in one batch.
type bundleFetch struct {
	bundle  *bundle
	fetches []*paneFetch
	// parts has the outcome of each fetch, once they have ended.
	parts []fetchResult
}

func fetchesOf(batch []bundleFetch) (fetches []*paneFetch) {
	for _, c := range batch {
		fetches = append(fetches, c.fetches...)
	}
	return fetches
}

// landing is a pane.Landing on the monotonic clock, so that a correction of the engine's clock moves it too.
type landing struct {
	spans pane.Spans
	at    time.Time
	pull  uint64
}

// newLanding is for panes that have just been stored. Its number differs from those of other engines, and of this one's earlier runs.
func newLanding() landing { return landing{at: time.Now(), pull: rand.Uint64()} }

// recordLanding records that the panes in span came with a landing, and drops the landings of the panes that they replace.
func (l *ledger) recordLanding(span pane.Span, newest landing) {
	for i := range l.landings {
		if !l.landings[i].spans.Hull().Intersect(span).Empty() {
			l.landings[i].spans = l.landings[i].spans.Subtract(pane.Spans{span})
		}
	}
	newest.spans, l.revisions = pane.Spans{span}, l.revisions.with(span, newest.pull)
	l.landings = append(slices.DeleteFunc(l.landings, func(old landing) bool { return len(old.spans) == 0 }), newest)
}

// maxLandings is how many a ledger may have before they expire despite stale panes. A join compares each with each.
const maxLandings = 128

// expireLandings forgets old landings. It keeps those since the as_of of a stale pane, which after an outage is far back:
// without them no such pane could be joined with another summary's. The caller holds the lock.
func (c *Collector) expireLandings() {
	before, needed, most := c.asOf-keepLandings.Milliseconds(), c.asOf, 0
	for l := range c.ledgers {
		needed, most = l.oldest(needed), max(most, len(l.landings))
	}
	if most < maxLandings && needed >= c.landedBefore {
		before = min(before, needed)
	}
	c.landedBefore = min(max(c.landedBefore, before), c.asOf)
	for l := range c.ledgers {
		for len(l.landings) > 0 && c.clock.At(l.landings[0].at).UnixMilli() < c.landedBefore { // They are in order of time.
			l.landings = slices.Delete(l.landings, 0, 1)
		}
	}
}

// landingsOf states a ledger's landings by the engine's clock. The caller holds the lock.
func (c *Collector) landingsOf(l *ledger) []pane.Landing {
	landings := make([]pane.Landing, len(l.landings))
	for i, own := range l.landings {
		landings[i] = pane.Landing{Spans: own.spans, At: c.clock.At(own.at).UnixMilli(), Pull: own.pull}
	}
	return append(landings, l.savedLandings...)
}

// lacksHistory reports whether some older pane of the bundle is not fresh, or some lane has yet to take back a problem.
func (b *bundle) lacksHistory(through int64) bool {
	return slices.ContainsFunc(b.ledgers, func(l *ledger) bool { return !l.fresh.Covers(l.older(through)) || l.lastProblem() != nil })
}

// findUnfinished brings each strand's list of the bundles that may lack history up to date. The picker looks for work after
// every change, and in a large plan nearly all bundles have none. The caller holds the lock for writing.
func (c *Collector) findUnfinished(g *generation) {
	if g.knowsUnfinished {
		return
	}
	g.knowsUnfinished = true
	for _, s := range g.strands {
		s.unfinished = slices.DeleteFunc(slices.Clone(s.bundles), func(b *bundle) bool { return !b.lacksHistory(c.through) })
	}
}

// reopenBundles must be called after each step in which a ledger may have come to lack history. The caller holds the lock.
func (c *Collector) reopenBundles() {
	for _, g := range c.generations {
		g.knowsUnfinished = false
	}
}

// A scan for history to pull that holds the lock for over slowScan, and finds none, is followed by a pause of pausePerScan times as long.
const slowScan, pausePerScan = time.Millisecond, 100

// awaitThrottled is await for a test that goes through all the bundles of a rollout.
func (c *Collector) awaitThrottled(ctx context.Context, done func() bool) error {
	for {
		var found bool
		var took time.Duration
		err := c.await(ctx, func() bool {
			began := time.Now()
			found = done()
			took = time.Since(began)
			return found || took > slowScan
		})
		if err != nil || found {
			return err
		}
		if !await.Sleep(ctx, min(pausePerScan*took, RetryAfter)) {
			return ctx.Err()
		}
	}
}
