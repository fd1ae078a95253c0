package raw

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/prometheus/prometheus/tsdb/wlog"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// A late log that has lost its end looks like one that a crash cut short, and has no pulses to show the difference.

// lateSyncedName is a file in the TSDB's directory, with the segment and the size to which the late log is synced. It is written
// after each sync, and not synced itself. So it may say too little, but never too much.
const lateSyncedName = "late.synced"

// noteSynced needs a round's turn. A failure only leaves the note behind.
func (d *logDir) noteSynced() {
	now := fmt.Sprintf("%08d %019d\n", d.index, d.size)
	if d.notePath == "" || now == d.noted {
		return
	}
	if file, err := os.OpenFile(d.notePath, os.O_WRONLY|os.O_CREATE, 0o644); err == nil {
		if _, err := file.WriteString(now); errors.Join(err, file.Close()) == nil {
			d.noted = now
		}
	}
}

// checkLateLog notes damage if the late log is shorter than it was. It then deletes the file, since a rewrite changes sizes.
func (r rewriter) checkLateLog() error {
	path, log := filepath.Join(r.dir, lateSyncedName), filepath.Join(r.dir, "wbl")
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var index int
	var size int64
	if _, unread := fmt.Sscanf(string(text), "%d %d\n", &index, &size); unread == nil && size > 0 {
		segment := wlog.SegmentName(log, index)
		info, err := os.Stat(segment)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		// A move deletes segments only after it has begun a later one.
		_, last, unlisted := wlog.Segments(log)
		if unlisted != nil && !errors.Is(unlisted, fs.ErrNotExist) {
			return unlisted
		}
		if err == nil && info.Size() < size || err != nil && last <= index {
			if err := r.noteDamage(segment); err != nil {
				return err
			}
		}
	}
	return errors.Join(os.Remove(path), durable.Sync(r.dir))
}
