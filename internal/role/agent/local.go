package agent

import (
	"context"
	"errors"
	"math"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/role/agent/disk"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

const allUsers = math.MaxInt32

var errWiping = wire.Errorf(wire.NotReady, "the agent's sample store is damaged, and is being rebuilt from the raw store")

// guardedSamples lends out the sample store, which is replaced when it turns out to be damaged.
type guardedSamples struct {
	// users is held in part to use store, and whole to replace it.
	users *semaphore.Weighted
	store disk.Samples
	// unusable is set from a failure of the store until it has been replaced.
	unusable atomic.Bool
	// damaged is set while its saved files are at fault, and must be deleted first.
	damaged atomic.Bool
	// found is signalled when the store fails.
	found await.Signal
}

// newGuardedSamples has no store until the first replace.
func newGuardedSamples(found await.Signal) *guardedSamples {
	l := &guardedSamples{users: semaphore.NewWeighted(allUsers), found: found}
	l.unusable.Store(true)
	return l
}

// use runs f with the store. It never waits: while the store is damaged or being replaced, it fails.
func (l *guardedSamples) use(f func(disk.Samples) error) error {
	if !l.users.TryAcquire(1) {
		return errWiping
	}
	defer l.users.Release(1)
	if l.unusable.Load() {
		return errWiping
	}
	err := f(l.store)
	// An evaluation turns errors into text, so the store itself is asked.
	failure := errors.Join(err, l.store.Err())
	if errors.Is(failure, samples.ErrCorrupt) {
		l.damaged.Store(true)
	} else if !errors.Is(failure, samples.ErrUnsaved) {
		return err
	}
	l.unusable.Store(true)
	l.found.Send()
	return errWiping
}

// replace closes the store once nobody uses it, and calls open for another, if it is not nil.
func (l *guardedSamples) replace(open func() (disk.Samples, error)) error {
	_ = l.users.Acquire(context.Background(), allUsers) // only a context can fail it
	defer l.users.Release(allUsers)
	l.unusable.Store(true)
	if l.store != nil {
		_ = l.store.Close() // it is damaged, or it was just synced
		l.store = nil
	}
	if open == nil {
		return nil
	}
	store, err := open()
	if err == nil {
		l.store = store
		l.unusable.Store(false)
	}
	return err
}

func (l *guardedSamples) close() { _ = l.replace(nil) } // without open it cannot fail
