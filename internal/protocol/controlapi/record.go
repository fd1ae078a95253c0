package controlapi

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/cespare/xxhash/v2"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// Format is the version of the records and snapshots in the catalog's log. docs/formats/catalog.md describes them.
const Format = 5

// headerBytes is the format and the rollout.
const headerBytes = 1 + 8

// ErrDamaged means that a record is not one that a controller wrote.
var ErrDamaged = errors.New("the record is damaged")

// Rollout is a digest of the generations in use. Each record states the one that it leads to, so a node that reaches
// no controller can tell from the last record whether it has missed an install.
type Rollout uint64

// RolloutOf returns the rollout of a catalog.
func RolloutOf(c *plan.Catalog) Rollout {
	active, _ := c.Numbered(c.Generation(plan.Active))
	staged, _ := c.Numbered(c.Generation(plan.Staged))
	var fields []byte
	for _, field := range [...]uint64{active.ID, staged.ID, c.Partial(), c.Restage} {
		fields = binary.BigEndian.AppendUint64(fields, field)
	}
	return Rollout(xxhash.Sum64(fields))
}

// SealRecord returns a record or a snapshot as the log stores it.
func SealRecord(rollout Rollout, body []byte) []byte {
	record := binary.BigEndian.AppendUint64([]byte{Format}, uint64(rollout))
	record = append(record, body...)
	return binary.BigEndian.AppendUint32(record, durable.Checksum(record))
}

// OpenRecord returns what SealRecord was given.
func OpenRecord(record []byte) (rollout Rollout, body []byte, _ error) {
	end := len(record) - crc32.Size
	if end < headerBytes || durable.Checksum(record[:end]) != binary.BigEndian.Uint32(record[end:]) {
		return 0, nil, ErrDamaged
	}
	if record[0] != Format {
		return 0, nil, fmt.Errorf("the record has format %d, and this release reads format %d; upgrade this node", record[0], Format)
	}
	return Rollout(binary.BigEndian.Uint64(record[1:])), record[headerBytes:end], nil
}
