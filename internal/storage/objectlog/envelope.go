package objectlog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// Every object that this package reads is wrapped in an envelope:
//
//	magic (4 bytes) | version (1 byte) | body | CRC-32C of all before it (4 bytes, big-endian)
type magic string

const (
	storeMagic    magic = "TRSR"
	claimMagic    magic = "TRCL"
	beatMagic     magic = "TRBT"
	manifestMagic magic = "TRMF"
	segmentMagic  magic = "TRSG"
	historyMagic  magic = "TRHI"
	backupMagic   magic = "TRBK"
	restoreMagic  magic = "TRRS"

	headerBytes   = 5
	checksumBytes = 4
)

// version returns the version in which a kind of object is written. Versions 2 and 3 only add fields to a manifest's gaps.
func (kind magic) version() byte {
	if kind == manifestMagic || kind == backupMagic {
		return 3
	}
	return 1
}

var errUnknownVersion = errors.New("unknown: use the release of Terrace that wrote it, or a later one")

// beginEnvelope returns a buffer to append a body of about size bytes to.
func beginEnvelope(kind magic, size int) []byte {
	buffer := make([]byte, 0, headerBytes+size+checksumBytes)
	buffer = append(buffer, kind...)
	return append(buffer, kind.version())
}

func endEnvelope(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(buffer, durable.Checksum(buffer))
}

// openEnvelope returns an object's body. A whole object of another version is not damaged, and must never become a gap.
func openEnvelope(kind magic, object []byte) ([]byte, error) {
	end := len(object) - checksumBytes
	if end < headerBytes || binary.BigEndian.Uint32(object[end:]) != durable.Checksum(object[:end]) {
		return nil, fmt.Errorf("%w: wrong checksum", ErrDamaged)
	}
	if magic(object[:len(kind)]) != kind {
		return nil, fmt.Errorf("%w: wrong kind of object", ErrDamaged)
	}
	if version := object[len(kind)]; version < 1 || version > kind.version() {
		return nil, fmt.Errorf("format version %d is %w", version, errUnknownVersion)
	}
	return object[headerBytes:end], nil
}

// encode returns an object whose body is a value in CBOR.
func encode(kind magic, value any) []byte { return encodeIn(kind.version(), kind, value) }

// encodeIn is encode for a value that has no field of a later version than some one.
func encodeIn(version byte, kind magic, value any) []byte {
	body := mustMarshal(value)
	buffer := beginEnvelope(kind, len(body))
	buffer[len(kind)] = version
	return endEnvelope(append(buffer, body...))
}

func mustMarshal(value any) []byte {
	body, err := cbor.Marshal(value)
	if err != nil {
		panic(err) // Only plain structs of this package get here.
	}
	return body
}

func decode[T any](kind magic, object []byte) (*T, error) {
	body, err := openEnvelope(kind, object)
	if err != nil {
		return nil, err
	}
	value := new(T)
	err = wire.Decoder.Unmarshal(body, value)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return value, nil
}

// load reads and decodes an object.
func load[T any](ctx context.Context, b bucket.Bucket, kind magic, key string) (*T, error) {
	object, err := read(ctx, b, key)
	if err != nil {
		return nil, err
	}
	value, err := decode[T](kind, object)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	return value, nil
}
