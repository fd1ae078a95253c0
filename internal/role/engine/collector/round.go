package collector

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/engine/clock"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// round asks every shard what has changed, and marks those panes as stale. If all answer, as_of becomes the time that it began.
// It goes by whatever catalog the engine has, since only the store says which shards there are.
//
// Invariant 5 of docs/design.md: the time is taken before the heads are read, and becomes as_of only once
// the changes of every shard, up to those heads, have marked their panes as stale.
func (c *Collector) round(ctx context.Context) error {
	var number int
	var sealEarly int64
	var knownGaps []query.Gap
	began := c.clock.Now()
	c.update(func() {
		c.rounds++
		c.roundBegan, c.demanded = began.UnixMilli(), false
		number = c.rounds
		sealEarly = c.sealEarly
		knownGaps = c.gaps
	})
	through := max(began.Add(-SealDelay).UnixMilli(), sealEarly)
	err := c.follower.Ready()
	if err != nil {
		return err
	}
	c.applyCatalog(ctx, c.follower.State())

	bounded, cancel := context.WithTimeout(schedule.With(ctx, schedule.Urgent), roundTimeout)
	defer cancel()
	sent := c.clock.Now()
	heads, err := c.readHeads(bounded)
	if err != nil {
		return err
	}
	offsets := c.controllerOffset()
	if c.clock.IsPrompt(sent) {
		offsets = append(offsets, c.clock.PeerOffset(sent, heads[0].Clock))
	}
	c.clock.ConfirmEarly(offsets)
	c.checkSavedCatalog.Do(func() { c.replaceRetired(ctx) })
	c.update(func() { c.noteHeads(heads) })
	headPositions := storeapi.PositionsOf(heads)
	err = c.confirmPositions(bounded, headPositions)
	if err != nil {
		return err
	}

	defer c.censusRoom.release()
	reports, offsets, err := c.askShards(bounded, heads, through, offsets)
	if pull.IsLost(err) {
		return err
	}
	shift := c.voteOnClock(offsets)
	if shift.Abs() > clock.Slack {
		c.RoundSoon()
		return fmt.Errorf("this engine's clock was %v off the cluster's; correcting for it", -shift.Round(time.Millisecond))
	}
	err = cmp.Or(err, c.clock.Check())
	if err != nil {
		return err
	}

	absent := census.New(reports...)
	c.update(func() {
		c.noteLateness()
		c.noteOverdueRepairs()
		c.asOf = began.Add(shift).UnixMilli()
		if c.completed == 0 {
			c.forgetSavedStamps()
		}
		c.completed = number
		c.through = through
		c.headPositions = headPositions
		c.reopenBundles()
		c.recordCensus(DatedCensus{AsOf: c.asOf, Through: through, Census: absent, shards: reports})
		c.closeGaps(knownGaps, heads)
		c.expireLandings()
		c.confirm()
		if !c.begun {
			// The first round learns nothing about earlier writes, so assume that their samples reach up to as_of.
			c.begun, c.written = true, max(c.written, c.asOf)
		}
	})
	c.trim(through)
	return nil
}

// controllerOffset returns the offset between a controller's clock and this engine's, or nothing if none has answered promptly.
func (c *Collector) controllerOffset() []time.Duration {
	before := c.clock.Now()
	theirs, ok := c.follower.PromptClock()
	if !ok {
		return nil
	}
	return []time.Duration{c.clock.PeerOffset(before, theirs.UnixMilli())}
}

