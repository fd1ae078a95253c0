package controlapi

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"

	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/s2"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// Format is the version of the records and snapshots in the catalog's log. docs/formats/catalog.md describes them.
const Format = 6

// oldestFormat is the first that the log had. Later ones only add fields.
const oldestFormat = 5

// headerBytes is the format and the rollout.
const headerBytes = 1 + 8

// ErrDamaged means that a record is not one that a controller wrote.
var ErrDamaged = errors.New("the record is damaged")

// Rollout is a digest of the installs and the generations in use. Each record states the one that it leads to, so a node that reaches
// no controller can tell from the last record whether it has missed an install.
type Rollout uint64

// RolloutOf returns the rollout of a catalog.
func RolloutOf(c *plan.Catalog) Rollout {
	digest := xxhash.New()
	write := func(fields ...uint64) { _ = binary.Write(digest, binary.BigEndian, fields) } // A digest never fails.
	write(c.Restage, c.Installs, c.Unserved)
	for _, track := range plan.Tracks {
		r := c.Rollout(track)
		active, _ := c.Numbered(r.Active)
		staged, _ := c.Numbered(r.Staged)
		write(active.ID, staged.ID, r.Partial)
	}
	return Rollout(digest.Sum64())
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
	if record[0] < oldestFormat || record[0] > Format {
		return 0, nil, fmt.Errorf("the record has format %d, and this release reads format %d; upgrade this node", record[0], Format)
	}
	return Rollout(binary.BigEndian.Uint64(record[1:])), record[headerBytes:end], nil
}

var (
	// Sorted maps make equal values encode equally. The options are valid.
	encoder, _ = cbor.CoreDetEncOptions().EncMode()
	// A committed record that cannot be read would stop every controller at each start, so decoder takes all that encoder writes.
	decoder, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()
)

// maxExpansion bounds what a damaged block can have its reader allocate, as a multiple of its size.
const maxExpansion = 32

// Encode returns a value as the catalog's log stores it. Equal values give equal bytes.
func Encode(value any) ([]byte, error) {
	body, err := encoder.Marshal(value)
	block := s2.EncodeBetter(nil, body)
	if len(body) > maxExpansion*len(block) {
		block = s2.EncodeSnappy(nil, body) // That cannot reach it.
	}
	return block, err
}

// Decode returns what Encode was given.
func Decode[T any](data []byte) (*T, error) {
	size, err := s2.DecodedLen(data)
	if err != nil || size > maxExpansion*len(data) {
		return nil, ErrDamaged
	}
	body, err := s2.Decode(nil, data)
	if err != nil {
		return nil, ErrDamaged
	}
	value := new(T)
	err = decoder.Unmarshal(body, value)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return value, nil
}
