package raw

import (
	"fmt"
	"net/http"
	"path/filepath"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

// horizon is what the store remembers of its earlier settings. Agents keep samples for as long as a plan needs them,
// so the controller must learn what a shorter retention has deleted, even if it never saw that retention.
type horizon struct {
	// Retention is that of the last start. Oldest is a time before which the store had no sample then, nor has taken one since.
	Retention, Oldest int64
	// Deleted is a time up to which a shorter retention may have deleted samples, or 0.
	Deleted int64
}

func horizonFile(dir string) statefile.File[horizon] {
	return statefile.File[horizon](filepath.Join(dir, "horizon"))
}

// nextHorizon returns the horizon of a start. It is called before the start deletes anything.
func nextHorizon(dir string, retention time.Duration, now time.Time) horizon {
	h, err := horizonFile(dir).Load()
	if err != nil {
		h = horizon{Retention: retention.Milliseconds(), Oldest: now.Add(-lateWindow(retention)).UnixMilli()}
	}
	if through := now.UnixMilli() - h.Retention; h.Retention < retention.Milliseconds() && h.Oldest <= through {
		h.Deleted = max(h.Deleted, through)
	}
	h.Retention = retention.Milliseconds()
	blocks, _ := listBlocks(filepath.Join(dir, "tsdb")) // opening the store reports what is wrong
	for _, meta := range blocks {
		h.Oldest = min(h.Oldest, meta.MinTime)
	}
	return h
}

func (h horizon) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	_, _ = fmt.Fprintf(w, `{"data": %d}`, h.Deleted)
}
