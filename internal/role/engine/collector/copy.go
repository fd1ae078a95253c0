package collector

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// An engine that lacks history, because it is a new holder or was away, copies it from another holder. Only what
// no holder offers is left to the lanes, which have the agents compute it.
//
// A copy is a pull like any other: it must reflect the engine's cursors as they were when its fetches began, and the fetches
// hear of every change after that. Suppose that a late write reached this engine's cursors a second ago, and the source has
// not had its round yet. The source's pane lacks the write and still counts as fresh there. If it were copied, no
// later round here would mention that write again. So the source first has to reach the cursors.

const (
	offerTimeout = 2 * time.Second
	ReachTimeout = 20 * time.Second
	// longestPass bounds how long fetches keep repairs waiting, and how many changes overtake them.
	longestPass = 30 * time.Second
	// askAgain is how soon the holders are asked again for panes that they did not have and the agents have yet to bring.
	askAgain = 10 * time.Second
	// chunksAtOnce lets the source read one chunk and this engine store another while a third is on the link.
	chunksAtOnce = 4
	// firstChunk is the width of a bundle's first chunk, whose size is not known. Each is at most chunkGrowth times the last.
	firstChunk, chunkGrowth = time.Minute, 8
	// tile is the time that one of the store's tiles has, for most summaries.
	tile = time.Hour
	// maxChunkSteps bounds a chunk however small its panes are, since saving each of its tiles goes through all that are unsaved.
	maxChunkSteps = 1440
)

// absent returns the history of which a ledger has no pane, and is pulling none.
func (l *ledger) absent(through int64) pane.Spans {
	return l.needed(l.older(through)).Subtract(l.coarse).Subtract(spansOf(l.stale))
}

// awaitsCopy reports whether a bundle lacks history that the other holders have not been asked for.
func (b *bundle) awaitsCopy(through int64) bool {
	return slices.ContainsFunc(b.ledgers, func(l *ledger) bool { return len(l.absent(through).Subtract(l.unoffered)) > 0 })
}

// runCopies copies what this engine lacks until ctx ends.
func (c *Collector) runCopies(ctx context.Context) {
	ctx = schedule.With(ctx, schedule.History)
	for asked := time.Now(); ctx.Err() == nil; {
		var ledgers []*ledger
		waiting, cancel := context.WithTimeout(ctx, askAgain)
		err := c.awaitThrottled(waiting, func() bool { ledgers = c.toCopy(time.Since(asked) >= askAgain); return len(ledgers) > 0 })
		cancel()
		if err == nil {
			c.copyPass(ctx, ledgers)
			asked = time.Now()
		}
	}
}

// toCopy returns the ledgers of each bundle that awaits a copy, or with again, that lacks any history. The holders of a
// staged generation all build it at once, and have nothing to give each other. The caller holds the lock.
func (c *Collector) toCopy(again bool) (ledgers []*ledger) {
	if c.completed == 0 {
		return nil
	}
	lacks := func(l *ledger) bool { return len(l.absent(c.through)) > 0 }
	for _, number := range slices.Sorted(maps.Keys(c.generations)) {
		g := c.generations[number]
		if c.listed(number).State == plan.Staged || !g.retired.IsZero() {
			continue
		}
		c.findUnfinished(g)
		for _, s := range g.strands {
			for _, b := range s.unfinished {
				if again && slices.ContainsFunc(b.ledgers, lacks) || b.awaitsCopy(c.through) {
					ledgers = append(ledgers, b.ledgers...)
				}
			}
		}
	}
	return ledgers
}

// source is another holder, and what it offers.
type source struct {
	peer   wire.Peer
	offers map[*ledger]pane.Spans
	// rate is the bytes a second that it sends, or 0 for no limit.
	rate int64
	// reached is closed once the source has reached the cursors and named its era, or has failed to.
	reached chan struct{}
	era     uint64
	err     error
	// given is how many transfers it has.
	given int
}

