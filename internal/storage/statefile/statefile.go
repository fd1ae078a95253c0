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
	data, err := encode(value)
	if err != nil {
		return err
	}
	return durable.Replace(string(f), data, 0o600)
}

// Load reads the file.
func (f File[T]) Load() (value T, err error) {
	data, err := os.ReadFile(string(f))
	if err != nil {
		return value, err
	}
	return Decode[T](string(f), data)
}

// In is a Keeper in a directory that tests can replace.
type In[T any] struct {
	Dir  durable.Dir
	Name string
}

// Save replaces the file atomically.
func (f In[T]) Save(value T) error {
	data, err := encode(value)
	if err != nil {
		return err
	}
	return f.Dir.Replace(f.Name, data)
}

// Load reads the file.
func (f In[T]) Load() (value T, err error) {
	data, err := durable.ReadFile(f.Dir, f.Name)
	if err != nil {
		return value, err
	}
	return Decode[T](f.Name, data)
}

func encode(value any) ([]byte, error) {
	body, err := cbor.Marshal(value)
	if err != nil {
		return nil, err
	}
	header := binary.BigEndian.AppendUint32([]byte(magic), durable.Checksum(body))
	return append(header, body...), nil
}

// Decode reads the contents of a file. The name is for errors.
func Decode[T any](name string, data []byte) (value T, err error) {
	rest, ok := bytes.CutPrefix(data, []byte(magic))
	if !ok || len(rest) < 4 || binary.BigEndian.Uint32(rest) != durable.Checksum(rest[4:]) {
		return value, fmt.Errorf("%s is %w", name, ErrDamaged)
	}
	err = wire.Decoder.Unmarshal(rest[4:], &value)
	return value, err
}
