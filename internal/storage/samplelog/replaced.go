package samplelog

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// agentFinder reads only who has written which sources of a log. It passes over what it cannot read, since the log may be broken.
type agentFinder struct {
	backedUp int64
	// agents has when each one last wrote each of its sources, by the source's hash.
	agents map[string]map[uint32]int64
	// newest has the time of each source's newest sample.
	newest map[uint32]int64
}

// FindAgents is the objectlog.RestoreOptions.FindWriters of a log of samples.
func FindAgents(backedUp int64) objectlog.WriterFinder {
	return &agentFinder{backedUp: backedUp, agents: map[string]map[uint32]int64{}, newest: map[uint32]int64{}}
}

func (f *agentFinder) Load(ctx context.Context, stored objectlog.Checkpoint, data bucket.Bucket) error {
	if len(stored.State) == 0 {
		return nil // The log has had no checkpoint yet.
	}
	c, err := decodeCheckpoint(stored.State)
	if err != nil {
		return err
	}
	var first error
	for piece, err := range readPieces(ctx, data, c.RollUps) {
		if err == nil {
			err = decodePiece(piece, f.noteRow)
		}
		first = cmp.Or(first, err)
	}
	return first
}

func (f *agentFinder) noteRow(r row) error {
	for _, w := range r.writers {
		f.note(w.Writer, r.name, w.wrote)
	}
	for _, e := range r.history {
		if len(e.written) > 0 {
			f.noteSample(r.name, e.written.Times().Hull().To, e.last.Time)
		}
	}
	return nil
}

func (f *agentFinder) Apply(r objectlog.Record) error {
	decoded, err := decodeRecord(r.Data)
	if err != nil {
		return nil
	}
	for _, u := range decoded.updates {
		f.note(decoded.writer, u.source, r.ID.Time)
		if u.addition.segment != nil {
			f.noteSample(u.source, u.addition.segment.Span().To, r.ID.Time)
		}
	}
	return nil
}

// noteSample passes over the samples that the backup has.
func (f *agentFinder) noteSample(name plan.Source, at, wrote int64) {
	if hash := header.HashSource(name); wrote >= f.backedUp {
		f.newest[hash] = max(f.newest[hash], at)
	}
}

func (f *agentFinder) note(writer header.Writer, name plan.Source, wrote int64) {
	if !mayOwe(writer, wrote, f.backedUp) {
		return
	}
	if f.agents[writer.ID] == nil {
		f.agents[writer.ID] = map[uint32]int64{}
	}
	sources, hash := f.agents[writer.ID], header.HashSource(name)
	sources[hash] = max(sources[hash], wrote)
}

func (f *agentFinder) Writers() objectlog.Writers {
	writers := objectlog.Writers{}
	for agent, sources := range f.agents {
		writes := objectlog.Writes{Sources: slices.Collect(maps.Keys(sources)), CopyBy: f.copyBy(sources), Newest: map[uint32]int64{}}
		for source, wrote := range sources {
			writes.LastWrote, writes.Newest[source] = max(writes.LastWrote, wrote), f.newest[source]
		}
		writers[agent] = writes
	}
	return writers
}

// copyBy returns the earliest time at which an agent stopped writing a source that the backup lacks samples of, or 0.
// An emptied agent refills each source that it writes, or says that it could not. It knows nothing of those that had ended.
func (f *agentFinder) copyBy(lastWrote map[uint32]int64) (earliest int64) {
	for _, wrote := range lastWrote {
		if wrote >= f.backedUp && (earliest == 0 || wrote < earliest) {
			earliest = wrote
		}
	}
	return earliest
}
