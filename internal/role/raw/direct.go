package raw

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// directWrites stores the writes that no agent sent, with markers from which the controller learns of them.
type directWrites struct {
	store *store
	// mu makes the markers appear in the order of their positions.
	mu   sync.Mutex
	last plan.Position
}

// write marks before the samples, in case the store crashes among them, and after, in case the controller has looked meanwhile.
func (d *directWrites) write(ctx context.Context, series []rawclient.Series) ([]rawclient.Refusal, error) {
	if err := d.mark(ctx, series); err != nil {
		return nil, err
	}
	refusals, err := d.store.write(ctx, series, nil)
	return refusals, cmp.Or(err, d.mark(context.WithoutCancel(ctx), series))
}

func (d *directWrites) mark(ctx context.Context, series []rawclient.Series) error {
	db, err := d.store.acquire()
	if err != nil {
		return err
	}
	defer db.users.Done()
	if err := errors.Join(d.store.hasRoom(1), db.logs.failure()); err != nil {
		return err
	}
	d.mu.Lock()
	d.last = max(d.last+1, plan.Position(d.store.clock.steady.Read(d.store.clock.wall()).UnixMilli()))
	w := write{db: db, series: rawclient.BypassMarkers(series, d.last), horizon: int64(d.last)}
	err = w.apply(ctx)
	d.mu.Unlock()
	if err == nil && len(w.refusals) > 0 {
		err = fmt.Errorf("the record of a direct write is refused: %s", w.refusals[0].Cause)
	}
	return cmp.Or(err, db.logs.sync())
}
