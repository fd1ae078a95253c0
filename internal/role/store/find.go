package store

import (
	"context"

	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

func findSources(ctx context.Context, log *samplelog.Log, name string) (header.Found, error) {
	snapshot, err := visibleSnapshot(ctx, log, objectlog.Position{}, nil)
	if err != nil {
		return header.Found{}, err
	}
	return snapshot.Find(name), nil
}