// transfer is what one source sends of one bundle, newest first. The collector's lock guards it.
type transfer struct {
	*source
	bundle  *bundle
	fetches []*paneFetch
	// left is what no chunk has asked for yet, and out counts the chunks under way.
	left pane.Spans
	out  int
	// width is that of the next chunk, and density the bytes for each millisecond of the last.
	width   int64
	density float64
}

// copyPass copies what the holders offer of some ledgers, for as long as a pass may take.
func (c *Collector) copyPass(ctx context.Context, ledgers []*ledger) {
	// A holder does not say whether its panes count beats, so such a bundle is pulled.
	mayCountBeats := map[*bundle]bool{}
	for _, l := range ledgers {
		mayCountBeats[l.bundle] = mayCountBeats[l.bundle] || pull.MaySelectBeats(l.summary)
	}
	sources := c.askOffers(ctx, slices.DeleteFunc(slices.Clone(ledgers), func(l *ledger) bool { return mayCountBeats[l.bundle] }))
	var transfers []*transfer
	var cursors []objectlog.Position
	c.update(func() {
		transfers = c.beginTransfers(ledgers, sources)
		for _, id := range slices.Sorted(maps.Keys(c.shards)) {
			cursors = append(cursors, c.shards[id].cursor)
		}
	})
	if len(transfers) == 0 {
		return
	}
	began, before := time.Now(), c.copied.Load()
	var workers sync.WaitGroup
	for _, s := range slices.DeleteFunc(sources, func(s *source) bool { return s.given == 0 }) {
		workers.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, ReachTimeout)
			defer cancel()
			s.era, s.err = ReachMethod.Call(ctx, c.peers, s.peer, cursors)
			close(s.reached)
		})
	}
	for range chunksAtOnce {
		workers.Go(func() {
			for _, t := range transfers {
				for ctx.Err() == nil && time.Since(began) < longestPass && c.copyChunk(ctx, t) {
				}
			}
		})
	}
	workers.Wait()
	c.update(func() {
		for _, t := range transfers {
			t.end()
		}
	})
	// The copies count as ready only after a round that began in a later millisecond.
	time.AfterFunc(2*time.Millisecond, c.RoundSoon)
	c.log.Info("copied panes from other engines", "bytes", c.copied.Load()-before, "took", time.Since(began).Round(time.Millisecond))
}

// askOffers asks the other holders of some ledgers what they have. One that does not answer offers nothing.
func (c *Collector) askOffers(ctx context.Context, ledgers []*ledger) (sources []*source) {
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	catalog := c.follower.Catalog()
	var asked sync.WaitGroup
	for _, n := range catalog.Nodes {
		if n.Tier != plan.Engine || n.ID == c.id || n.Down {
			continue
		}
		var held []*ledger
		var ids []SummaryID
		for _, l := range ledgers {
			if slices.Contains(catalog.Holders(l.summary), n.ID) {
				held = append(held, l)
				ids = append(ids, IDOf(l.summary))
			}
		}
		if len(held) == 0 {
			continue
		}
		s := &source{peer: wire.Peer{ID: n.ID, URL: n.URL}, rate: copyRate(c.self, n, c.puller.HistoryRate), offers: map[*ledger]pane.Spans{}, reached: make(chan struct{})}
		sources = append(sources, s)
		asked.Go(func() {
			if offers, err := offerMethod.Call(ctx, c.peers, s.peer, ids); err == nil && len(offers) == len(ids) {
				for i, l := range held {
					s.offers[l] = pane.Set(offers[i]...)
				}
			}
		})
	}
	asked.Wait()
	return sources
}

// copyRate is four fifths of the slower link. Unless both engines state theirs, it goes by the rate of history, which is meant
// to be two fifths. A missing copy is more urgent than a rollout, but on a full link queries queue. See journal/decisions/moving-copies.md.
func copyRate(a, b plan.Node, historyRate int64) int64 {
	return cmp.Or(int64(min(a.LinkMbits, b.LinkMbits))*1e6/8*4/5, 2*historyRate)
}

