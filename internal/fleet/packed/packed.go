// Package packed reads and writes the files of terrace-fleet: a version and a value in CBOR, compressed with Zstandard.
package packed

import (
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/fxamacker/cbor/v2"
	"github.com/google/renameio/v2"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
)

// The options are valid.
var (
	compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true),
		zstd.WithWindowSize(1<<20), zstd.WithAllLitEntropyCompression(true))
	decompressor, _ = zstd.NewReader(nil)
	decoding, _     = cbor.DecOptions{MaxArrayElements: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()
)

// Write replaces a file atomically.
func Write[T any](path string, version int, value *T) error {
	head, err := cbor.Marshal(version)
	if err != nil {
		return err
	}
	body, err := cbor.Marshal(value)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, compressor.EncodeAll(body, head), 0o644)
}

// Read reads a file of that version. An error calls it what.
func Read[T any](path, what string, version int) (*T, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	found, value := 0, new(T)
	data, err = decoding.UnmarshalFirst(data, &found)
	if err != nil || found != version {
		return nil, fmt.Errorf("%s is not %s of version %d: read it with the build that wrote it", path, what, version)
	}
	data, err = decompressor.DecodeAll(data, nil)
	if err == nil {
		err = decoding.Unmarshal(data, value)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not %s: %w", path, what, err)
	}
	return value, nil
}

// Numbers is a column of mostly small numbers. It is stored as all of their lowest bytes, then all of their next, and so on,
// after zigzag encoding, which keeps the noise apart from what compresses.
type Numbers []int64

// MarshalBinary implements encoding.BinaryMarshaler, which CBOR uses.
func (n Numbers) MarshalBinary() ([]byte, error) {
	planes := make([]byte, 8*len(n))
	for i, number := range n {
		for place, rest := i, protowire.EncodeZigZag(number); rest != 0; place, rest = place+len(n), rest>>8 {
			planes[place] = byte(rest)
		}
	}
	return planes, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (n *Numbers) UnmarshalBinary(planes []byte) error {
	if len(planes)%8 != 0 {
		return errors.New("a column of numbers is cut short")
	}
	*n = make(Numbers, len(planes)/8)
	for i := range *n {
		var number uint64
		for plane := range 8 {
			number |= uint64(planes[plane*len(*n)+i]) << (8 * plane)
		}
		(*n)[i] = protowire.DecodeZigZag(number)
	}
	return nil
}
