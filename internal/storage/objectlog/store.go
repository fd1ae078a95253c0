package objectlog

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

const (
	// Catalog is the number of the one log that every store has besides its data logs, which count from 0.
	Catalog = -1
	// MaxLogs is the most data logs that a store can have.
	MaxLogs = 1024

	// firstEpoch is the epoch in which a log is made. It has no owner.
	firstEpoch = 1
	// parallelRequests bounds how many requests one job has under way.
	parallelRequests = 16
)

// Settings are fixed when a store is made.
type Settings struct {
	// Logs is the number of data logs.
	Logs int `cbor:"1,keyasint"`
	// SourceLabels are kept for the caller, who assigns records to logs by them.
	SourceLabels []string `cbor:"2,keyasint"`
}

func (s Settings) validate() error {
	if s.Logs < 1 || s.Logs > MaxLogs {
		return fmt.Errorf("a store has 1 to %d logs, not %d", MaxLogs, s.Logs)
	}
	for _, label := range s.SourceLabels {
		if !utf8.ValidString(label) {
			return fmt.Errorf("the source label %q is not UTF-8", label)
		}
	}
	return nil
}

// descriptor is the content of the object `store`.
type descriptor struct {
	ID       StoreID  `cbor:"1,keyasint"`
	Prefix   string   `cbor:"2,keyasint"` // All other objects lie under it. Each restore takes a new one.
	Key      []byte   `cbor:"3,keyasint"` // Signs positions.
	Settings Settings `cbor:"4,keyasint"`
}

func newDescriptor(settings Settings) descriptor {
	return descriptor{
		ID:       StoreID(randomHex(8)),
		Prefix:   storesDir + time.Now().UTC().Format("20060102T150405Z-") + randomHex(6) + "/",
		Key:      randomBytes(32),
		Settings: settings,
	}
}

// Store is the logs in one bucket. It holds no resources, and is safe for concurrent use.
type Store struct {
	root       bucket.Bucket
	descriptor descriptor
	object     []byte // The object `store`, as it was when the store was opened.
	paces      paces
}

func newStore(root bucket.Bucket, d descriptor) *Store {
	return &Store{root: root, descriptor: d, object: encode(storeMagic, d)}
}

// Open returns the store in a bucket, or ErrNoStore.
func Open(ctx context.Context, b bucket.Bucket) (*Store, error) {
	object, err := read(ctx, b, storeKey)
	if errors.Is(err, bucket.ErrNotFound) || isRestoreMark(object) {
		return nil, ErrNoStore
	}
	if err != nil {
		return nil, err
	}
	d, err := decode[descriptor](storeMagic, object)
	if err != nil {
		return nil, fmt.Errorf("the object %q, of which %s*/ has a copy: %w", storeKey, storesDir, err)
	}
	err = d.Settings.validate()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return &Store{root: b, descriptor: *d, object: object}, nil
}

// OpenOrCreate returns the store in a bucket, and makes one if there has never been any. Callers that race get the same
// store. One that exists keeps its own settings.
func OpenOrCreate(ctx context.Context, b bucket.Bucket, settings Settings) (*Store, error) {
	store, err := Open(ctx, b)
	if !errors.Is(err, ErrNoStore) {
		return store, err
	}
	createErr := createStore(ctx, b, settings)
	store, err = Open(ctx, b) // Even after a failure, since another node may have been first.
	if err != nil && createErr != nil {
		return nil, createErr
	}
	return store, err
}

func createStore(ctx context.Context, b bucket.Bucket, settings Settings) error {
	err := settings.validate()
	if err != nil {
		return err
	}
	err = checkUnused(ctx, b)
	if err != nil {
		return err
	}
	err = checkBucket(ctx, b)
	if err != nil {
		return err
	}
	store := newStore(b, newDescriptor(settings))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelRequests)
	for log := Catalog; log < settings.Logs; log++ {
		group.Go(func() error {
			first := new(manifest).nextEpoch(firstEpoch, nil)
			return store.beginLog(groupCtx, log, first)
		})
	}
	err = group.Wait()
	if err != nil {
		return err
	}
	err = store.publish(ctx, nil)
	if errors.Is(err, bucket.ErrExists) {
		// Another node was first, so nothing will ever read this prefix.
		return deleteAll(ctx, b, store.descriptor.Prefix)
	}
	return err
}

