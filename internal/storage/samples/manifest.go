package samples

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

const (
	manifestName  = "manifest"
	formatVersion = 3
	// draftlessVersion is written until the store takes its first draft. A release that would misread drafts can then
	// still open it, so that the agent has its samples to resend after going back by a backup.
	draftlessVersion = 2
)

// manifest is the state of the store at a Sync. A file that it does not name is not part of the store.
type manifest struct {
	Version  int           `json:"version"`
	Note     []byte        `json:"note"`
	Segments []segmentInfo `json:"segments"`
	// CopiesEnd is later than every sample of a replica or a draft, or 0 if there is none. Format 1 has none.
	CopiesEnd int64 `json:"copies_end,omitempty"`
}

// readManifest returns an empty manifest if dir has none.
func readManifest(dir string) (manifest, error) {
	var m manifest
	path := filepath.Join(dir, manifestName)
	b, err := os.ReadFile(filepath.Clean(path))
	if errors.Is(err, fs.ErrNotExist) {
		return m, nil
	} else if err != nil {
		return m, err
	}
	end := len(b) - 4
	if end < 0 || durable.Checksum(b[:end]) != binary.LittleEndian.Uint32(b[end:]) {
		return m, fmt.Errorf("%w: %s: wrong checksum", ErrCorrupt, path)
	}
	if err := json.Unmarshal(b[:end], &m); err != nil {
		return m, fmt.Errorf("%w: %s: %w", ErrCorrupt, path, err)
	}
	if m.Version < 1 || m.Version > formatVersion {
		return m, fmt.Errorf("%w: %s has format %d, and this build reads up to format %d", ErrCorrupt, path, m.Version, formatVersion)
	}
	return m, nil
}

// writeManifest replaces the manifest durably. The contents of its segments must be durable already.
func writeManifest(dir string, m manifest) error {
	b, err := json.Marshal(m)
	if err != nil {
		return err
	}
	if err := durable.Sync(dir); err != nil { // the segments' names
		return err
	}
	b = binary.LittleEndian.AppendUint32(b, durable.Checksum(b))
	return durable.Replace(filepath.Join(dir, manifestName), b, 0o600)
}
