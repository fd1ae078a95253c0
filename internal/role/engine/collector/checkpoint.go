package collector

import (
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

const (
	CheckpointEvery = 2 * time.Minute
	// checkpointVersion is the format in docs/formats/state-files.md.
	checkpointVersion = 3
	// oldestCheckpoint is the version of release 0.4.0. Earlier checkpoints have no positions, and state no version.
	oldestCheckpoint = 2
	// savedCensusBytes is the most that one census takes in a checkpoint.
	savedCensusBytes = 1 << 20
)

// Checkpoint ties the panes on disk to the positions that they reflect. However old it is, the next round confirms those
// and finds what has changed since. Until that round ends, the panes have the as_of with which they were saved.
type Checkpoint struct {
	Version int
	// Plans is the plan.Version of the release that evaluated the panes, which names its rules for HA pairs.
	Plans int
	// HidesBeats is unset in a checkpoint of 0.5.0, whose panes may count the beats of HA pairs.
	HidesBeats bool `cbor:",omitempty"`
	// Shards has the cursor of each, and Reflects stands for those and for all that the panes have beyond them.
	Shards   map[int]objectlog.Position
	Reflects []objectlog.Position
	Fresh    []Held
	// Silent has the last report of each shard that has silent sources, less its overdue ones.
	Silent map[int]census.Report `cbor:",omitempty"`
	// Written is the newest sample time behind the cursors, whose pane a wait must still see.
	Written int64
	// Stamp identifies the manifest that has these panes.
	Stamp int64
	// DefaultDisk is the highest default budget that the engine has had.
	DefaultDisk int64 `cbor:",omitempty"`
	// Round is nil in version 2.
	Round *SavedRound `cbor:",omitempty"`
	// Previous is the checkpoint of the manifest before. It counts if the engine died before it replaced that manifest.
	Previous *Checkpoint `cbor:",omitempty"`
}

// Held is the panes of one summary.
type Held struct {
	Key pane.Key
	// Spans are the fresh panes.
	Spans pane.Spans
	// Coarse are the spans of which only the coarse steps are held, and fresh. Release 0.5.0 ignores them, and pulls them again.
	Coarse pane.Spans `cbor:",omitempty"`
	Stale  []pane.Run `cbor:",omitempty"`
	// Landings are those that no round has confirmed.
	Landings []pane.Landing `cbor:",omitempty"`
}

// SavedRound is what an answer from saved panes must state. The collector has fields of the same names.
type SavedRound struct {
	AsOf, Through                 int64
	ForgottenBefore, LandedBefore int64
	Gaps                          []query.Gap `cbor:",omitempty"`
	Censuses                      []SavedCensus
}

// SavedCensus is a DatedCensus on disk.
type SavedCensus struct {
	AsOf, Through int64
	Shards        []census.Shard
}

// runCheckpoints saves a checkpoint now and then, and when ctx ends.
func (c *Collector) runCheckpoints(ctx context.Context, keeper statefile.Keeper[Checkpoint]) {
	for ctx.Err() == nil {
		await.Sleep(ctx, CheckpointEvery)
		if err := c.Save(keeper); err != nil {
			c.log.Warn("cannot save summaries; a restart will rebuild more of them", "err", err)
		}
	}
}

// Save takes four steps. Wherever the engine dies, the disk has a manifest and a checkpoint that belong together.
//
//  1. It notes the ledgers, so the disk will have each pane at least as fresh as the checkpoint says.
//  2. The store writes the panes, and chooses those of its next manifest.
//  3. It notes what those panes may reflect beyond the ledgers, and writes the checkpoint together with the previous one.
//  4. The store replaces its manifest.
func (c *Collector) Save(keeper statefile.Keeper[Checkpoint]) error {
	draft := c.beginCheckpoint()
	if draft == nil {
		return nil
	}
	var saved *Checkpoint
	err := c.store.FlushWith(func(stamp int64) error {
		saved = c.finishCheckpoint(draft, stamp)
		if saved == nil {
			return nil
		}
		both := *saved
		both.Previous = c.saved
		return keeper.Save(both)
	})
	if err == nil {
		c.saved = saved
	}
	return err
}

// draftCheckpoint is what a save notes before the panes are written.
type draftCheckpoint struct {
	Checkpoint
	began time.Time
	era   uint64
	// ledgers has one for each of Fresh.
	ledgers  []*ledger
	censuses []DatedCensus
}

// beginCheckpoint returns nil if the era has had no round.
func (c *Collector) beginCheckpoint() *draftCheckpoint {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.completed == 0 {
		return nil
	}
	draft := &draftCheckpoint{began: time.Now(), era: c.era, Checkpoint: Checkpoint{
		Version: checkpointVersion, Plans: plan.Version, HidesBeats: true, Written: c.written, Shards: map[int]objectlog.Position{},
		Silent: map[int]census.Report{}, Round: &SavedRound{AsOf: c.asOf, Through: c.through, Gaps: c.gaps},
	}}
	for id, s := range c.shards {
		draft.Shards[id] = s.cursor
		if silent, hasAny := s.sources.OnlySilent(); hasAny {
			draft.Silent[id] = silent.Within(savedCensusBytes / int64(len(c.shards)))
		}
	}
	oldest := c.asOf
	for l := range c.ledgers {
		draft.ledgers = append(draft.ledgers, l)
		draft.Fresh = append(draft.Fresh, Held{Key: l.summary.Key, Spans: l.fresh, Coarse: l.coarse, Stale: slices.Clone(l.stale)})
		oldest = l.oldest(oldest)
	}
	draft.censuses = slices.DeleteFunc(slices.Clone(c.censuses), func(kept DatedCensus) bool { return kept.AsOf < oldest })
	return draft
}

// finishCheckpoint returns nil if the panes have been dropped since the draft began.
func (c *Collector) finishCheckpoint(draft *draftCheckpoint, stamp int64) *Checkpoint {
	checkpoint, round := draft.Checkpoint, draft.Round
	checkpoint.Stamp = stamp
	checkpoint.DefaultDisk = c.disk.highest()
	for i, l := range draft.ledgers {
		held := &checkpoint.Fresh[i]
		held.Landings = c.landingsToSave(l, oldestOf(held.Stale, round.AsOf), draft.began)
	}
	for _, kept := range draft.censuses {
		round.Censuses = append(round.Censuses, kept.toSave())
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.era != draft.era {
		return nil
	}
	checkpoint.Reflects = slices.Clone(c.reflected)
	round.ForgottenBefore, round.LandedBefore = c.forgottenBefore, c.landedBefore
	forgotten := slices.DeleteFunc(slices.Clone(round.Gaps), func(gap query.Gap) bool { return gapIndex(c.gaps, gap.ID) >= 0 })
	round.Gaps = slices.Concat(forgotten, c.gaps)
	return &checkpoint
}

// landingsToSave returns a ledger's landings from asOf on. Those that came after the save began name no pull,
// since the manifest may have the panes that they replaced.
func (c *Collector) landingsToSave(l *ledger, asOf int64, began time.Time) (unconfirmed []pane.Landing) {
	l.bundle.storing.Lock() // Each pane that has been put then has its landing.
	defer l.bundle.storing.Unlock()
	c.mu.RLock()
	defer c.mu.RUnlock()
	for i, landing := range c.landingsOf(l) {
		if !l.landings[i].at.Before(began) {
			landing.Pull = 0
		}
		if landing.At >= asOf {
			unconfirmed = append(unconfirmed, landing)
		}
	}
	return unconfirmed
}

func (c DatedCensus) toSave() SavedCensus {
	saved := SavedCensus{AsOf: c.AsOf, Through: c.Through, Shards: slices.Clone(c.shards)}
	for i, shard := range saved.Shards {
		saved.Shards[i].Report = shard.Within(savedCensusBytes / int64(len(c.shards)))
	}
	return saved
}
