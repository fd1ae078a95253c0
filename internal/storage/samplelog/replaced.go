package samplelog

import (
	"context"
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// agentFinder reads only who has written to a log. It passes over what it cannot read, since the log may be broken.
type agentFinder struct {
	backedUp int64
	agents   map[string]bool
}

// FindAgents is the objectlog.RestoreOptions.FindWriters of a log of samples.
func FindAgents(backedUp int64) objectlog.WriterFinder {
	return &agentFinder{backedUp: backedUp, agents: map[string]bool{}}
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
		f.note(w.Writer, w.wrote)
	}
	return nil
}

func (f *agentFinder) Apply(r objectlog.Record) error {
	decoded, err := decodeRecord(r.Data)
	if err == nil && len(decoded.updates) > 0 { // No agent resends metadata.
		f.note(decoded.writer, r.ID.Time)
	}
	return nil
}

func (f *agentFinder) note(writer header.Writer, wrote int64) {
	if mayOwe(writer, wrote, f.backedUp) {
		f.agents[writer.ID] = true
	}
}

func (f *agentFinder) Writers() []string { return slices.Collect(maps.Keys(f.agents)) }