// beginTransfers begins fetches for all that is offered, and leaves the rest to the lanes. The ledgers of a bundle are
// next to each other. The caller holds the lock.
func (c *Collector) beginTransfers(ledgers []*ledger, sources []*source) (transfers []*transfer) {
	for i, first := range ledgers {
		if i > 0 && ledgers[i-1].bundle == first.bundle {
			continue
		}
		slices.SortStableFunc(sources, func(a, b *source) int { return cmp.Compare(a.given, b.given) })
		for _, s := range sources {
			t := &transfer{source: s, bundle: first.bundle, width: firstChunk.Milliseconds()}
			for _, l := range t.bundle.ledgers {
				for _, span := range l.needed(l.older(c.through)).Intersect(s.offers[l]) {
					t.fetches = append(t.fetches, l.beginFetch(span))
					t.left = t.left.Union(pane.Spans{span})
				}
			}
			if len(t.fetches) > 0 {
				transfers = append(transfers, t)
				s.given = s.given + 1
			}
		}
		for _, l := range first.bundle.ledgers {
			l.unoffered = l.needed(l.older(c.through))
		}
	}
	return transfers
}

// copyChunk copies the next chunk of a transfer, and reports whether there was one.
func (c *Collector) copyChunk(ctx context.Context, t *transfer) bool {
	c.mu.Lock()
	window, fetches, wants := t.next()
	expected := int64(t.density * float64(pane.Set(window).Length()))
	c.mu.Unlock()
	if window.Empty() {
		return false
	}
	<-t.reached
	ctx, cancel := context.WithTimeout(ctx, pullTimeout)
	defer cancel()
	var reply ExportReply
	err := t.err
	if err == nil && len(wants) > 0 {
		request := ExportRequest{Era: t.era, PlanID: fetches[0].ledger.summary.PlanID, Wants: wants}
		reply, err = ExportMethod.Call(c.puller.Pace(ctx, t.peer.ID, expected, t.rate), c.peers, t.peer, request)
	}
	var bytes int64
	if err == nil {
		refusal := c.processor.Do(ctx, schedule.Work{Kind: "import"}, func(context.Context) { bytes, err = c.publishChunk(t, fetches, wants, reply) })
		err = cmp.Or(refusal, err)
	}
	c.copied.Add(bytes)
	c.mu.Lock()
	isOver := c.endChunk(t, window, bytes, err)
	c.mu.Unlock()
	if isOver { // An update has every lane look through its bundles, which takes longer than a small chunk does.
		c.update(func() {})
	}
	c.store.Spill()
	return true
}

// endChunk takes in the outcome of a chunk, and reports whether that has ended its transfer. The caller holds the lock.
func (c *Collector) endChunk(t *transfer, window pane.Span, bytes int64, err error) (isOver bool) {
	chunkBytes := float64(c.batchBytes / chunksAtOnce)
	t.out--
	t.density = float64(bytes) / float64(pane.Set(window).Length())
	t.width = int64(min(chunkBytes/t.density, float64(chunkGrowth*t.width), t.safeWidth(chunkBytes)))
	lacking := pane.Set(window)
	if err != nil {
		c.log.Info("cannot copy panes", "from", t.peer.ID, "err", err)
		lacking, t.left = lacking.Union(t.left), nil
	}
	// What the source did not send after all is left to the lanes.
	for _, f := range t.fetches {
		l := f.ledger
		for _, span := range lacking {
			l.unoffered = l.unoffered.Union(pane.Set(l.summary.Grid.Snap(span).Intersect(f.span)).Subtract(l.fresh))
		}
	}
	isOver = len(t.left) == 0 && t.out == 0
	if isOver {
		t.end()
	}
	return isOver
}

