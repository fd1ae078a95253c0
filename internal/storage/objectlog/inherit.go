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
	replaced, err := Open(ctx, b)
	if err != nil || replaced.ID() != m.Store.ID {
		return false
	}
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
