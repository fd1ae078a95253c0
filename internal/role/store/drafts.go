package store

import (
	"context"
	"slices"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/remoteread"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

// checkReplicasFormat refuses a read that may meet drafts, if its caller is of a release that would take them for replicas.
func checkReplicasFormat(ctx context.Context, snapshot *samplelog.Snapshot, scope storeapi.Scope, request remoteread.Request) error {
	if scope.ReplicasFormat >= replica.FormatVersion {
		return nil
	}
	querier, err := snapshot.Querier(request.Hull())
	if err != nil {
		return err
	}
	defer querier.Close()
	values, _, err := querier.LabelValues(ctx, replica.Label, nil)
	if slices.ContainsFunc(values, replica.NamesDraft) {
		return wire.Errorf(wire.Unavailable, "the raw store has recorded series in a later format; upgrade the node or program that reads it")
	}
	return err
}
