package blockimport

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

// StoppedOwner owns the logs of a Stopped.
var StoppedOwner = objectlog.Owner{ID: "@import"}

// Stopped is a store that no node is serving, and whose logs of samples this process owns.
type Stopped struct {
	Store *objectlog.Store
	Logs  []*samplelog.Log
}

// TakeStopped takes the logs of a store that exists. The caller must release them.
func TakeStopped(ctx context.Context, b bucket.Bucket, scratch string) (*Stopped, error) {
	store, err := objectlog.Open(ctx, b)
	if err != nil {
		return nil, err
	}
	s := &Stopped{Store: store}
	config := samplelog.Config{Resources: samplelog.NewResources(samplelog.ResourceConfig{Scratch: scratch})}
	for range store.Settings().Logs {
		err := s.takeNext(ctx, bucket.IsExclusive(b), config)
		if err != nil {
			return nil, errors.Join(err, s.Release(ctx))
		}
	}
	return s, nil
}

func (s *Stopped) takeNext(ctx context.Context, locked bool, config samplelog.Config) error {
	number := len(s.Logs)
	status, err := s.Store.Peek(ctx, number)
	if err != nil {
		return err
	}
	// The lock of a folder proves that its last owner has gone.
	if !locked && !status.Released && status.Owner != StoppedOwner {
		return fmt.Errorf("%s has not given up log %d; stop the store's nodes cleanly, or import through the running store", status.Owner.ID, number)
	}
	log, err := samplelog.Open(ctx, s.Store, objectlog.Claim{Log: number, After: status.Epoch, Owner: StoppedOwner}, config)
	if err != nil {
		return err
	}
	s.Logs = append(s.Logs, log)
	return nil
}

// Target returns the store as Run takes it.
func (s *Stopped) Target(ctx context.Context) Store {
	return Store{
		Logs:         len(s.Logs),
		SourceLabels: s.Store.Settings().SourceLabels,
		Retention:    s.Logs[0].Retention(),
		Samples:      samplesOf(ctx, s.Logs),
		Import: func(ctx context.Context, log int, batch []byte) (Counts, error) {
			return s.Logs[log].ImportBatch(ctx, batch)
		},
	}
}

func samplesOf(ctx context.Context, logs []*samplelog.Log) (parts []storage.Queryable) {
	for _, log := range logs {
		parts = append(parts, storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
			snapshot, err := log.Snapshot(ctx)
			if err != nil {
				return nil, err
			}
			return snapshot.Querier(from, to)
		}))
	}
	return parts
}

// Release lets a node take the logs at once, also after an interrupt.
func (s *Stopped) Release(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
	defer cancel()
	for _, log := range s.Logs {
		err = errors.Join(err, log.Objects().Release(ctx, objectlog.Owner{}))
		log.Close()
	}
	return err
}

// RunStopped is Run for a store that exists, and that no node is serving. It owns the logs until it returns.
func (p *Plan) RunStopped(ctx context.Context, b bucket.Bucket, report func(Progress)) (Result, error) {
	stopped, err := TakeStopped(ctx, b, p.options.Scratch)
	if err != nil {
		return Result{}, err
	}
	result, err := p.Run(ctx, stopped.Target(ctx), report)
	return result, errors.Join(err, stopped.Release(ctx))
}
