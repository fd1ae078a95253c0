package agent

import (
	"github.com/prometheus/prometheus/storage"
)

// patched is the raw store with the agent's own copy laid over it. After a loss the store lacks samples until the agent has
// sent them again, and an HA pair's other replica must not fill that hole meanwhile.
func (a *Agent) patched(from, to int64) (storage.Querier, error) {
	raw, err := a.opts.Raw.Querier(from, to)
	if err != nil {
		return nil, err
	}
	own, done := a.local.lend(from, to)
	if own == nil {
		return raw, nil
	}
	return patchedQuerier{storage.NewMergeQuerier([]storage.Querier{raw, own}, nil, storage.ChainedSeriesMerge), done}, nil
}

type patchedQuerier struct {
	storage.Querier
	done func()
}

func (q patchedQuerier) Close() error {
	defer q.done()
	return q.Querier.Close()
}

// lend returns a querier that keeps the store from being replaced until done, or nil if the store is damaged.
func (l *local) lend(from, to int64) (q storage.Querier, done func()) {
	_ = l.use(func(store Samples) (err error) {
		if q, err = store.Querier(from, to); err != nil {
			q = nil
		} else if !l.users.TryAcquire(1) {
			q, err = nil, q.Close()
		}
		return err
	})
	return q, func() {
		l.users.Release(1)
		_ = l.use(func(Samples) error { return nil }) // It acts on any damage that the reads have met.
	}
}
