package samplelog

import (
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
}

// FindAgents is the objectlog.RestoreOptions.FindWriters of a log of samples.
func FindAgents(backedUp int64) objectlog.WriterFinder {
	return &agentFinder{backedUp: backedUp, agents: map[string]map[uint32]int64{}}
}

func (f *agentFinder) Load(ctx context.Context, stored objectlog.Checkpoint, data bucket.Bucket) error {
	c, err := decodeCheckpoint(stored.State)
	if err != nil {
		return ctx.Err()
	}
	for piece, err := range readPieces(ctx, data, c.RollUps) {
		if err == nil {
			_ = decodePiece(piece, f.noteRow)
		}
	}
	return ctx.Err()
}

func (f *agentFinder) noteRow(r row) error {
	for _, w := range r.writers {
		f.note(w.Writer, r.name, w.wrote)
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
	}
	return nil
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
		writers[agent] = objectlog.Writes{Sources: slices.Collect(maps.Keys(sources)), CopyBy: f.copyBy(sources)}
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
