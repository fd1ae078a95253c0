package raw

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/prometheus/prometheus/tsdb/wlog"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/storage/headlog"
)

// A segment that has lost its end, or whose end reads as zeros, looks like one that a crash cut short or that was never written.
// So each log has a file beside it, with a line for each segment: the size to which it is synced, and a checksum of what ends there.
// A line is written after each sync, and not synced itself. So it may say too little, but never too much.

const (
	syncedSuffix = ".synced"
	// A line never spans two sectors.
	syncedLine, syncedLineBytes = "%08d %013d %08x\n", 32
)

// endSum is the checksum of a page's worth of bytes before a size, of which some are not padding.
func endSum(segment *os.File, size int64) (uint32, error) {
	end := make([]byte, min(size, headlog.PageBytes))
	_, err := segment.ReadAt(end, size-int64(len(end)))
	return durable.Checksum(end), err
}

// noteSynced needs a round's turn. A failure only leaves the note behind.
func (d *logDir) noteSynced() {
	sum, err := endSum(d.file, d.size)
	if err != nil {
		return
	}
	if file, err := os.OpenFile(d.path+syncedSuffix, os.O_WRONLY|os.O_CREATE, 0o644); err == nil {
		_, _ = file.WriteAt(fmt.Appendf(nil, syncedLine, d.index, d.size, sum), int64(d.opened-1)*syncedLineBytes)
		_ = file.Close()
	}
}

// checkEnds notes damage for each segment of a log that does not end as it did. It then deletes the file, since a rewrite changes segments.
func (r rewriter) checkEnds(log string) error {
	text, err := os.ReadFile(log + syncedSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	_, last, err := wlog.Segments(log)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for line := range strings.Lines(strings.ReplaceAll(string(text), "\x00", "")) {
		var (
			index int
			size  int64
			sum   uint32
		)
		if _, unread := fmt.Sscanf(line, "%d %d %x\n", &index, &size, &sum); unread != nil {
			continue
		}
		segment := wlog.SegmentName(log, index)
		intact, err := endsWith(segment, size, sum)
		if errors.Is(err, fs.ErrNotExist) { // A segment is deleted only after a later one has begun.
			intact, err = last > index, nil
		}
		if err == nil && !intact {
			err = r.noteDamage(segment)
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(os.Remove(log+syncedSuffix), durable.Sync(filepath.Dir(log)))
}

func endsWith(segment string, size int64, sum uint32) (bool, error) {
	file, err := os.Open(segment)
	if err != nil {
		return false, err
	}
	defer file.Close()
	found, err := endSum(file, size)
	if errors.Is(err, io.EOF) {
		return false, nil
	}
	return found == sum, err
}
