package store

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

func recentChanges(ctx context.Context, log *samplelog.Log, age time.Duration) (pane.Changes, error) {
	snapshot, err := log.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	return snapshot.ChangedWithin(age), nil
}

func losses(ctx context.Context, log *samplelog.Log, _ wire.Empty) (header.Losses, error) {
	return log.Losses(ctx)
}
