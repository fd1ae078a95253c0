package objectlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// copiesDir holds a backup's objects. They lie under the store's own keys there, so that they pass for no store.
const copiesDir = "copies/"

// backupMark is the content of the object `backup`, which is written last.
type backupMark struct {
	Store descriptor `cbor:"1,keyasint"`
	Began int64      `cbor:"2,keyasint"`
	Logs  []savedLog `cbor:"3,keyasint"` // The catalog first.
	Nonce uint64     `cbor:"4,keyasint"`
}

// savedLog is one log of a backup. Its manifest's Head is the last record that the backup has.
type savedLog struct {
	Manifest manifest `cbor:"1,keyasint"`
	Files    []file   `cbor:"2,keyasint"`
	Damaged  []string `cbor:"3,keyasint"` // The keys of the Machine's objects that were missing or damaged in the store.
}

func (mark *backupMark) logBucket(backup bucket.Bucket, log int) bucket.Bucket {
	return bucket.WithPrefix(backup, copiesDir+mark.Store.Prefix+logDir(log))
}

// version returns the latest of its manifests' versions, so that whichever release can open the store can restore its backup.
func (mark *backupMark) version() (latest byte) {
	for _, log := range mark.Logs {
		latest = max(latest, log.Manifest.readIn)
	}
	return latest
}

// BackupInfo describes a backup.
type BackupInfo struct {
	Store StoreID
	// Began is when it began. It has every record that was acknowledged before then.
	Began   time.Time
	Objects int
	Bytes   int64
	// Damaged is the keys of the Machine's objects that were missing or damaged in the store. They are so in the backup too.
	Damaged []string
}

func (mark *backupMark) info() BackupInfo {
	info := BackupInfo{Store: mark.Store.ID, Began: time.UnixMilli(mark.Began)}
	for i, log := range mark.Logs {
		for _, key := range log.Damaged {
			info.Damaged = append(info.Damaged, mark.Store.Prefix+logDir(Catalog+i)+key)
		}
		info.Objects += len(log.Files)
		for _, f := range log.Files {
			info.Bytes += f.Size
		}
	}
	return info
}

// Backup copies the store, running or not, to an empty bucket, and verifies each object on the way. If it fails, the
// copy is no backup, and a second call keeps what the first has copied.
func (s *Store) Backup(ctx context.Context, to bucket.Bucket, progress Progress) (BackupInfo, error) {
	err := cmp.Or(s.checkNotUpgrading(ctx), checkBackupTarget(ctx, to))
	if err != nil {
		return BackupInfo{}, err
	}
	mark := &backupMark{Store: s.descriptor, Began: time.Now().UnixMilli(), Nonce: randomUint64()}
	for log := Catalog; log < s.descriptor.Settings.Logs; log++ {
		saved, err := backUpLog(ctx, s.logBucket(log), mark.logBucket(to, log), progress)
		if err != nil {
			return BackupInfo{}, fmt.Errorf("log %s: %w", logName(log), err)
		}
		mark.Logs = append(mark.Logs, saved)
	}
	err = cmp.Or(s.checkNotUpgrading(ctx), s.CheckUnchanged(ctx))
	if err != nil {
		return BackupInfo{}, err
	}
	return mark.info(), create(ctx, to, backupKey, encodeIn(mark.version(), backupMagic, mark))
}

func (s *Store) checkNotUpgrading(ctx context.Context) error {
	key, err := firstKey(ctx, s.root, UpgradingDir, "")
	if err != nil || key == "" {
		return err
	}
	return errors.New("the upgrade of this store has not finished, so a backup would lack history: wait for it, or run `terrace upgrade` again")
}

func checkBackupTarget(ctx context.Context, to bucket.Bucket) error {
	for object, err := range to.List(ctx, "", "") {
		if err != nil {
			return err
		}
		if object.Key == backupKey {
			return errors.New("a backup needs an empty place, and this one has a finished backup")
		}
		if !strings.HasPrefix(object.Key, copiesDir) {
			return fmt.Errorf("a backup needs an empty place, and this one has %q", object.Key)
		}
	}
	return nil
}

