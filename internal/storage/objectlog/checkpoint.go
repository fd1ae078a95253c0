package objectlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// Checkpoint is a Machine's state, which stands for the records up to one.
type Checkpoint struct {
	// Through is the Seq of the last record that the state reflects.
	Through uint64
	// State is stored in each manifest, so anything large belongs in a folder.
	State []byte
	// Folders is all the folders of Data that the state needs. Each must be open, or be named by the last checkpoint.
	Folders []string
}

func (m *manifest) checkpoint() Checkpoint {
	return Checkpoint{Through: m.Base.Seq, State: bytes.Clone(m.State), Folders: slices.Sorted(maps.Keys(m.Folders))}
}

// Checkpoint stores a Machine's state, so that the records up to it, and the folders that it no longer names, can be
// deleted. Appends and reads go on meanwhile, and it works on a full folder.
//
// After an error the last checkpoint stays in force here, but a successor may load either.
func (l *Log) Checkpoint(ctx context.Context, c Checkpoint) error {
	return l.updateManifest(ctx, func(ctx context.Context, next *manifest) error {
		err := l.setCheckpoint(next, c)
		if err != nil {
			return err
		}
		inForce := l.manifestInForce().Folders
		added := slices.DeleteFunc(slices.Clone(c.Folders), func(folder string) bool { return inForce[folder] != nil })
		err = l.checkFilesKept(ctx, next, added)
		if err != nil {
			return err
		}
		return l.compactHistory(ctx, next)
	})
}

func (l *Log) setCheckpoint(next *manifest, c Checkpoint) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.Through < next.Base.Seq {
		return fmt.Errorf("a checkpoint through record %d is older than the last, through %d", c.Through, next.Base.Seq)
	}
	if c.Through > next.Base.Seq {
		if searchSpans(l.tail, c.Through) == len(l.tail) {
			return fmt.Errorf("a checkpoint through record %d is ahead of the log, which ends at %d", c.Through, l.head.Seq)
		}
		next.advanceBase(l.tail, c.Through)
		next.Head = l.tail[len(l.tail)-1].last
	}
	next.State = bytes.Clone(c.State)
	next.Folders = make(map[string][]file, len(c.Folders))
	for _, folder := range c.Folders {
		files, err := l.finishFolder(folder)
		if err != nil {
			return err
		}
		next.Folders[folder] = files
	}
	return nil
}

// updateManifest writes a manifest with the present head and gaps, and with any other change.
func (l *Log) updateManifest(ctx context.Context, change func(context.Context, *manifest) error) error {
	ctx, cancel := l.whileOpen(ctx)
	defer cancel()
	err := l.manifestGate.Enter(ctx)
	if err != nil {
		return context.Cause(ctx)
	}
	defer l.manifestGate.Leave()
	err = l.Err()
	if err != nil {
		return err
	}
	next := l.draftManifest()
	if change != nil {
		err := change(ctx, next)
		if err != nil {
			return err
		}
	}
	err = l.commitManifest(ctx, next)
	if err != nil {
		return err
	}
	l.sweepWanted.Send()
	return nil
}

// draftManifest must be called with manifestGate held.
func (l *Log) draftManifest() *manifest {
	n := l.newName()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropClearedGaps()
	next := *l.manifest
	next.Name = n
	next.Gaps = l.gaps
	if len(l.tail) > 0 {
		next.Head = l.tail[len(l.tail)-1].last
	}
	return &next
}

// commitManifest puts a manifest in force. Once it has passed the fence, every successor loads it or a later one.
// It must be called with manifestGate held, unless the Log is not serving yet.
func (l *Log) commitManifest(ctx context.Context, next *manifest) error {
	err := l.checkManifestKept(ctx)
	if err != nil {
		return l.stopIfGoneBack(err)
	}
	l.manifestInDoubt = true
	err = next.write(ctx, l.objects)
	if errors.Is(err, bucket.ErrExists) {
		l.stop(errCloned)
		return l.Err()
	}
	if err != nil {
		return err
	}
	err = l.awaitLook(ctx, func(round *fenceRound) { round.hasManifest = true })
	if err != nil {
		return err
	}
	l.manifestInDoubt = false

	l.mu.Lock()
	defer l.mu.Unlock()
	l.manifest = next
	l.tail = slices.Clone(l.tail[searchSpans(l.tail, next.Base.Seq+1):])
	return nil
}

func (l *Log) newName() name {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counter++
	return name{Epoch: l.epoch, Number: l.counter}
}

// whileOpen returns a context that also ends when the Log stops, with Err as its cause.
func (l *Log) whileOpen(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	detach := context.AfterFunc(l.ctx, func() { cancel(l.Err()) })
	return ctx, func() {
		detach()
		cancel(nil)
	}
}
