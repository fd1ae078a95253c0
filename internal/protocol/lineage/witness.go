package lineage

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// An agent acknowledges writes under its claims without calling the controller, so it would not learn that a restored catalog
// lacks them. But a controller refuses a catalog that is older than the raw store. So the claims stand for as long as the store
// has the marker that was written for them.

// witnessLife is an age at which no store has expired a marker.
const witnessLife = 56 * time.Hour

// Claimed records the marker of an enrolment, and returns once the disk has the catalog's mark at that enrolment.
func (k *Tracker) Claimed(marker plan.Position) error {
	if k == nil {
		return nil
	}
	k.mu.Lock()
	k.record.Witness = max(k.record.Witness, marker)
	k.mu.Unlock()
	return k.Save()
}

// HasWitness is false until Claimed is called. An agent that has just been upgraded has claims all the same.
func (k *Tracker) HasWitness() bool { return k == nil || k.current().Witness != 0 }

// Vouch is a rawclient.Witness. If the store has lost the marker of the agent's claims, only a controller can say that they stand.
func (k *Tracker) Vouch(ctx context.Context, has func(context.Context, plan.Position) (bool, error)) error {
	witness := k.current().Witness
	if witness == 0 {
		return nil
	}
	kept, unknown := has(ctx, witness)
	if kept {
		return nil
	}
	marker, err := controlapi.Ask(ctx, k.Controller, controlapi.Marker, wire.Empty{})
	if err == nil {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.record.Witness = max(k.record.Witness, marker)
		k.moved.Send()
		return nil
	}
	if errors.Is(unknown, rawclient.ErrAbandoned) {
		return fmt.Errorf("%w, and no controller has confirmed them: %w", unknown, err)
	}
	if _, forsaken := k.show(); forsaken == nil && time.Since(time.UnixMilli(int64(witness))) > witnessLife {
		return nil
	}
	if unknown != nil {
		return unknown
	}
	return fmt.Errorf("it has lost the record of this agent's claims, as in a restore, and no controller has confirmed them: %w", err)
}
