package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Every file of an agent is a header and then frames. docs/formats/agent-disk.md describes them.
const (
	magic = "TRAG"
	// The header names the oldest version whose reader can use a file, since any other deletes the copy.
	// Later versions only add keys to the agent's holdings, which state their own version.
	version     = 3
	fileHeader  = magic + string(rune(version))
	frameHeader = 8
)

// ErrDamaged means that a file is torn, fails its checksum, or is of another version.
var ErrDamaged = errors.New("damaged")

// appendFrame appends a value with its length and checksum.
func appendFrame[T any](file []byte, value T) ([]byte, error) {
	body, err := wire.Marshal(value)
	if err != nil {
		return nil, err
	}
	if len(body) > math.MaxInt32 {
		return nil, fmt.Errorf("a record of %d bytes is too large", len(body))
	}
	return appendBody(file, body), nil
}

func appendBody(file, body []byte) []byte {
	file = binary.LittleEndian.AppendUint32(slices.Grow(file, frameHeader+len(body)), uint32(len(body)&math.MaxInt32))
	file = binary.LittleEndian.AppendUint32(file, durable.Checksum(body))
	return append(file, body...)
}

// readFrames returns the values of a file. With ErrDamaged it returns those before the damage.
// A file of any other version counts as damaged: the raw store has all that it held.
func readFrames[T any](file []byte) ([]T, error) {
	rest, ok := bytes.CutPrefix(file, []byte(fileHeader))
	if !ok {
		return nil, ErrDamaged
	}
	var values []T
	for len(rest) > 0 {
		if len(rest) < frameHeader {
			return values, ErrDamaged
		}
		size, sum := int64(binary.LittleEndian.Uint32(rest)), binary.LittleEndian.Uint32(rest[4:])
		rest = rest[frameHeader:]
		if size > int64(len(rest)) || durable.Checksum(rest[:size]) != sum {
			return values, ErrDamaged
		}
		var value T
		err := wire.Decoder.Unmarshal(rest[:size], &value)
		if err != nil {
			return values, ErrDamaged
		}
		values = append(values, value)
		rest = rest[size:]
	}
	return values, nil
}

// EncodeFile returns a file that holds one value.
func EncodeFile[T any](value T) ([]byte, error) { return appendFrame([]byte(fileHeader), value) }

// DecodeFile reads what EncodeFile has made, or fails with ErrDamaged.
func DecodeFile[T any](file []byte) (value T, err error) {
	values, err := readFrames[T](file)
	if err != nil || len(values) != 1 {
		return value, ErrDamaged
	}
	return values[0], nil
}

// DecodeAnyVersion is DecodeFile for a value that every release has framed alike.
func DecodeAnyVersion[T any](file []byte) (T, error) {
	return DecodeFile[T](slices.Concat([]byte(fileHeader), file[min(len(file), len(fileHeader)):]))
}
