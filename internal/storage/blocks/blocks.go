// Package blocks keeps samples in a bucket, as Prometheus TSDB blocks. It writes them without a head, reads them by
// ranges, and merges them. docs/formats/sample-blocks.md has the format.
//
// A block never changes, and is known by its Meta, which the caller keeps. This package lists and deletes nothing.
//
// Three invariants hold:
//
//  1. A sample is read as it was written: see Encode.
//  2. No byte is decoded before it has passed a chain of checksums that starts in the Meta. So a length or a count
//     that is decoded is one that the writer wrote, and an object of another block counts as damaged.
//  3. A read that lacks any byte fails.
package blocks

import (
	"errors"
	"fmt"

	"github.com/oklog/ulid/v2"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// The versions of the format. A block has the lowest that can describe it.
const (
	version = 1
	// versionWithFull adds Meta.Full.
	versionWithFull = 2
)

// The widths of the windows that blocks lie in, in milliseconds. Windows start at multiples of their width.
const (
	Window int64 = 2 * 60 * 60 * 1000
	Day          = 12 * Window
)

// ErrDamaged is in each error that a missing or changed object causes. A retry does not mend it.
var ErrDamaged = errors.New("stored samples are missing or damaged (see terrace store repair-block)")

// Store is the place of some blocks. It has no state of its own, and is safe for concurrent use.
// Its calls charge what they hold to memory.HoldOf their context.
type Store struct {
	Bucket bucket.Bucket
	// NewFolder, if set, is called for each new block. It returns what its keys start with, ending in a slash.
	NewFolder func() string
	Cache     *Cache
	// Scratch is a folder for the files that an index is built in. Empty means the system's.
	// A process that is killed leaves some behind.
	Scratch string
}

// Meta describes a block.
type Meta struct {
	Version int `json:"version" cbor:"1,keyasint"`
	// ID is a ULID.
	ID string `json:"id" cbor:"2,keyasint"`
	// MinTime and MaxTime are the times of the oldest and the newest sample.
	MinTime int64 `json:"min_time" cbor:"3,keyasint"`
	MaxTime int64 `json:"max_time" cbor:"4,keyasint"`
	Series  int64 `json:"series" cbor:"5,keyasint"`
	Samples int64 `json:"samples" cbor:"6,keyasint"`
	// Bytes is the size of all objects, and IndexBytes that of the index.
	Bytes      int64 `json:"bytes" cbor:"7,keyasint"`
	IndexBytes int64 `json:"index_bytes" cbor:"8,keyasint"`
	// HeaderBytes is the size of the parts of the index that every read loads whole.
	HeaderBytes int64 `json:"header_bytes" cbor:"12,keyasint"`
	// Segments counts the objects that hold chunks.
	Segments int `json:"segments" cbor:"9,keyasint"`
	// Checksum is that of the directory of checksums.
	Checksum uint32 `json:"checksum" cbor:"10,keyasint"`
	// Folder is what Store.NewFolder returned.
	Folder string `json:"folder" cbor:"11,keyasint"`
	// Full says that the block was ended because its index had taken all the memory that one may. Merging it would gain nothing.
	Full bool `json:"full,omitempty" cbor:"13,keyasint,omitempty"`
}

// maxSegments bounds what a Meta can make a reader allocate.
const maxSegments = 1 << 16

// Validate reports whether this release can read the block.
func (m Meta) Validate() error {
	if m.Version < version || m.Version > versionWithFull {
		return fmt.Errorf("block %q has format %d, and this release reads only up to format %d", m.ID, m.Version, versionWithFull)
	}
	_, err := ulid.ParseStrict(m.ID)
	if err != nil || m.Segments < 1 || m.Segments > maxSegments || m.MinTime > m.MaxTime {
		return fmt.Errorf("%w: the description of block %q is not valid", ErrDamaged, m.ID)
	}
	return nil
}

// Overlaps reports whether the block may have a sample from mint to maxt, inclusive.
func (m Meta) Overlaps(mint, maxt int64) bool {
	return m.MinTime <= maxt && mint <= m.MaxTime
}

// Keys returns the keys of the block's objects.
func (m Meta) Keys() []string {
	var keys []string
	for file := range m.files() {
		keys = append(keys, m.key(file))
	}
	return append(keys, m.checksumsKey(), m.descriptionKey())
}

// The files that are read by pages have numbers: the index, and then the segments from 1.
const indexFile = 0

func (m Meta) files() int { return m.Segments + 1 }

func (m Meta) key(file int) string {
	if file == indexFile {
		return m.Folder + m.ID + "/index"
	}
	return fmt.Sprintf("%s%s/chunks/%06d", m.Folder, m.ID, file)
}

func (m Meta) checksumsKey() string   { return m.Folder + m.ID + "/checksums" }
func (m Meta) descriptionKey() string { return m.Folder + m.ID + "/meta.json" }

// WindowStart returns the start of the window of that width which has time t.
func WindowStart(t, width int64) int64 {
	return t - (t%width+width)%width
}
