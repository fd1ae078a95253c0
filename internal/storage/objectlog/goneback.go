package objectlog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// A bucket may go back to a snapshot under a running owner. What the owner remembers then no longer describes the bucket:
// its manifest would name objects that are gone, and its sweep would delete the ones that have returned.
// So it acknowledges, commits and deletes only while the bucket has what it last wrote. Otherwise it stops, and leaves
// a note from which the next owner makes a gap.

// errGoneBack stops an owner whose bucket lacks something that it wrote.
var errGoneBack = fmt.Errorf("%w, or the bucket has gone back", ErrDeposed)

// leaveWithin bounds the last requests of such an owner.
const leaveWithin = 10 * time.Second

// setbackNoteKey is that of the id of a record which the bucket may have lost. The epoch is that of the bucket's newest manifest.
func setbackNoteKey(epoch uint64) string { return beatKey(epoch) + "-setback" }

// exists reports whether an object is there, even if it is damaged.
func exists(ctx context.Context, b bucket.Bucket, key string) (bool, error) {
	err := pacesOf(b).reads.retry(ctx, 0, func(ctx context.Context) error {
		body, err := b.Get(ctx, key, 0, 1)
		if errors.Is(err, bucket.ErrTooShort) || errors.Is(err, bucket.ErrUnreadable) {
			return nil
		}
		if err != nil {
			return err
		}
		_, _ = io.Copy(io.Discard, body) // The connection can then be used again.
		return body.Close()
	})
	if errors.Is(err, bucket.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

func (l *Log) manifestInForce() *manifest {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.manifest
}

// checkSegmentKept fails if the bucket lacks a segment of this owner's, or else the manifest that has made it needless.
// The zero storedSegment stands for the start of the epoch.
func (l *Log) checkSegmentKept(ctx context.Context, s storedSegment) error {
	if l.manifestInForce().hasSegment(s.name) {
		found, err := exists(ctx, l.objects, s.key)
		if found || err != nil {
			return err
		}
		if l.manifestInForce().hasSegment(s.name) {
			return fmt.Errorf("%w: it lacks %s", errGoneBack, s.key)
		}
	}
	return l.checkManifestKept(ctx)
}

// checkManifestKept fails if the bucket lacks the manifest in force.
func (l *Log) checkManifestKept(ctx context.Context) error {
	for {
		m := l.manifestInForce()
		err := l.checkKept(ctx, m)
		if err == nil || m == l.manifestInForce() { // Otherwise this owner may have deleted it meanwhile.
			return err
		}
	}
}

func (l *Log) checkKept(ctx context.Context, m *manifest) error {
	var failure error
	for index := range manifestCopies {
		found, err := exists(ctx, l.objects, copyKey(manifestDir, m.Name, index))
		if found {
			return nil
		}
		failure = errors.Join(failure, err)
	}
	if failure != nil {
		return failure
	}
	gone := fmt.Errorf("%w: it lacks the manifest %s", errGoneBack, m.Name)
	names, err := manifestNames(ctx, l.objects)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(names, func(n name) bool { return !l.isUncommitted(n, m) }) {
		return gone
	}
	// Every snapshot has a manifest, so the bucket has lost these objects alone. The log would not open again without them.
	err = l.checkFilesKept(ctx, m, slices.Collect(maps.Keys(m.Folders)))
	if errors.Is(err, ErrDamaged) {
		return gone
	}
	if err != nil {
		return err
	}
	return m.write(ctx, l.objects)
}

// isUncommitted reports whether a manifest is this owner's, and later than the one in force.
func (l *Log) isUncommitted(n name, inForce *manifest) bool {
	return n.Epoch == l.epoch && (inForce.Name.Epoch < l.epoch || n.Number > inForce.Name.Number)
}

// checkFilesKept returns ErrDamaged if the bucket lacks a file of some of a manifest's folders.
func (l *Log) checkFilesKept(ctx context.Context, m *manifest, folders []string) error {
	// Reads are quicker than listings, and a folder has few files.
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelRequests)
	for _, folder := range folders {
		for _, f := range m.Folders[folder] {
			group.Go(func() error {
				key := dataDir + folder + f.Key
				found, err := exists(ctx, l.objects, key)
				if found || err != nil {
					return err
				}
				return fmt.Errorf("%w: the bucket has lost %s", ErrDamaged, key)
			})
		}
	}
	return group.Wait()
}

// stopIfGoneBack stops the Log if an error says that the bucket has gone back. It returns the error for the caller.
func (l *Log) stopIfGoneBack(err error) error {
	if !errors.Is(err, errGoneBack) {
		return err
	}
	ctx, cancel := context.WithTimeout(bucket.WithReserve(context.Background()), leaveWithin)
	defer cancel()
	if l.Err() == nil {
		failure := l.leave(ctx)
		if failure != nil {
			l.options.Logger.Warn("Could not tell the next owner that the bucket has gone back.", "err", failure)
		}
	}
	l.stop(err)
	return l.Err()
}

// leave takes back any manifest that has landed on top of an earlier state, and notes how far the log had come.
// It does nothing if the log has a later owner, which may have deleted what this one misses.
func (l *Log) leave(ctx context.Context) error {
	inForce := l.manifestInForce()
	names, err := manifestNames(ctx, l.objects)
	if err != nil {
		return err
	}
	var strays []string
	for ; len(names) > 0 && l.isUncommitted(names[len(names)-1], inForce); names = names[:len(names)-1] {
		for index := range manifestCopies {
			strays = append(strays, copyKey(manifestDir, names[len(names)-1], index))
		}
	}
	if len(names) == 0 || names[len(names)-1].Epoch > l.epoch {
		return nil
	}
	newest := names[len(names)-1]
	if newest != inForce.Name && len(strays) > 0 {
		err := retry(ctx, func(ctx context.Context) error { return l.objects.Delete(ctx, strays...) })
		if err != nil {
			return err
		}
	}
	note := encode(beatMagic, l.Applied().Position.RecordID)
	return retry(ctx, func(ctx context.Context) error {
		return bucket.PutBytes(ctx, l.objects, setbackNoteKey(newest.Epoch), note)
	})
}

// findSetback returns the gap for a record that an earlier owner has noted as it left, or nil if none is needed.
// The manifest's Head must be the end of the log.
func (l *Log) findSetback(ctx context.Context, ended *manifest) (*storedGap, error) {
	noted, err := load[RecordID](ctx, l.objects, beatMagic, setbackNoteKey(ended.Name.Epoch))
	if isLost(err) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if noted.Seq == 0 || ended.reaches(*noted) || slices.ContainsFunc(ended.Gaps, func(g storedGap) bool { return g.explains(*noted) }) {
		return nil, nil
	}
	return l.gapForLost(ended, *noted), nil
}