// safeWidth returns the milliseconds that a chunk may cover, whatever the last one took. Older panes may be far larger than
// newer ones, so past one tile it goes by the disk that the plan has reserved.
func (t *transfer) safeWidth(chunkBytes float64) float64 {
	var density float64
	width := math.Inf(1)
	for _, l := range t.bundle.ledgers {
		density += float64(l.summary.Reserved[plan.Engine].Disk) / float64(max(1, l.summary.History))
		width = min(width, float64(maxChunkSteps*slices.Min(l.summary.Grid)))
	}
	if density == 0 {
		return float64(tile.Milliseconds())
	}
	return max(min(width, chunkBytes/density), float64(tile.Milliseconds()))
}

// next takes the newest chunk that is left, which stays within one tile, or else ends with a whole one. It returns the fetch of each want.
func (t *transfer) next() (window pane.Span, fetches []*paneFetch, wants []pull.Want) {
	if len(t.left) == 0 {
		return pane.Span{From: 1}, nil, nil
	}
	to := t.left.Hull().To
	tiles := pane.Grid{tile.Milliseconds()}
	from := to - max(t.width, time.Second.Milliseconds())
	if from < tiles.Floor(to-1) {
		from = tiles.Next(from - 1)
	}
	window = pane.Span{From: from + 1, To: to}
	t.left, t.out = t.left.Subtract(pane.Spans{window}), t.out+1
	for _, f := range t.fetches {
		if span := f.ledger.summary.Grid.Snap(window).Intersect(f.span); !span.Empty() {
			fetches = append(fetches, f)
			wants = append(wants, pull.Want{Key: f.ledger.summary.Key, Span: span})
		}
	}
	return window, fetches, wants
}

func (t *transfer) end() {
	for _, f := range t.fetches {
		f.abandon()
	}
}

// publishChunk stores what a source sent, and shows it to queries in one step.
func (c *Collector) publishChunk(t *transfer, fetches []*paneFetch, wants []pull.Want, reply ExportReply) (bytes int64, err error) {
	t.bundle.storing.Lock()
	defer t.bundle.storing.Unlock()
	if t.bundle.discarded {
		return 0, errNotHeld
	}
	c.mu.Lock()
	c.trackPositions(reply.Reflects...)
	c.noteGaps(reply.Gaps)
	c.mu.Unlock()
	stored := 0
	for _, p := range reply.Pieces {
		err = p.check(fetches, wants)
		if err != nil {
			break
		}
		if s := fetches[p.Want].ledger.summary; p.Blank {
			c.store.PutBlank(s, p.Span)
		} else {
			err = c.store.Import(s, p.Block)
			bytes += p.Block.Bytes()
		}
		if err != nil {
			break
		}
		stored++
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	landing := newLanding()
	for _, p := range reply.Pieces[:stored] {
		l := fetches[p.Want].ledger
		fetches[p.Want].part(p.Span).publish()
		l.recordLanding(p.Span, landing)
		l.panes, l.copied = c.store.Pin(l.summary.Key), landing.at
	}
	return bytes, err
}

// check refuses a piece unless it has every pane of its span, and that was asked for.
func (p exported) check(fetches []*paneFetch, wants []pull.Want) error {
	if p.Want >= 0 && p.Want < len(wants) {
		grid := fetches[p.Want].ledger.summary.Grid
		isAsked := !p.Span.Empty() && p.Span == grid.Snap(p.Span).Intersect(wants[p.Want].Span)
		if isAsked && (p.Blank || (p.Block != nil && slices.Equal(p.Block.Times, grid.Times(p.Span)))) {
			return nil
		}
	}
	return wire.Errorf(wire.Invalid, "the engine sent other panes than it was asked for")
}

// CopiedBytes returns the size of all the panes that have come from other engines.
func (c *Collector) CopiedBytes() int64 { return c.copied.Load() }