// askShards brings each shard's cursor up to its log's head. It adds the aggregators' clock offsets to those given.
func (c *Collector) askShards(ctx context.Context, heads []header.Head, through int64, offsets []time.Duration) ([]census.Shard, []time.Duration, error) {
	var shards []header.Shard
	for _, head := range heads {
		shards = append(shards, head.Shards...)
	}
	reports, errs := make([]census.Shard, len(shards)), make([]error, len(shards))
	answers := make([]shardAnswer, len(shards))
	reportBytes := c.censusRoom.reserve(len(shards))
	clocks := map[string]time.Duration{}
	var asked sync.WaitGroup
	for i, s := range shards {
		asked.Go(func() {
			sent := c.clock.Now()
			reply, aggregator, err := c.puller.Changes(ctx, pull.ShardChangesRequest{
				Shard: s.ID, Region: s.Region, AtLeast: heads[s.ID%len(heads)].Position, After: c.cursorOf(s.ID), Stamp: c.stampOf(s.ID),
				Through: through, ReportBytes: reportBytes,
			})
			errs[i] = cmp.Or(err, reply.Sources.Check())
			if errs[i] != nil {
				return
			}
			reply.Sources = reply.Sources.CompletedBy(c.lastReportOf(s.ID))
			answers[i] = shardAnswer{s, aggregator, reply}
			reports[i] = census.Shard{Region: s.Region, Report: reply.Sources}
			offset, prompt := c.clock.PeerOffset(sent, reply.Clock), c.clock.IsPrompt(sent)
			c.mu.Lock()
			defer c.mu.Unlock()
			if prompt {
				clocks[aggregator] = offset
			}
		})
	}
	allOpinions := func() []time.Duration {
		c.mu.RLock()
		defer c.mu.RUnlock()
		return slices.AppendSeq(slices.Clone(offsets), maps.Values(clocks))
	}
	// A shard that hangs must not keep a starting engine from answering. Replies after clock.Slack have no vote anyway.
	early := time.AfterFunc(clock.Slack, func() { c.clock.ConfirmEarly(allOpinions()) })
	asked.Wait()
	early.Stop()
	c.apply(slices.DeleteFunc(answers, func(a shardAnswer) bool { return a.aggregator == "" }))
	lost := slices.IndexFunc(errs, pull.IsLost)
	if lost >= 0 {
		return nil, nil, errs[lost]
	}
	return reports, allOpinions(), cmp.Or(errs...)
}

// cursorOf returns the cursor to ask a shard's changes from.
func (c *Collector) cursorOf(id int) *objectlog.Position {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if s := c.shards[id]; s != nil {
		return new(s.cursor)
	}
	if c.begun {
		return &objectlog.Position{} // panes were built without this shard, so all that it ever wrote is a change
	}
	return nil
}

// lastReportOf returns what this engine last heard of a shard's sources.
func (c *Collector) lastReportOf(id int) census.Report {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if s := c.shards[id]; s != nil {
		return s.sources.After(c.clock.Now().UnixMilli() - c.asOf)
	}
	if c.completed > 0 {
		return census.Report{} // The shard has been made since the last round.
	}
	return census.Unknown
}

// shardAnswer is what an aggregator has said of a shard in a round.
type shardAnswer struct {
	header.Shard
	aggregator string
	reply      pull.ShardChangesReply
}

// apply moves some shards' cursors and marks the panes that their changes affect as stale, in one step.
// It takes them all together, since queries wait while it goes through the ledgers.
func (c *Collector) apply(answers []shardAnswer) {
	var changed pane.Changes
	for _, a := range answers {
		changed = changed.Merge(a.reply.Changed...)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, a := range answers {
		if c.shards[a.ID] == nil {
			c.shards[a.ID] = &shard{}
		}
		s := c.shards[a.ID]
		if s.aggregator != "" && s.aggregator != a.aggregator {
			c.log.Info("a shard has moved", "shard", a.ID, "from", s.aggregator, "to", a.aggregator)
		}
		s.region = a.Region
		s.sources = a.reply.Sources
		s.move(a.aggregator, a.reply)
		c.trackPositions(a.reply.Cursor)
	}
	if len(changed) == 0 {
		return
	}
	c.noteForRules(changed)
	c.written = max(c.written, changed.Times().Hull().To)
	c.reopenBundles()
	for l := range c.ledgers {
		l.markStale(changed, c.asOf)
	}
}

// trim frees the panes that have aged out. It keeps a minute more than coverage offers, for reads under way.
// It also forgets those that the disk has lost, so that lanes pull them again.
func (c *Collector) trim(through int64) {
	for l := range c.ledgers {
		before := l.history(through - time.Minute.Milliseconds()).From
		c.mu.Lock()
		l.drop(pane.Span{From: math.MinInt64 / 2, To: before - 1})
		l.revisions = l.revisions.from(before)
		c.dropLost(l)
		c.mu.Unlock()
		c.store.Trim(l.summary, before)
	}
}

// ConfirmClock has a controller confirm the engine's clock, if no node has yet. While the store is down, no round does.
func (c *Collector) ConfirmClock() {
	if c.clock.Check() != nil {
		c.clock.ConfirmEarly(c.controllerOffset())
		c.update(func() {})
	}
}
