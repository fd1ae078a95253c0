package rules

import (
	"bytes"
	"maps"

	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// records are values that are too large for the head. The log has each once, until it changes.
type records[T any] map[uint64]stored[T]

// stored is a value, beside its bytes in the log.
type stored[T any] struct {
	value   *T
	encoded []byte
}

func (r records[T]) clone() records[T] {
	copied := make(records[T], len(r))
	maps.Copy(copied, r)
	return copied
}

// put sets a value, and returns its size in the log.
func (r records[T]) put(key uint64, value *T) (size int, _ error) {
	encoded, err := controlapi.Encode(value)
	r[key] = stored[T]{value, encoded}
	return len(encoded), err
}

func (r records[T]) bytes() (total int) {
	for _, s := range r {
		total += len(s.encoded)
	}
	return total
}

// changedSince returns what load needs to bring old up to date.
func (r records[T]) changedSince(old records[T]) map[uint64][]byte {
	changed := map[uint64][]byte{}
	for key, s := range r {
		if !bytes.Equal(s.encoded, old[key].encoded) {
			changed[key] = s.encoded
		}
	}
	return changed
}

func (r records[T]) load(changed map[uint64][]byte) error {
	for key, encoded := range changed {
		value, err := controlapi.Decode[T](encoded)
		if err != nil {
			return err
		}
		r[key] = stored[T]{value, encoded}
	}
	return nil
}
