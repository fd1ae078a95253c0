package samplelog

import (
	"fmt"
	"math"
	"slices"
	"time"
	"unique"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

const (
	// maxWriters is how many of a source's writers are remembered. The one that has been silent longest goes first.
	maxWriters = 256
	// hintSilence is how long the best hint must add nothing before another agent can take its place.
	hintSilence = 2 * time.Minute
)

// source is one source as of some record. Snapshots share it, so it is changed only on a copy. Its slices may
// share their arrays with older copies: only the newest copy appends to them, and none changes their elements.
type source struct {
	name plan.Source
	home home
	// first is its first record.
	first   objectlog.RecordID
	history history
	// historyBytes is about what that takes.
	historyBytes int
	mended       mended
	// writers are in the order of hints.
	writers []*writerRow
	// parts are its tail, oldest first.
	parts []part
	// blockChanges counts the times that blocks have gained or lost samples of it, since the log was opened.
	blockChanges int
	// latestInBlocks is a time that none of those samples is later than.
	latestInBlocks int64
	// idle means that it has no tail, and has had no record for a while.
	idle bool
}

func newSource(name plan.Source, h home) *source {
	return &source{name: name, home: h, latestInBlocks: math.MinInt64}
}

// noteBlocks must follow each change that gives blocks samples of the source. They have the periods up to cut.
func (s *source) noteBlocks(cut uint32) {
	s.blockChanges++
	s.latestInBlocks = s.latestTime(cut)
}

// mended is how many samples mending writes have added to a source, and when the last did.
type mended struct {
	samples uint64
	at      int64
}

// home is the shard of a source, and the writer whose shard that is.
type home struct {
	shard           int
	region, founder string
}

// writerRow is what a source knows of one writer.
type writerRow struct {
	header.Writer
	// wrote is when it last wrote. added is when it last wrote a new sample, or 0, and metrics are of that write.
	wrote, added int64
	metrics      pane.Metrics
	// since is the Seq of its first record. It is not stored, so it is 0 if that was before the last roll-up that the owner loaded.
	since uint64
}

func (w *writerRow) isHint() bool { return w.Address != "" && w.added != 0 }

func (s *source) copy() *source {
	c := *s
	c.parts = slices.Clone(s.parts)
	return &c
}

func (s *source) newest() objectlog.RecordID {
	if len(s.history) == 0 {
		return objectlog.RecordID{}
	}
	return s.history[len(s.history)-1].last
}

// part returns nil if the source has no samples in the period.
func (s *source) part(period uint32) *part {
	for i := range s.parts {
		if s.parts[i].period == period {
			return &s.parts[i]
		}
	}
	return nil
}

// bytes returns about what the source takes for its tail, and apart from that.
func (s *source) bytes() (tail, table int64) {
	for i := range s.parts {
		tail += s.parts[i].bytes
	}
	return tail, int64(512 + len(s.name) + s.historyBytes + 192*len(s.writers))
}

// latestTime returns a time that no sample of a period, or of one before it, is later than.
func (s *source) latestTime(period uint32) int64 {
	latest := int64(math.MinInt64)
	for i := range s.history {
		if s.history[i].period > period {
			continue
		}
		for _, change := range s.history[i].written {
			latest = max(latest, change.Spans.Hull().To)
		}
	}
	return latest
}

// extend adds to the tail.
func (s *source) extend(a addition) error {
	s.idle = false
	if s.part(a.period) == nil {
		s.parts = append(s.parts, part{period: a.period})
	}
	err := s.part(a.period).extend(a)
	if err != nil {
		return fmt.Errorf("samples of %.200q are %w", s.name, err)
	}
	return nil
}

// note adds the header of a new record.
func (s *source) note(id objectlog.RecordID, writer header.Writer, e entry) {
	s.idle = false
	e.last = id
	e.first = id.Seq
	e.began = id.Time
	e.writer = unique.Make(writer)
	if len(s.history) == 0 {
		s.first = id
	}
	s.historyBytes += s.history.share(&e)
	s.history = append(s.history, e)
	s.noteWriter(e)
}

// mayHideWriter reports whether an entry may have a record of a writer that it does not name, since it names only the last.
func (s *source) mayHideWriter(e entry, writerID string) bool {
	if writerID == "" || e.first == e.last.Seq {
		return false
	}
	return slices.ContainsFunc(s.writers, func(w *writerRow) bool { return w.ID == writerID && w.since < e.last.Seq })
}

// noteWriter keeps the hints in the order in which they first added samples. The best one gives way only
// to an agent that has taken over its metrics: a host that moves changes the hint, and a ruler does not.
func (s *source) noteWriter(e entry) {
	row := &writerRow{since: e.first}
	writers := slices.Clone(s.writers)
	at := slices.IndexFunc(writers, func(w *writerRow) bool { return w.ID == e.writer.Value().ID })
	if at >= 0 {
		*row = *writers[at]
		writers = slices.Delete(writers, at, at+1)
	}
	if !row.isHint() {
		at = len(writers)
	}
	row.wrote = e.last.Time
	if len(e.written) > 0 || !row.isHint() {
		row.Writer = e.writer.Value()
	}
	if len(e.written) > 0 {
		row.added = e.last.Time
		row.metrics = e.written[0].Metrics
		best := slices.IndexFunc(writers[:at], (*writerRow).isHint)
		if best >= 0 && row.isHint() && row.succeeds(writers[best]) {
			at = best
		}
	}
	writers = slices.Insert(writers, at, row)
	if len(writers) > maxWriters {
		oldest := slices.MinFunc(writers, func(a, b *writerRow) int { return int(a.wrote - b.wrote) })
		writers = slices.DeleteFunc(writers, func(w *writerRow) bool { return w == oldest })
	}
	s.writers = writers
}

func (w *writerRow) succeeds(other *writerRow) bool {
	return distance(w.added, other.added) > hintSilence.Milliseconds() && other.metrics.Meets(w.metrics)
}
