package raw

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/tsdb/wlog"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// A start of the TSDB skips its log up to the end of the newest block that is not marked as one of late samples. That is right
// only for a block that was cut from the head. One that an operator added, or a merge with late samples, can end later.

// headStartName is a file in the TSDB's directory. It has the time at which the last block from the head ended.
const headStartName = "head.start"

// never is the time of something that has not happened.
const never = int64(math.MinInt64)

func writeTime(path string, t int64) error {
	return durable.Replace(path, fmt.Appendln(nil, t), 0o644)
}

// readTime reports whether the file exists. One that cannot be understood gives never, which is the cautious value for each caller.
func readTime(path string) (t int64, exists bool, err error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return never, false, nil
	} else if err != nil {
		return never, false, err
	}
	if t, err = strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err != nil {
		t = never
	}
	return t, true, nil
}

// headStart returns a time before which blocks have all that the log has, or never. It may be too early, which only costs time.
func headStart(dir string) (int64, error) {
	start, _, err := readTime(filepath.Join(dir, headStartName))
	if condensed, ok, err := wlog.ReadMinValidTime(filepath.Join(dir, "wal")); err == nil && ok {
		start = max(start, condensed)
	}
	return start, err
}

// keepLogInReach marks each block of a closed TSDB that ends after the head's start as one of late samples.
func keepLogInReach(dir string) error {
	start, err := headStart(dir)
	if err != nil {
		return err
	}
	blocks, err := listBlocks(dir)
	if err != nil {
		return err
	}
	for path, meta := range blocks {
		if meta.MaxTime <= start || meta.Compaction.FromOutOfOrder() {
			continue
		}
		if err := markLate(filepath.Join(path, "meta.json")); err != nil {
			return fmt.Errorf("the block %s would hide the newest samples unless the store changes its meta.json; let the store's user write to it: %w", path, err)
		}
	}
	return nil
}

// markLate keeps the fields that other programs add to a block's description.
func markLate(path string) error {
	var fields map[string]json.RawMessage
	meta, data, err := readMeta(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, &fields); err != nil {
		return err
	}
	meta.Compaction.SetOutOfOrder()
	if fields["compaction"], err = json.Marshal(meta.Compaction); err != nil {
		return err
	}
	if data, err = json.MarshalIndent(fields, "", "\t"); err != nil {
		return err
	}
	return durable.Replace(path, data, 0o644)
}
