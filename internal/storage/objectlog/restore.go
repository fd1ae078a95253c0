package objectlog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// ErrStoreExists means that a restore would replace a store, and was not told to.
var ErrStoreExists = errors.New("there is a store here already")

// RestoreOptions say how to restore a backup.
type RestoreOptions struct {
	// Drill gives the copy a new id, so that no node of the original takes it for its own store.
	Drill bool
	// Replace lets the backup take the place of a store. Any owners of that stop, and its objects are left as they are.
	Replace bool
	// Inherit and FindWriters may be nil.
	Inherit     Inherit
	FindWriters FindWriters
	Progress    Progress
}

// RestoreInfo describes a restore.
type RestoreInfo struct {
	Backup BackupInfo
	// Store is the id of the store that was made.
	Store StoreID
	// Unused is the prefixes of former stores, and of unfinished restores of other backups. Nothing reads or deletes them.
	Unused []string
	// Inherited says that every log of samples has inherited from the one that it replaced.
	Inherited bool
}

// restoreMark is the content of the object `restoring`, which keeps a node that finds no store from making an empty one.
type restoreMark struct {
	Backup uint64 `cbor:"1,keyasint"` // The backup's nonce.
	Prefix string `cbor:"2,keyasint"` // Where it is being copied to.
}

// Restore makes a store of a backup, with a gap in each log. It changes no store that is there until it has copied and
// verified the whole backup. If it fails or is killed after that, no store opens there until a restore has succeeded.
// A second call keeps what the first has copied.
func Restore(ctx context.Context, backup, to bucket.Bucket, options RestoreOptions) (RestoreInfo, error) {
	mark, err := readBackupMark(ctx, backup)
	if err != nil {
		return RestoreInfo{}, err
	}
	err = checkRestoreTarget(ctx, to, mark, options)
	if err != nil {
		return RestoreInfo{}, err
	}
	err = checkBucket(ctx, to)
	if err != nil {
		return RestoreInfo{}, err
	}
	d := newDescriptor(mark.Store.Settings)
	if !options.Drill {
		d.ID, d.Key = mark.Store.ID, mark.Store.Key
	}
	d.Prefix, err = markRestoring(ctx, to, restoreMark{Backup: mark.Nonce, Prefix: d.Prefix})
	if err != nil {
		return RestoreInfo{}, err
	}
	unused, err := otherPrefixes(ctx, to, d.Prefix)
	if err != nil {
		return RestoreInfo{}, err
	}
	store := newStore(to, d)
	err = store.copyFrom(ctx, backup, mark, options.Progress)
	if err != nil {
		return RestoreInfo{}, fmt.Errorf("%w; what was copied stays under %s for a second try", err, d.Prefix)
	}
	replaced := mark.replacedIn(ctx, to)
	inherited := options.Inherit != nil && mark.inheritFrom(ctx, replaced, options.Inherit)
	// From here on the former owners acknowledge nothing, so the gaps cover all that they did.
	placeholder, err := withdrawStore(ctx, to, restoreMark{Backup: mark.Nonce, Prefix: d.Prefix}, options)
	if err != nil {
		return RestoreInfo{}, err
	}
	err = store.beginRestoredLogs(ctx, mark, mark.writersOf(ctx, replaced, options), options)
	if err != nil {
		return RestoreInfo{}, err
	}
	err = store.publish(ctx, placeholder)
	if err != nil {
		return RestoreInfo{}, err
	}
	_ = to.Delete(ctx, restoringKey) // It means nothing beside a store.
	return RestoreInfo{Backup: mark.info(), Store: d.ID, Unused: unused, Inherited: inherited}, nil
}

// withdrawStore puts a restore's mark in the place of any object `store`. It returns what that then holds, or nil.
// It deletes nothing, since a deletion that arrived late would remove the restored store.
func withdrawStore(ctx context.Context, b bucket.Bucket, mark restoreMark, options RestoreOptions) ([]byte, error) {
	placeholder := encode(restoreMagic, mark)
	present, err := read(ctx, b, storeKey)
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return nil, nil
	case err != nil && !errors.Is(err, bucket.ErrUnreadable):
		return nil, err
	case !options.Replace && !isRestoreMark(present):
		return nil, ErrStoreExists
	case err != nil:
		return placeholder, bucket.PutBytes(ctx, b, storeKey, placeholder) // It is a folder, where no write is late.
	}
	return placeholder, replace(ctx, b, storeKey, present, placeholder)
}

func isRestoreMark(object []byte) bool {
	_, err := openEnvelope(restoreMagic, object)
	return err == nil
}

