package blockimport

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/plan"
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

	// servers has the node that last served each log, and resources what the logs of each node take here.
	servers   []objectlog.Server
	resources map[string]*samplelog.Resources
}

// TakeStopped takes the logs of a store that exists. The caller must release them.
func TakeStopped(ctx context.Context, b bucket.Bucket, scratch string) (*Stopped, error) {
	store, err := objectlog.Open(ctx, b)
	if err != nil {
		return nil, err
	}
	s := &Stopped{Store: store, resources: map[string]*samplelog.Resources{}}
	for range store.Settings().Logs {
		err := s.takeNext(ctx, bucket.IsExclusive(b), scratch)
		if err != nil {
			return nil, errors.Join(err, s.Release(ctx))
		}
	}
	return s, nil
}

func (s *Stopped) takeNext(ctx context.Context, locked bool, scratch string) error {
	number := len(s.Logs)
	status, err := s.Store.Peek(ctx, number)
	if err != nil {
		return err
	}
	// The lock of a folder proves that its last owner has gone.
	if !locked && !status.Released && status.Owner != StoppedOwner {
		return fmt.Errorf("%s has not given up log %d; stop the store's nodes cleanly, or import through the running store", status.Owner.ID, number)
	}
	if s.resources[status.Server.ID] == nil {
		s.resources[status.Server.ID] = samplelog.NewResources(samplelog.ResourceConfig{Scratch: scratch})
	}
	config := samplelog.Config{Resources: s.resources[status.Server.ID]}
	log, err := samplelog.Open(ctx, s.Store, objectlog.Claim{Log: number, After: status.Epoch, Owner: StoppedOwner}, config)
	if err != nil {
		return err
	}
	s.Logs, s.servers = append(s.Logs, log), append(s.servers, status.Server)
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

// room returns what the nodes that last served the logs would have left. A log with no record of its node has no bound.
func (s *Stopped) room() *Room {
	room := &Room{Owners: map[int]string{}, Bytes: map[string]int64{"": math.MaxInt64}, Known: s.knownSources}
	for log, server := range s.servers {
		room.Owners[log] = server.ID
		if server.ID != "" {
			room.Bytes[server.ID] = max(room.Bytes[server.ID], s.resources[server.ID].ImportRoomWithin(server.Bytes))
		}
	}
	return room
}

func (s *Stopped) knownSources(ctx context.Context, log int, sources []plan.Source) ([]plan.Source, error) {
	snapshot, err := s.Logs[log].Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(sources), func(name plan.Source) bool {
		_, isKnown := snapshot.Source(name)
		return !isKnown
	}), nil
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
	target := stopped.Target(ctx)
	target.Room = stopped.room()
	result, err := p.Run(ctx, target, report)
	return result, errors.Join(err, stopped.Release(ctx))
}
