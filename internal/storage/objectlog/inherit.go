package objectlog

import (
	"context"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// Inherit returns the State that a restored log of samples begins with, given the backup's and that of the log that it replaces.
type Inherit func(restored, replaced []byte) ([]byte, error)

// inheritFrom changes the states of a backup's logs, if the store that it was made of is in a bucket.
// It reports whether it changed all. A store is restored because it is broken, so what cannot be read is passed over.
func (m *backupMark) inheritFrom(ctx context.Context, b bucket.Bucket, inherit Inherit) (all bool) {
	for _, replaced := range replacedStores(ctx, b) {
		if replaced.ID() == m.Store.ID && m.inheritFromStore(ctx, replaced, inherit) {
			all = true
		}
	}
	return all
}

// replacedStores returns the store in a bucket. If its object `store` is damaged, or a killed restore has withdrawn it,
// nothing says which store was the last. It then returns all that have a copy of theirs.
func replacedStores(ctx context.Context, b bucket.Bucket) (stores []*Store) {
	present, err := Open(ctx, b)
	if err == nil {
		return []*Store{present}
	}
	prefixes, _ := otherPrefixes(ctx, b, "")
	for _, prefix := range prefixes {
		d, err := load[descriptor](ctx, b, storeMagic, prefix+storeKey)
		if err == nil {
			stores = append(stores, newStore(b, *d))
		}
	}
	return stores
}

func (m *backupMark) inheritFromStore(ctx context.Context, replaced *Store, inherit Inherit) (all bool) {
	all = true
	for log := range m.Store.Settings.Logs {
		newest, err := newestManifest(ctx, replaced.logBucket(log), nil)
		if err != nil {
			all = false
			continue
		}
		saved := &m.Logs[log-Catalog]
		state, err := inherit(saved.Manifest.State, newest.State)
		if err != nil {
			all = false
			continue
		}
		saved.Manifest.State = state
	}
	return all
}
