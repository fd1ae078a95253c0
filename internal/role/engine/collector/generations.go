package collector

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/catalog"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// linger is how long a retired generation, or a copy that has moved, stays readable for engines that have not heard yet.
const linger = 10 * time.Second

// maxGenerations is how many of one track the planner leaves room for.
const maxGenerations = 2

// generation is what this engine holds of one plan. Only rounds change it, so they may read it without the lock.
type generation struct {
	plan  *plan.Plan
	track plan.Track
	// ledgers are those of the summaries and partitions that this engine holds.
	ledgers []*ledger
	byKey   map[pane.Key]*ledger
	// dropped are ledgers that were given up while a pull was under way. Until that has ended, the summary is
	// not taken up again: the pull could land on top of a fresher pane that the new ledger knows nothing of.
	dropped map[pane.Key]*ledger
	bundles map[pull.Together]*bundle
	// classes has the bundles that each live lane pulls.
	classes map[pull.Class][]*bundle
	// minutesBegan is when the live lane of the class Minutes began the pull that it has under way, or zero.
	minutesBegan time.Time
	// strandOf has the strand of each of the plan's summaries, and strands those of which some bundle is held.
	strandOf []*pull.Strand
	strands  []*heldStrand
	// knowsUnfinished is unset by a round, and set by findUnfinished.
	knowsUnfinished bool
	// hasOlderPanes is set once this engine has had the first pass of all the history from before begunAt. See noteFirstPass.
	hasOlderPanes bool
	// begunAt is the newest time that was sealed when history was first looked for, or 0.
	begunAt int64
	// pulling ends when the generation is retired.
	pulling context.Context
	stop    context.CancelFunc
	retired time.Time
	// reported needs no lock.
	reported atomic.Pointer[reported]
}

// applyCatalog starts collecting what the catalog gives this engine, and lets go of the rest.
func (c *Collector) applyCatalog(ctx context.Context, state catalog.State) {
	c.retire(state)
	for _, number := range slices.Sorted(maps.Keys(state.Plans)) {
		g := c.generations[number]
		if g == nil {
			listed, _ := state.Catalog.Numbered(number)
			g = &generation{
				plan: state.Plans[number], track: listed.Track, byKey: map[pane.Key]*ledger{}, dropped: map[pane.Key]*ledger{},
				bundles: map[pull.Together]*bundle{}, classes: map[pull.Class][]*bundle{}, strandOf: pull.StrandsOf(state.Plans[number]),
			}
			g.pulling, g.stop = context.WithCancel(ctx)
		}
		var gained []*ledger
		for _, s := range c.missing(g, state.Catalog) {
			gained = append(gained, c.load(s))
		}
		c.update(func() {
			c.generations[number] = g
			for _, l := range gained {
				c.addLedger(g, l)
			}
			g.release(c.id, state.Catalog)
		})
	}
	c.update(func() { c.restored = nil })
	c.store.Release(func(key pane.Key) bool {
		g := c.generations[key.Generation]
		return g != nil && g.byKey[key] == nil && g.dropped[key] == nil
	})
	c.store.LimitShared(c.sharedPart())
}

// retire stops the generations that state lacks. One lingers only while it takes no room from those that state has.
func (c *Collector) retire(state catalog.State) {
	held := map[plan.Track]int{}
	for number := range state.Plans {
		listed, _ := state.Catalog.Numbered(number)
		held[listed.Track]++
	}
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(c.generations))) {
		g := c.generations[number]
		if p := state.Plans[number]; p != nil {
			// The number has come back, as after a restore. Nothing that was held under it is used again.
			if p.ID != g.plan.ID || !g.retired.IsZero() {
				c.discard(number)
				c.store.Drop(func(other uint64) bool { return other != number })
			}
			continue
		}
		if g.retired.IsZero() {
			c.update(func() { g.retired = time.Now() })
			g.stop()
		}
		held[g.track]++
		if held[g.track] > maxGenerations || time.Since(g.retired) > linger {
			c.discard(number)
		}
	}
	c.puller.Received.Keep(state.Plans)
	c.store.Drop(func(number uint64) bool { return c.generations[number] != nil || state.Plans[number] != nil })
}

