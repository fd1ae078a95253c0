package ruler

import (
	"context"
	"errors"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

const saveEvery = 10 * time.Second

// Disk is what an engine keeps of its rules across a restart, for when neither the store nor another engine can tell it.
type Disk struct {
	Alerts statefile.Keeper[[]SentAlert]
	// RanUntil is that of its health.
	RanUntil statefile.Keeper[int64]
}

// load takes a file that is missing or damaged as empty.
func (r *Ruler) load(disk *Disk) {
	alerts, _ := disk.Alerts.Load()
	_, _ = r.mirror.hear(context.Background(), alerts)
	ranUntil, _ := disk.RanUntil.Load()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.health.RanUntil = ranUntil
}

// keepSaving saves what has changed from time to time, and once more when ctx ends.
func (r *Ruler) keepSaving(ctx context.Context, disk *Disk) {
	var saved int64
	for more, failed := true, false; more; {
		more = await.Sleep(ctx, saveEvery)
		var err error
		if alerts := r.mirror.takeUnsaved(); len(alerts) > 0 {
			err = disk.Alerts.Save(alerts)
		}
		if ranUntil := r.ownHealth().RanUntil; ranUntil != saved {
			saved = ranUntil
			err = errors.Join(err, disk.RanUntil.Save(ranUntil))
		}
		if err != nil && !failed {
			r.env.Log.Warn("the state of rules cannot be saved, so after a restart this engine has only the store and other engines to go by", "err", err)
		}
		failed = err != nil
	}
}
