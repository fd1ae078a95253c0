package collector

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

// restore takes up a checkpoint, before the first round.
func (c *Collector) restore(keeper statefile.Keeper[Checkpoint]) {
	saved, err := keeper.Load()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.log.Warn("rebuilding all summaries", "err", err)
	}
	if err != nil || saved.Version < oldestCheckpoint || saved.Version > checkpointVersion {
		return
	}
	c.disk.most = saved.DefaultDisk
	// Even with no panes, the positions show a store that has gone back.
	c.trackPositions(saved.Reflects...)
	if saved.Previous != nil && saved.Previous.Stamp == c.store.Stamp() {
		saved = *saved.Previous
		c.trackPositions(saved.Reflects...)
	}
	// An older manifest may lack writes behind the cursors, and a newer one may reflect positions that are not kept.
	if c.store.Stamp() != saved.Stamp || saved.Plans != plan.Version {
		return
	}
	saved.Previous = nil
	c.begun = true
	c.written = saved.Written
	c.restored, c.saved = &saved, &saved
	// Sources that have since returned would count as silent, so an old checkpoint could make a region look lost.
	isRecent := saved.Round != nil && c.clock.Now().UnixMilli()-saved.Round.AsOf < census.BehindFor
	for id, cursor := range saved.Shards {
		c.shards[id] = &shard{cursor: cursor, sources: census.Unknown}
		if silent, found := saved.Silent[id]; found && isRecent {
			c.shards[id].sources = silent
		}
	}
	// An as_of in the future shows that one of the two runs has a wrong clock.
	if saved.Round != nil && saved.Round.AsOf <= c.clock.Now().UnixMilli() {
		c.restoreRound(saved.Round)
	}
}

// restoreRound dates the saved panes, so that they can be drawn while no round ends.
func (c *Collector) restoreRound(round *SavedRound) {
	c.asOf, c.through = round.AsOf, round.Through
	c.forgottenBefore, c.landedBefore = round.ForgottenBefore, round.LandedBefore
	c.gaps = round.Gaps
	for _, saved := range round.Censuses {
		c.recordCensus(DatedCensus{AsOf: saved.AsOf, Through: saved.Through, Census: census.New(saved.Shards...), shards: saved.Shards, restored: true})
	}
}

// load reads a summary's files, and returns a ledger with the panes that the checkpoint describes. The files name their plan.
//
// Invariant 22 of docs/design.md: a restart keeps whatever could be served at the last checkpoint.
func (c *Collector) load(s *plan.Summary) *ledger {
	loaded := c.store.Load(s)
	l := &ledger{summary: s, forgottenBefore: c.forgottenBefore, panes: c.store.Pin(s.Key), revisions: newRevisions()}
	if c.restored == nil || !c.restored.HidesBeats && pull.MaySelectBeats(s) {
		return l
	}
	i := slices.IndexFunc(c.restored.Fresh, func(held Held) bool { return held.Key == s.Key })
	if i < 0 {
		return l
	}
	held := c.restored.Fresh[i]
	blank := l.panes.CoarseBlank()
	l.fresh = loaded.Intersect(held.Spans)
	lost := s.Grid.Coarse(held.Coarse.Subtract(blank)).Subtract(loaded)
	l.coarse = held.Coarse.Subtract(coarseMinutes(lost))
	for _, run := range held.Stale {
		kept := loaded.Intersect(run.Spans).Union(s.Grid.Coarse(blank.Intersect(run.Spans)))
		l.stale = addRun(l.stale, kept, min(run.AsOf, c.asOf))
	}
	l.savedLandings = held.Landings
	return l
}

// forgetSavedStamps is for the end of the first round. From then on, no answer depends on the clock of an earlier run.
// The caller holds the lock.
func (c *Collector) forgetSavedStamps() {
	c.landedBefore = c.asOf
	c.censuses = slices.DeleteFunc(slices.Clone(c.censuses), func(kept DatedCensus) bool { return kept.restored })
	for l := range c.ledgers {
		l.stale = addRun(nil, spansOf(l.stale), 0)
		l.savedLandings = nil
	}
}

// replaceRetired is for the first round that reaches the store. That round would otherwise make the saved panes of a retired generation fresh.
func (c *Collector) replaceRetired(ctx context.Context) {
	isReplaced, err := c.follower.ReplaceRetired(ctx)
	if err != nil {
		c.log.Warn("cannot tell whether the saved plans are still in use", "err", err)
	}
	if isReplaced {
		c.log.Info("the saved plans have been retired; taking the present ones from the raw store")
		c.applyCatalog(ctx, c.follower.State())
	}
}
