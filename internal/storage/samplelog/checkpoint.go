package samplelog

import (
	"context"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

// checkpointVersion is the version of a checkpoint and its roll-ups. Version 1 only lacks some keys, and 2 has no drafts.
const checkpointVersion = 3

// firstGradedVersion is the first whose logs gave HA pairs their grades.
const firstGradedVersion = 3

// checkpoint is the State of an objectlog.Checkpoint.
//
// Its roll-ups give the tail and the table of sources as of Through. Its archive may be newer than that, but for Cut.
type checkpoint struct {
	Version int                `cbor:"version"`
	Through objectlog.RecordID `cbor:"through"`
	RollUps []rollUp           `cbor:"roll_ups"`
	Archive archive            `cbor:"archive"`
}

// rollUp describes one roll-up.
type rollUp struct {
	// Each of Folders has all its objects.
	Folders [2]string `cbor:"folders"`
	Pieces  int       `cbor:"pieces"`
	// Full says that it has every source with all its headers. Of the roll-ups before it, only samples are read.
	Full bool `cbor:"full"`
	// Metadata says that it has all the log's metadata.
	Metadata bool `cbor:"metadata"`
	// Period is the latest that it has samples of.
	Period uint32 `cbor:"period"`
	// After is the record that its own follow, if they are only writes. It is zero if it may have headers of blocks.
	After objectlog.RecordID `cbor:"after,omitzero"`
}

// saved is what the checkpoint in force holds, apart from its archive.
type saved struct {
	through objectlog.RecordID
	rollUps []rollUp
	// metadataChanges is families.changes as of the last roll-up.
	metadataChanges int
}

// maxPieces bounds what a checkpoint can make a reader allocate.
const maxPieces = 1 << 16

func decodeCheckpoint(data []byte) (checkpoint, error) {
	var c checkpoint
	err := wire.Decoder.Unmarshal(data, &c)
	if err != nil {
		return c, fmt.Errorf("the checkpoint is %w: %w", segment.ErrMalformed, err)
	}
	if c.Version < 1 || c.Version > checkpointVersion {
		return c, fmt.Errorf("the log has a checkpoint in format %d, and this release reads only up to format %d", c.Version, checkpointVersion)
	}
	c.Archive.Ungraded = c.Archive.Ungraded || c.Version < firstGradedVersion
	c.Version = checkpointVersion
	for _, meta := range slices.Concat(c.Archive.Blocks, c.Archive.Staged, c.Archive.Undescribed) {
		err := meta.Validate()
		if err != nil {
			return c, err
		}
	}
	if slices.ContainsFunc(c.RollUps, func(r rollUp) bool { return r.Pieces < 0 || r.Pieces > maxPieces }) {
		return c, fmt.Errorf("the checkpoint is %w", segment.ErrMalformed)
	}
	return c, nil
}

// writeCheckpoint must be called with l.saving held.
func (l *Log) writeCheckpoint(ctx context.Context, next saved, a archive) error {
	data, err := cbor.Marshal(checkpoint{Version: checkpointVersion, Through: next.through, RollUps: next.rollUps, Archive: a})
	if err != nil {
		return err
	}
	c := objectlog.Checkpoint{Through: next.through.Seq, State: data}
	for _, r := range next.rollUps {
		c.Folders = append(c.Folders, r.Folders[:]...)
	}
	for _, meta := range slices.Concat(a.Blocks, a.Staged, a.Undescribed) {
		c.Folders = append(c.Folders, meta.Folder)
	}
	err = l.objects.Checkpoint(ctx, c)
	if err != nil {
		return err
	}
	l.saved = next
	return nil
}

// changeArchive makes a change to the archive durable, and then visible. It writes nothing but a checkpoint, so it works
// on a full disk. edit is called twice, and an import may adopt blocks in between.
func (l *Log) changeArchive(ctx context.Context, edit func(*archive)) error {
	err := l.saving.Enter(ctx)
	if err != nil {
		return err
	}
	defer l.saving.Leave()
	s := l.current()
	next := s.archive
	edit(&next)
	// Only a record has the headers of these blocks yet. If that is lost, they must not show.
	settled := without(next.Blocks, s.adopted)
	next.Staged = slices.Concat(next.Staged, without(next.Blocks, settled))
	next.Blocks = settled
	err = l.writeCheckpoint(ctx, l.saved, next)
	if err != nil {
		return err
	}
	l.change(func(s *state) { edit(&s.archive) })
	return nil
}
