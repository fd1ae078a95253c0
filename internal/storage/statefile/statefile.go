// Package statefile keeps one small value in one file, whole or not at all.
//
//	"TRST" | version (1 byte) | CRC-32C of the body (4 bytes, big-endian) | CBOR body
package statefile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"github.com/fxamacker/cbor/v2"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

const magic = "TRST\x01"

// ErrDamaged means that a file could be read, and has no value that this release knows.
var ErrDamaged = errors.New("damaged, or of an unknown version")

// Keeper keeps a value across restarts.
type Keeper[T any] interface {
	// Load returns an error that is fs.ErrNotExist if nothing was saved.
	Load() (T, error)
	Save(T) error
}

// File is the path of a Keeper on disk.
type File[T any] string

// Save replaces the file atomically.
func (f File[T]) Save(value T) error {
	body, err := cbor.Marshal(value)
	if err != nil {
		return err
	}
	header := binary.BigEndian.AppendUint32([]byte(magic), durable.Checksum(body))
	return durable.Replace(string(f), append(header, body...), 0o600)
}

// Load reads the file.
func (f File[T]) Load() (value T, err error) {
	data, err := os.ReadFile(string(f))
	if err != nil {
		return value, err
	}
	rest, ok := bytes.CutPrefix(data, []byte(magic))
	if !ok || len(rest) < 4 || binary.BigEndian.Uint32(rest) != durable.Checksum(rest[4:]) {
		return value, fmt.Errorf("%s is %w", string(f), ErrDamaged)
	}
	err = wire.Decoder.Unmarshal(rest[4:], &value)
	return value, err
}