// checkBucket refuses a bucket that breaks the rules on which the fence rests.
func checkBucket(ctx context.Context, b bucket.Bucket) error {
	var verdict error
	err := retry(ctx, func(ctx context.Context) error {
		verdict = bucket.Check(ctx, b)
		if errors.Is(verdict, bucket.ErrUnfit) {
			return nil // A second try could only hide it.
		}
		return verdict
	})
	if err != nil {
		return err
	}
	return verdict
}

// checkUnused refuses a bucket that lacks the object `store`, but shows that it has had data. A new, empty store there
// would pass for a whole one. What an unfinished first start left is no such sign.
func checkUnused(ctx context.Context, b bucket.Bucket) error {
	for _, sign := range []struct{ key, meaning string }{
		{restoringKey, "a restore into this place has not finished: wait for it, or run `terrace restore` again"},
		{backupKey, "this is a backup, and not a store: make a store of it with `terrace restore`"},
	} {
		_, err := read(ctx, b, sign.key)
		if err == nil {
			return errors.New(sign.meaning)
		}
		if !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
	}
	keys, err := list(ctx, b, storesDir)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(keys, isOfAnOwner) {
		return nil
	}
	copies := slices.DeleteFunc(keys, func(key string) bool { return key != prefixOf(key)+storeKey })
	return fmt.Errorf("%w: it has data, but the object %q is missing: restore a backup, or copy it back from the newest of %q",
		ErrDamaged, storeKey, copies)
}

// isOfAnOwner reports whether a key under storesDir shows that a log has had an owner.
func isOfAnOwner(key string) bool {
	parts := strings.SplitN(key, "/", 5) // stores/PREFIX/logs/LOG/KEY
	_, n, ok := parseKey(parts[len(parts)-1])
	return ok && n.Epoch > firstEpoch
}

// prefixOf returns the store's prefix of a key under storesDir.
func prefixOf(key string) string {
	folder, _, _ := strings.Cut(strings.TrimPrefix(key, storesDir), "/")
	return storesDir + folder + "/"
}

// beginLog writes a log's first manifest under a new prefix, and a claim that leaves the log free.
func (s *Store) beginLog(ctx context.Context, log int, m *manifest) error {
	objects := s.logBucket(log)
	err := m.write(ctx, objects)
	if err != nil {
		return err
	}
	return create(ctx, objects, claimKey(m.Name.Epoch), encode(claimMagic, claimObject{Released: true}))
}

// publish writes the object `store`, which makes the logs under its prefix the store. A copy stays with them.
// former is what the object must hold until then, or nil if there must be none.
func (s *Store) publish(ctx context.Context, former []byte) error {
	err := create(ctx, s.root, s.descriptor.Prefix+storeKey, s.object)
	if err != nil {
		return err
	}
	if former != nil {
		return replace(ctx, s.root, storeKey, former, s.object)
	}
	return create(ctx, s.root, storeKey, s.object)
}

func deleteAll(ctx context.Context, b bucket.Bucket, prefix string) error {
	keys, err := list(ctx, b, prefix)
	if err != nil {
		return err
	}
	return b.Delete(ctx, keys...)
}

// ID returns the store's id.
func (s *Store) ID() StoreID { return s.descriptor.ID }

// Settings returns what the store was made with.
func (s *Store) Settings() Settings {
	settings := s.descriptor.Settings
	settings.SourceLabels = slices.Clone(settings.SourceLabels)
	return settings
}

// Probe writes a small object, just as an owner writes a beat. A node whose own writes fail or are slow must not
// take an owner's silence for its death.
func (s *Store) Probe(ctx context.Context, nodeID string) error {
	key := fmt.Sprintf("%sprobes/%.8x", s.descriptor.Prefix, sha256.Sum256([]byte(nodeID)))
	return s.writeBeat(ctx, s.root, key, 0)
}

func (s *Store) logBucket(log int) bucket.Bucket {
	return s.paced(bucket.WithPrefix(s.root, s.descriptor.Prefix+logDir(log)))
}

func (s *Store) checkLogNumber(log int) error {
	if log < Catalog || log >= s.descriptor.Settings.Logs {
		return fmt.Errorf("there is no log %d: the store has %d", log, s.descriptor.Settings.Logs)
	}
	return nil
}