// discard forgets a generation. Once it returns, no pull or copy stores a pane of it.
func (c *Collector) discard(number uint64) {
	g := c.generations[number]
	g.stop()
	for _, b := range g.bundles {
		b.storing.Lock()
		b.discarded = true
		b.storing.Unlock()
	}
	c.update(func() { delete(c.generations, number) })
}

// missing returns what the catalog gives this engine of a generation, and it has yet to take up.
func (c *Collector) missing(g *generation, catalog *plan.Catalog) (summaries []*plan.Summary) {
	for s := range g.plan.Held() {
		if g.byKey[s.Key] == nil && g.dropped[s.Key] == nil && slices.Contains(catalog.Holders(s), c.id) {
			summaries = append(summaries, s)
		}
	}
	return summaries
}

// HasGained reports whether the next round will have something new to take up.
func (c *Collector) HasGained(state catalog.State) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for number := range state.Plans {
		if g := c.generations[number]; g == nil || len(c.missing(g, state.Catalog)) > 0 {
			return true
		}
	}
	return false
}

// addLedger adds a ledger to its bundle, and sees that lanes pull it. The caller holds the lock.
func (c *Collector) addLedger(g *generation, l *ledger) {
	together, class := pull.TogetherWith(l.summary), pull.ClassOf(l.summary)
	if g.bundles[together] == nil {
		if g.classes[class] == nil {
			c.startLiveLane(g, class)
		}
		b := &bundle{strand: c.holdStrand(g, g.strandOf[l.summary.Key.Summary])}
		g.bundles[together] = b
		g.classes[class] = append(g.classes[class], b)
		b.strand.bundles = append(b.strand.bundles, b)
	}
	g.reported.Store(nil)
	l.bundle, g.knowsUnfinished = g.bundles[together], false
	g.ledgers = append(g.ledgers, l)
	l.bundle.ledgers = append(l.bundle.ledgers, l)
	g.byKey[l.summary.Key] = l
}

// holdStrand returns the generation's record of a strand, and sees that it is pulled. The caller holds the lock.
func (c *Collector) holdStrand(g *generation, of *pull.Strand) *heldStrand {
	if i := slices.IndexFunc(g.strands, func(s *heldStrand) bool { return s.Strand == of }); i >= 0 {
		return g.strands[i]
	}
	if len(g.strands) == 0 {
		c.startPastPicker(g)
	}
	g.strands = append(g.strands, &heldStrand{Strand: of})
	return g.strands[len(g.strands)-1]
}

// release gives up the ledgers that the catalog has given to others for longer than linger. The caller holds the lock.
func (g *generation) release(self string, catalog *plan.Catalog) {
	for _, l := range g.ledgers {
		switch {
		case slices.Contains(catalog.Holders(l.summary), self):
			l.moved = time.Time{}
		case l.moved.IsZero():
			l.moved = time.Now()
		case time.Since(l.moved) > linger:
			delete(g.byKey, l.summary.Key)
			g.dropped[l.summary.Key] = l
			l.bundle.ledgers = slices.DeleteFunc(l.bundle.ledgers, func(other *ledger) bool { return other == l })
		}
	}
	g.ledgers = slices.DeleteFunc(g.ledgers, func(l *ledger) bool { return g.byKey[l.summary.Key] != l })
	maps.DeleteFunc(g.dropped, func(_ pane.Key, l *ledger) bool { return len(l.fetches) == 0 })
}

// sharedPart returns the part of their plans' shared room that summaries may borrow here. It is less than all on an
// engine that has taken over copies, which their plan had set no room aside for.
func (c *Collector) sharedPart() float64 {
	var own, shared int64
	for _, g := range c.generations {
		if !g.retired.IsZero() {
			continue
		}
		var most int64
		for _, l := range g.ledgers {
			r := l.summary.Reserved[plan.Engine]
			own, most = own+r.Bytes, max(most, r.Shared)
		}
		shared += most
	}
	return min(1, max(0, 2*plan.EngineShare*float64(c.budget)-float64(own))/float64(max(shared, 1)))
}

// listed returns the catalog's record of a generation, which is zero if it has none.
func (c *Collector) listed(generation uint64) plan.Generation {
	g, _ := c.follower.Catalog().Numbered(generation)
	return g
}

// InstalledTracks are those with the queries that users have installed.
var InstalledTracks = [...]plan.Track{plan.Large, plan.Small}
