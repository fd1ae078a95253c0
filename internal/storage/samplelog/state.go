package samplelog

import (
	"fmt"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

// state is what a log's durable records add up to. A clone is cheap, and later changes never show in it.
type state struct {
	// applied is the last record that it reflects.
	applied  objectlog.RecordID
	sources  sourceTable
	shards   []shard
	families families
	archive
	// adopted has the blocks that records have adopted since the last roll-up, oldest first.
	adopted []blocks.Meta

	// lastBlockHeaders is the Seq of the newest record, since the log was opened, whose headers describe blocks.
	lastBlockHeaders uint64
	// removals counts the sources that were removed since the log was opened.
	removals int
}

// archive is the part of the state that a checkpoint holds directly: which blocks there are, and what they stand for.
type archive struct {
	Blocks []blocks.Meta `cbor:"blocks"`
	// Staged are the blocks of imports whose records have not been applied. Nothing reads them.
	Staged []blocks.Meta `cbor:"staged"`
	// Undescribed are damaged blocks that have no headers. See undescribed.go.
	Undescribed []blocks.Meta `cbor:"undescribed,omitempty"`
	// Cut is the last period whose samples are in blocks. The tail has the next, and during a cut the one after too.
	Cut uint32 `cbor:"cut"`
	// Retention is in milliseconds, or 0 to keep everything. It has deleted the samples before Forgotten.
	Retention int64 `cbor:"retention"`
	Forgotten int64 `cbor:"forgotten"`
	// RetentionSetDuring has the ids of the gaps that were open when an admin last set the retention.
	RetentionSetDuring []string `cbor:"retention_set_during,omitempty"`
	// RetentionOffered is the last retention that OfferRetention took note of.
	RetentionOffered int64 `cbor:"retention_offered,omitzero"`
	// RetentionCarried says that an upgrade has set the retention, and that no raw node has served the log since.
	RetentionCarried bool `cbor:"retention_carried,omitzero"`
	// Limits are as an admin set them, without defaults. LimitsSet is when, in Unix milliseconds, or 0 if that is not known.
	Limits    cardinality.Limits `cbor:"limits,omitzero"`
	LimitsSet int64              `cbor:"limits_set,omitzero"`
	// LimitsHeld is a time at which limits with no LimitsSet were in force: when the log was first opened by this release, or when
	// a restore carried them over.
	LimitsHeld int64     `cbor:"limits_held,omitzero"`
	TeamSizes  teamSizes `cbor:"team_sizes,omitzero"`
	// Ungraded says that an earlier release may have stored slow HA pairs, and that they have yet to get their grades.
	Ungraded bool `cbor:"ungraded,omitzero"`
}

type shard struct {
	id     int
	region string
	newest objectlog.RecordID
}

func (s *state) clone() *state {
	s.sources.share()
	s.families.byName.share()
	c := *s
	return &c
}

// edit returns a copy of a source to change and put back, or a new source.
func (s *state) edit(name plan.Source, h home) *source {
	if old := s.sources.get(name); old != nil {
		return old.copy()
	}
	return newSource(name, h)
}

func (s *state) put(src *source) {
	s.sources.set(src)
	if len(src.history) == 0 {
		return
	}
	at, found := slices.BinarySearchFunc(s.shards, src.home.shard, func(s shard, id int) int { return s.id - id })
	switch {
	case !found:
		s.shards = slices.Insert(slices.Clone(s.shards), at, shard{src.home.shard, src.home.region, src.newest()})
	case s.shards[at].newest.Seq < src.newest().Seq:
		s.shards = slices.Clone(s.shards)
		s.shards[at].newest = src.newest()
	}
}

func (s *state) remove(src *source) {
	s.sources.delete(src.name)
	s.removals++
}

// apply is the only step that adds to what reads show. It is the same for a new record and for a replayed one.
func (s *state) apply(id objectlog.RecordID, r *record) error {
	for i := range r.updates {
		u := &r.updates[i]
		src := s.edit(u.source, u.home)
		u.home = src.home
		u.previous = src.newest()
		e := entry{period: s.Cut + 1, written: u.written, revised: u.revised}
		switch {
		case u.addition.segment != nil:
			if u.addition.period <= s.Cut || u.addition.period > s.Cut+2 {
				return fmt.Errorf("%w: samples of period %d follow the cut of period %d", segment.ErrMalformed, u.addition.period, s.Cut)
			}
			err := src.extend(u.addition)
			if err != nil {
				return err
			}
			e.period = u.addition.period
			if e.written == nil {
				d := &src.part(e.period).dictionary
				e.written, e.revised = describe(u.addition.segment, u.keepsPast, func(_ uint32, ref segment.Ref) segment.Traits { return d.Traits(ref) })
			}
		case len(r.adopted) > 0:
			e.period = 0
		}
		if u.mended > 0 {
			src.mended = mended{samples: src.mended.samples + u.mended, at: id.Time}
		}
		src.note(id, r.writer, e)
		if len(r.adopted) > 0 {
			src.noteBlocks(s.Cut)
		}
		if src.isImported() {
			src.history = src.history.thinned(id.Time) // Roll-ups leave imported sources as they are.
		}
		s.put(src)
	}
	for _, folder := range r.adopted {
		// In a replay, retention may have deleted the block already.
		at := slices.IndexFunc(s.Staged, func(m blocks.Meta) bool { return m.Folder == folder })
		if at >= 0 {
			s.Blocks = append(slices.Clip(s.Blocks), s.Staged[at])
			s.adopted = append(slices.Clip(s.adopted), s.Staged[at])
			s.Staged = without(s.Staged, s.Staged[at:at+1])
		}
	}
	for _, d := range r.descriptions {
		s.families.add(d, id.Time)
	}
	if r.writer == importer {
		s.lastBlockHeaders = id.Seq
	}
	s.applied = id
	return nil
}

func without(all, some []blocks.Meta) []blocks.Meta {
	return slices.DeleteFunc(slices.Clone(all), func(m blocks.Meta) bool { return slices.Contains(some, m) })
}
