package blockimport

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

// stoppedOwner owns the logs during RunStopped.
var stoppedOwner = objectlog.Owner{ID: "@import"}

// RunStopped is Run for a store that exists, and that no node is serving. It owns the logs until it returns.
func (p *Plan) RunStopped(ctx context.Context, b bucket.Bucket, report func(Progress)) (_ Result, err error) {
	store, err := objectlog.Open(ctx, b)
	if err != nil {
		return Result{}, err
	}
	config := samplelog.Config{Resources: samplelog.NewResources(samplelog.ResourceConfig{Scratch: p.options.Scratch})}
	var logs []*samplelog.Log
	defer func() { err = errors.Join(err, release(ctx, logs)) }()
	for number := range store.Settings().Logs {
		status, err := store.Peek(ctx, number)
		if err != nil {
			return Result{}, err
		}
		// The lock of a folder proves that its last owner has gone.
		if !bucket.IsExclusive(b) && !status.Released && status.Owner != stoppedOwner {
			return Result{}, fmt.Errorf("%s has not given up log %d; import through the running store", status.Owner.ID, number)
		}
		log, err := samplelog.Open(ctx, store, objectlog.Claim{Log: number, After: status.Epoch, Owner: stoppedOwner}, config)
		if err != nil {
			return Result{}, err
		}
		logs = append(logs, log)
	}
	return p.Run(ctx, Store{
		Logs:         len(logs),
		SourceLabels: store.Settings().SourceLabels,
		Retention:    logs[0].Retention(),
		Import: func(ctx context.Context, log int, batch []byte) (Counts, error) {
			return logs[log].ImportBatch(ctx, batch)
		},
	}, report)
}

// release lets a node take the logs at once, also after an interrupt.
func release(ctx context.Context, logs []*samplelog.Log) (err error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
	defer cancel()
	for _, log := range logs {
		err = errors.Join(err, log.Objects().Release(ctx, objectlog.Owner{}))
		log.Close()
	}
	return err
}