// backUpLog reads a log as a new owner would, but makes no claim.
func backUpLog(ctx context.Context, from, to bucket.Bucket, progress Progress) (savedLog, error) {
	unpin := pin(ctx, from)
	defer unpin()
	listed, err := listUnderOneManifest(ctx, from)
	if err != nil {
		return savedLog{}, err
	}
	m, copier := listed.manifest, newCopier(ctx, from, to, progress)
	head, err := queueLog(copier, listed)
	err = cmp.Or(copier.wait(), err)
	if err != nil {
		return savedLog{}, err
	}
	m.Head = head
	return savedLog{Manifest: *m, Files: copier.files, Damaged: copier.damaged}, checkStillNamed(ctx, from, copier.damaged)
}

// checkStillNamed tells objects that the store has lost from those that an owner deleted because no pin held it back.
func checkStillNamed(ctx context.Context, objects bucket.Bucket, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	m, err := newestManifest(ctx, objects, nil)
	if err != nil {
		return err
	}
	for _, key := range keys {
		_, folder, _ := parseKey(key)
		if !m.hasFolder(folder) {
			return fmt.Errorf("%s was replaced before it could be copied: try again", key)
		}
	}
	return nil
}

// queueLog gives a copier all the objects of a log, and returns the log's last record.
func queueLog(c *copier, listed listedLog) (RecordID, error) {
	m := listed.manifest
	replayed, err := replay(c.ctx, c.from, m, listed.segments, func(f fetched) error {
		if f.key != "" {
			c.store(f.key, f.object)
		}
		return nil
	})
	if err != nil {
		return RecordID{}, err
	}
	replayed.checkReaches(listed.acknowledged)
	if replayed.damage != "" {
		return RecordID{}, fmt.Errorf("%w: %s; try again once a raw node has run for a few minutes", ErrDamaged, replayed.damage)
	}
	for _, p := range m.Pages {
		key := historyDir + p.Name.String()
		object, err := read(c.ctx, c.from, key)
		if errors.Is(err, bucket.ErrNotFound) {
			continue // A log does without it.
		}
		if err != nil {
			return RecordID{}, err
		}
		c.store(key, object)
	}
	for folder, files := range m.Folders {
		for _, f := range files {
			f.Key = dataDir + folder + f.Key
			c.copyAsFound(f)
		}
	}
	return replayed.last, nil
}

// listedLog is a log as a backup finds it.
type listedLog struct {
	manifest *manifest
	segments segmentKeys
	// acknowledged is a Seq that the log had reached before the segments were listed.
	acknowledged uint64
}

// listUnderOneManifest returns a manifest, and the segments as they were listed while it was still the newest. So none
// that it needs had been trimmed, which would have passed for the end of the log.
func listUnderOneManifest(ctx context.Context, objects bucket.Bucket) (listedLog, error) {
	for range 20 {
		m, err := newestManifest(ctx, objects, nil)
		if err != nil {
			return listedLog{}, err
		}
		acknowledged, err := readEndNote(ctx, objects, m.Name.Epoch)
		if err != nil {
			return listedLog{}, err
		}
		segments, err := listSegments(ctx, objects)
		if err != nil {
			return listedLog{}, err
		}
		newest, err := newestManifestName(ctx, objects)
		if err != nil {
			return listedLog{}, err
		}
		if newest == m.Name {
			return listedLog{m, segments, acknowledged}, nil
		}
	}
	return listedLog{}, errors.New("its manifest changes faster than it can be listed")
}

// pin keeps a log's owners from deleting anything, until unpin is called or the process dies.
//
// A backup verifies all that it copies, so a pin only keeps it from failing. It therefore goes on if it cannot write
// one, as on a disk that is full or read-only.
func pin(ctx context.Context, objects bucket.Bucket) (unpin func()) {
	prefix := pinPrefix + randomHex(8) + "-"
	write := func(ctx context.Context, number int) { _ = create(ctx, objects, fmt.Sprint(prefix, number), nil) }
	write(ctx, 0)

	renewing, stop := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for number := 1; await.Sleep(renewing, pinLifetime/3); number++ {
			write(renewing, number)
		}
	})
	return func() {
		stop()
		renewer.Wait()
		deleteBestEffort(ctx, objects, prefix)
	}
}

// deleteBestEffort tries to delete objects that do no harm if they stay. It does so even if ctx has ended.
func deleteBestEffort(ctx context.Context, b bucket.Bucket, prefix string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 30*time.Second)
	defer cancel()
	_ = deleteAll(ctx, b, prefix)
}