// markRestoring returns the prefix to restore under. That of an earlier try serves if the try got no further than
// copying the same backup, since no owner can then have used it.
func markRestoring(ctx context.Context, to bucket.Bucket, fresh restoreMark) (prefix string, err error) {
	earlier, err := load[restoreMark](ctx, to, restoreMagic, restoringKey)
	if err != nil && !isLost(err) {
		return "", err
	}
	if err == nil && earlier.Backup == fresh.Backup {
		manifests, err := list(ctx, to, earlier.Prefix+logDir(Catalog)+manifestDir)
		if err != nil || len(manifests) == 0 {
			return earlier.Prefix, err
		}
	}
	object := encode(restoreMagic, fresh)
	return fresh.Prefix, retry(ctx, func(ctx context.Context) error { return bucket.PutBytes(ctx, to, restoringKey, object) })
}

// otherPrefixes returns the prefixes under storesDir, but for one. It lists only the start of each.
func otherPrefixes(ctx context.Context, b bucket.Bucket, own string) ([]string, error) {
	var others []string
	for after := ""; ; {
		key, err := firstKey(ctx, b, storesDir, after)
		if err != nil || key == "" {
			return others, err
		}
		prefix := prefixOf(key)
		if prefix != own && !slices.Contains(others, prefix) {
			others = append(others, prefix)
		}
		after = max(key, prefix+storeKey) // That is the last key of a store.
	}
}

// HasReplaced reports whether a restore has put the store in the place of another, whose objects are still there.
func (s *Store) HasReplaced(ctx context.Context, former StoreID) (bool, error) {
	prefixes, err := otherPrefixes(ctx, s.root, s.descriptor.Prefix)
	if err != nil {
		return false, err
	}
	for _, prefix := range prefixes {
		d, err := load[descriptor](ctx, s.root, storeMagic, prefix+storeKey)
		if err != nil && !isLost(err) {
			return false, err
		}
		if err == nil && d.ID == former {
			return true, nil
		}
	}
	return false, nil
}

func readBackupMark(ctx context.Context, backup bucket.Bucket) (*backupMark, error) {
	object, err := read(ctx, backup, backupKey)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, errors.New("there is no finished backup here: only `terrace backup` makes one")
	}
	if err != nil {
		return nil, err
	}
	mark, err := decodeBackupMark(object)
	if err != nil {
		return nil, fmt.Errorf("the backup's object %q: %w", backupKey, err)
	}
	return mark, nil
}

func decodeBackupMark(object []byte) (*backupMark, error) {
	mark, err := decode[backupMark](backupMagic, object)
	if err != nil {
		return nil, err
	}
	valid := mark.Store.Settings.validate() == nil && len(mark.Logs) == 1+mark.Store.Settings.Logs
	for _, log := range mark.Logs {
		valid = valid && log.Manifest.valid()
		for _, f := range log.Files {
			valid = valid && fs.ValidPath(mark.Store.Prefix+f.Key)
		}
	}
	if !valid {
		return nil, fmt.Errorf("%w: malformed content", ErrDamaged)
	}
	return mark, nil
}

func checkRestoreTarget(ctx context.Context, to bucket.Bucket, mark *backupMark, options RestoreOptions) error {
	_, err := read(ctx, to, backupKey)
	if err == nil {
		return errors.New("the place to restore to holds a backup: give another")
	}
	if !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	present, err := Open(ctx, to)
	switch {
	case errors.Is(err, ErrNoStore):
		return nil
	case err != nil && !errors.Is(err, ErrDamaged):
		return err
	case !options.Replace:
		return ErrStoreExists
	case err == nil && options.Drill && present.ID() == mark.Store.ID:
		return errors.New("a drill must not replace the store that the backup is of: give another place")
	default:
		return nil
	}
}

func (s *Store) copyFrom(ctx context.Context, backup bucket.Bucket, mark *backupMark, progress Progress) error {
	for i, saved := range mark.Logs {
		log := Catalog + i
		copier := newCopier(ctx, mark.logBucket(backup, log), s.logBucket(log), progress)
		for _, f := range saved.Files {
			copier.copy(f)
		}
		err := copier.wait()
		if err != nil {
			return fmt.Errorf("copying log %s of the backup: %w", logName(log), err)
		}
	}
	return nil
}

// beginRestoredLogs gives each log a gap, which waits for some writers besides those that the backup knows.
func (s *Store) beginRestoredLogs(ctx context.Context, mark *backupMark, found map[int]testimony, options RestoreOptions) error {
	detail := "restored from the backup of " + time.UnixMilli(mark.Began).UTC().Format(time.RFC3339)
	for i, saved := range mark.Logs {
		log, m := Catalog+i, saved.Manifest
		gap := newGap(log, Restored, detail, m.Head.Time)
		gap.BackedUp, gap.IsDrill = mark.Began, options.Drill
		gap.Roster = found[log].writers.asRoster(gap.Written)
		gap.Roster.HasReplaced = found[log].isWhole
		gap.WholeAt = m.wholeAt(min(mark.Began, m.Head.Time))
		err := s.beginLog(ctx, log, m.nextEpoch(m.Name.Epoch+1, gap))
		if err != nil {
			return err
		}
	}
	return nil
}
