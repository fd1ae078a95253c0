package agent

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// Every file of an agent is a header and then frames. docs/formats/agent-disk.md describes them.
const (
	magic       = "TRAG"
	version     = 2
	header      = magic + string(rune(version))
	frameHeader = 8
	// firstHeader is that of version 1, which lacks only optional fields.
	firstHeader = magic + "\x01"
)

var errDamaged = errors.New("damaged")

// appendFrame appends a value with its length and checksum.
func appendFrame[T any](file []byte, value T) ([]byte, error) {
	body, err := cbor.Marshal(value)
	if err != nil {
		return nil, err
	}
	if len(body) > math.MaxInt32 {
		return nil, fmt.Errorf("a record of %d bytes is too large", len(body))
	}
	file = binary.LittleEndian.AppendUint32(slices.Grow(file, frameHeader+len(body)), uint32(len(body)&math.MaxInt32))
	file = binary.LittleEndian.AppendUint32(file, durable.Checksum(body))
	return append(file, body...), nil
}

// readFrames returns the values of a file. With errDamaged it returns those before the damage.
// A file of a later version counts as damaged: all that it held can be had again.
func readFrames[T any](file []byte) ([]T, error) {
	rest, ok := bytes.CutPrefix(file, []byte(header))
	if !ok {
		rest, ok = bytes.CutPrefix(file, []byte(firstHeader))
	}
	if !ok {
		return nil, errDamaged
	}
	var values []T
	for len(rest) > 0 {
		if len(rest) < frameHeader {
			return values, errDamaged
		}
		size, sum := int64(binary.LittleEndian.Uint32(rest)), binary.LittleEndian.Uint32(rest[4:])
		rest = rest[frameHeader:]
		var value T
		if size > int64(len(rest)) || durable.Checksum(rest[:size]) != sum || wire.Decoder.Unmarshal(rest[:size], &value) != nil {
			return values, errDamaged
		}
		values, rest = append(values, value), rest[size:]
	}
	return values, nil
}

// seal returns a file that holds one value, and unseal reads it.
func seal[T any](value T) ([]byte, error) { return appendFrame([]byte(header), value) }

func unseal[T any](file []byte) (value T, err error) {
	values, err := readFrames[T](file)
	if err != nil || len(values) != 1 {
		return value, errDamaged
	}
	return values[0], nil
}

// record is one frame of the log. A batch has an opening record, perhaps one that leaves it unconfirmed
// and more with fresh markers, and a deciding one.
type record struct {
	Batch uint64 `cbor:"1,keyasint"`
	Opens bool   `cbor:"2,keyasint,omitempty"`
	// Series is the body of a Remote Write request.
	Series []byte `cbor:"3,keyasint,omitempty"`
	// Markers are logged before they are sent, so that the disk knows every marker of its own.
	Markers  []rawclient.Marker  `cbor:"4,keyasint,omitempty"`
	Decides  bool                `cbor:"5,keyasint,omitempty"`
	Refusals []rawclient.Refusal `cbor:"6,keyasint,omitempty"`
	// Unconfirmed says that the batch's senders were told to retry.
	Unconfirmed bool `cbor:"7,keyasint,omitempty"`
}
